package keystone.node.upkeep;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.store.history.HistoryLayout;

/**
 * Keeps deleting the objects whose upload was once given up without an answer. Nobody can recall
 * such a request, and it would bring its object back. Call it on the node's loop only.
 */
public final class LateUploads {
  /** With the usual grace this is 15 minutes, after which S3 refuses a request's signature. */
  public static final int ROUNDS = 30;

  /** An outage leaves many. The sweeps of the next round of erasure find any that are forgotten. */
  private static final int MAX_NAMES = 1024;

  private static final class Doubt {
    int roundsLeft = ROUNDS;
    boolean doomed;
  }

  private final Map<String, Doubt> byName = new LinkedHashMap<>();

  void unanswered(String name) {
    if (byName.size() < MAX_NAMES) {
      byName.computeIfAbsent(name, _ -> new Doubt()).roundsLeft = ROUNDS;
    }
  }

  /** No manifest can ever name an object whose name starts so. */
  void doom(String prefix) {
    byName.forEach((name, doubt) -> doubt.doomed |= name.startsWith(prefix));
  }

  /** How many deleted objects may yet come back. Those of history are another node's to delete. */
  int doomedCount() {
    return (int)
        byName.entrySet().stream()
            .filter(each -> each.getValue().doomed || HistoryLayout.holdsData(each.getKey()))
            .count();
  }

  /** The names to delete once more. */
  List<String> nextRound() {
    List<String> names =
        byName.keySet().stream().filter(name -> requireNonNull(byName.get(name)).doomed).toList();
    byName.values().removeIf(doubt -> --doubt.roundsLeft < 0);
    return names;
  }
}
