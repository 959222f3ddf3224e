package keystone.directory.balance;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.state.Command;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Placement;

/**
 * Times the moves under way, and ends them. The old copy stays in sync for a moment after the new
 * one has arrived: reads can fall back on it while the newcomer's caches fill under real traffic,
 * and if the newcomer's node fails just then, undoing the move costs nothing.
 */
final class Moves {
  private static final long OVERLAP_NANOS = SECONDS.toNanos(2);

  private final Map<Integer, Long> startedAtNanos = new LinkedHashMap<>();
  private final Map<Integer, Long> arrivedAtNanos = new HashMap<>();

  /**
   * Follows the placements, and returns the commands that drop old copies whose time is up.
   *
   * @param moving all those of the image that are
   */
  List<Command> look(ClusterImage image, List<Placement> moving, Orders orders, long nowNanos) {
    startedAtNanos.keySet().removeIf(partition -> !image.isMoving(image.placement(partition)));
    arrivedAtNanos
        .keySet()
        .removeIf(partition ->
            !startedAtNanos.containsKey(partition)
                || !image.hasArrived(image.placement(partition)));
    List<Command> endings = new ArrayList<>();
    for (Placement placement : moving) {
      int partition = placement.partition();
      startedAtNanos.putIfAbsent(partition, nowNanos);
      if (image.hasArrived(placement)
          && nowNanos - arrivedAtNanos.computeIfAbsent(partition, _ -> nowNanos) >= OVERLAP_NANOS) {
        endings.add(
            new Command.Retarget(partition, placement.targets(), orders.isAnchored(partition)));
      }
    }
    return endings;
  }

  boolean isEmpty() {
    return startedAtNanos.isEmpty();
  }

  long oldestNanos(long nowNanos) {
    return isEmpty() ? 0 : nowNanos - startedAtNanos.values().iterator().next();
  }
}
