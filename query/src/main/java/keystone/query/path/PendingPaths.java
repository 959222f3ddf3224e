package keystone.query.path;

import java.util.ArrayDeque;
import java.util.Deque;
import keystone.query.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The groups of paths that have yet to be extended, of which the newest is taken first.
 *
 * <p>Where a row's paths are cut into groups decides the order of its results. For a stable order
 * they are cut after a fixed number of that row's own, and not where a reply or a batch ended.
 */
final class PendingPaths {
  private static final int GROUP_PATHS = Batch.ROWS / 2;

  private final boolean stable;
  private final Deque<Paths> groups = new ArrayDeque<>();
  // The newest group, while paths may be added to it, and how many of them are its last row's.
  private @Nullable Paths open;
  private int ofLastRow;

  PendingPaths(boolean stable) {
    this.stable = stable;
  }

  /** Between two takes, all have the same length, and come row by row if the order is stable. */
  void add(Paths paths) {
    if (!stable) {
      groups.addLast(paths);
      return;
    }
    for (int path = 0; path < paths.rows().size(); path++) {
      boolean sameRow = open != null && open.rows().topInt() == paths.rows().getInt(path);
      ofLastRow = sameRow ? ofLastRow : 0;
      if (open == null || (sameRow ? ofLastRow : open.rows().size()) >= GROUP_PATHS) {
        open = new Paths(paths.length(), 0);
        ofLastRow = 0;
        groups.addLast(open);
      }
      open.addFrom(paths, path);
      ofLastRow++;
    }
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  Paths take() {
    open = null;
    return groups.removeLast();
  }
}
