package keystone.proxy.commit;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.wire.directory.LogPosition;

/**
 * Passes on how far the replicas' logs have reached, by one loop's answers (P7). The session sends
 * a position until it is logged, and all the answers to one sync repeat it, so it is passed once.
 */
final class ReachedLogs {
  private final DirectoryAccess directory;
  private final Int2LongOpenHashMap endByIncarnation = new Int2LongOpenHashMap();
  private List<LogPosition> unreported = new ArrayList<>();

  ReachedLogs(DirectoryAccess directory) {
    this.directory = directory;
  }

  void note(List<LogPosition> positions) {
    for (int i = 0; i < positions.size(); i++) {
      LogPosition position = positions.get(i);
      if (position.end() > endByIncarnation.get(position.incarnation())) {
        endByIncarnation.put(position.incarnation(), position.end());
        unreported.add(position);
      }
    }
  }

  /** Call it before anything that relies on the answers so far goes to the directory. */
  void report() {
    if (!unreported.isEmpty()) {
      directory.replicated(unreported);
      unreported = new ArrayList<>();
    }
  }
}
