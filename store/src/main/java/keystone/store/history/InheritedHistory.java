package keystone.store.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.wire.settings.ClusterSettings;

/**
 * The history that earlier restores in place have left in a bucket, and whose stay a further one
 * begins again (K9). Call it on a fiber.
 */
public final class InheritedHistory {
  private InheritedHistory() {}

  /**
   * The earliest time by which some of its deleted data may be due for erasure.
   *
   * @param source the cluster that is to be restored
   * @param target the cluster that takes it over, whose own earlier run does not count
   */
  public static Optional<Instant> erasureDeadline(
      StoredHistory history, long source, long target, ClusterSettings settings) {
    // Erasure does not reach backups.
    Set<Long> replaced =
        history.family(source).stream()
            .filter(heir -> heir != target && history.restoredAt(heir).orElse(0) > 0)
            .flatMap(heir -> history.sourcesOf(heir).stream())
            .filter(history::hasRunHere)
            .collect(Collectors.toSet());
    List<Instant> deadlines = new ArrayList<>();
    if (!replaced.isEmpty()) {
      history.forEachReadable((cluster, checkpoint) -> {
        if (replaced.contains(cluster)) {
          // What it holds may have waited for a purge already, unless the graph was still empty.
          Instant deadline =
              Instant.ofEpochMilli(checkpoint.timeMillis()).plus(settings.eraseWithin());
          deadlines.add(
              checkpoint.catalog().hasNames()
                  ? deadline.minus(settings.timeForPurges())
                  : deadline);
        }
      });
    }
    return deadlines.stream().min(Comparator.naturalOrder());
  }
}
