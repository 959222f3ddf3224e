package keystone.blob.schedule;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import keystone.blob.Priority;
import keystone.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Starts queued transfers as their windows and the node's bandwidth budget allow. One loop. */
final class Dispatcher {
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long PRESSURE_LINGERS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Other traffic keeps the store's queue short for lookups that come at least this often. */
  private static final long LOOKUP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long IDLE_BYTES = 64 << 10;

  final Loop loop;
  final StoreQueue queue = new StoreQueue();
  BooleanSupplier isServing = () -> false;
  private final long originNanos;
  private final List<Lane> lanes = Stream.of(Priority.values()).map(Lane::of).toList();
  private long bytesPerSecond;
  private long budgetSpentUntilNanos;
  private long servedWeightedBytes;
  private boolean planned;
  private final SlowStart restart = new SlowStart();
  private final StoreLatency latency = new StoreLatency();
  private long pressedUntilNanos;
  private long lookupsUntilNanos;

  Dispatcher(Loop loop) {
    this.loop = loop;
    this.originNanos = loop.nowNanos();
  }

  /** A clock that starts at zero, so that times can be compared and sorted as they are. */
  long nowNanos() {
    return loop.nowNanos() - originNanos;
  }

  Lane lane(Priority priority) {
    return lanes.get(priority.ordinal());
  }

  void setBytesPerSecond(long budget) {
    bytesPerSecond = budget;
  }

  void submit(Transfer transfer) {
    // An idle lane saves up no credit.
    transfer.lane.weightedBytes = Math.max(transfer.lane.weightedBytes, servedWeightedBytes);
    transfer.lane.add(transfer, nowNanos());
    if (transfer.lane.priority == Priority.LOOKUP) {
      lookupsUntilNanos =
          Math.min(
              nowNanos() + PRESSURE_LINGERS_NANOS,
              Math.max(lookupsUntilNanos, nowNanos() - PRESSURE_LINGERS_NANOS) + LOOKUP_GAP_NANOS);
    }
    plan();
  }

  void finished(Transfer transfer, boolean delivered) {
    restart.finished(delivered, nowNanos());
    transfer.lane.finished(transfer, delivered, nowNanos());
    plan();
  }

  /** Whether so little is in flight that a request now would meet no queue of our making. */
  boolean isIdle() {
    long bytes = 0;
    for (Lane lane : lanes) {
      // Lookups count only once they back up: a busy node always has some in flight.
      bytes += lane.priority == Priority.LOOKUP && lane.queued() == 0 ? 0 : lane.inFlightBytes();
    }
    return bytes <= IDLE_BYTES && nowNanos() >= pressedUntilNanos;
  }

  /** Notes how long a small read took. */
  void observe(long nanos, boolean startedIdle) {
    if (startedIdle) {
      latency.observeIdle(nanos);
    } else if (nowNanos() < pressedUntilNanos) {
      latency.observePressed(nanos);
    }
  }

  /** Counts bytes against the budget. */
  void charge(int bytes) {
    if (bytesPerSecond > 0) {
      budgetSpentUntilNanos =
          Math.max(budgetSpentUntilNanos, nowNanos() - BURST_NANOS)
              + (long) (bytes * 1e9 / bytesPerSecond);
    }
  }

  /** Waits for the end of the turn, so that the reads of one hop have the chance to merge. */
  private void plan() {
    if (!planned) {
      planned = true;
      loop.atEndOfTurn(this::dispatch);
    }
  }

  private void dispatch() {
    planned = false;
    long nowNanos = nowNanos();
    if (lane(Priority.QUERY).isBackedUp(nowNanos)) {
      pressedUntilNanos = nowNanos + PRESSURE_LINGERS_NANOS;
    }
    for (Lane lane : lanes) {
      lane.open(nowNanos < lookupsUntilNanos, nowNanos < pressedUntilNanos, latency);
    }
    boolean besideQueries = nowNanos < lookupsUntilNanos || isServing.getAsBoolean();
    lane(Priority.BACKGROUND)
        .allowInFlight(besideQueries ? restart.requests(nowNanos) : Integer.MAX_VALUE);
    for (Lane lane = nextLane(nowNanos); lane != null; lane = nextLane(nowNanos)) {
      if (budgetSpentUntilNanos > nowNanos) {
        planned = true;
        loop.schedule(budgetSpentUntilNanos - nowNanos, this::dispatch);
        break;
      }
      servedWeightedBytes = lane.weightedBytes;
      restart.started(nowNanos);
      lane.takeNext().start();
    }
    lanes.forEach(lane -> lane.shed(nowNanos));
  }

  private @Nullable Lane nextLane(long nowNanos) {
    Lane next = null;
    for (Lane lane : lanes) {
      if (lane.canStart(nowNanos) && (next == null || lane.weightedBytes < next.weightedBytes)) {
        next = lane;
      }
    }
    return next;
  }
}
