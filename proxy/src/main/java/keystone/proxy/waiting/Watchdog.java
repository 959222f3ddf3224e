package keystone.proxy.waiting;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import keystone.runtime.Loop;

/**
 * Keeps the deadlines of all of one loop's transactions, with one timer, and shares the loop among
 * those that compute for long.
 */
public final class Watchdog {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(20);

  /** A pause of the process can cost any transaction one, and a large traversal takes a few. */
  private static final int FEW_SLICES = 5;

  private final Loop loop;
  private final Sweeper sweeper;
  private final Sweeper slicer;
  private final ArrayDeque<Lifeline> computing = new ArrayDeque<>();
  private final List<Lifeline> watched = new ArrayList<>();

  private final AtomicLong longSlices = new AtomicLong();

  public Watchdog(Loop loop) {
    this.loop = loop;
    this.sweeper = new Sweeper(loop, PERIOD_NANOS, this::sweep);
    this.slicer = new Sweeper(loop, 0, this::runOneSlice);
  }

  /**
   * Starts a transaction's clock.
   *
   * @param timeoutMillis 0 for no limit
   * @param onTermination frees what an idle transaction must not go on holding
   */
  public Lifeline watch(long timeoutMillis, Runnable onTermination) {
    Lifeline lifeline = new Lifeline(this, loop, timeoutMillis, onTermination);
    lifeline.position = watched.size();
    watched.add(lifeline);
    sweeper.ensureRunning();
    return lifeline;
  }

  /** Call once for each lifeline. */
  public void forget(Lifeline lifeline) {
    lifeline.leaveParent();
    Lifeline last = watched.removeLast();
    if (last != lifeline) {
      watched.set(lifeline.position, last);
      last.position = lifeline.position;
    }
  }

  /** Starts the count of patience again in every wait for the cluster. */
  public void noteProgress() {
    watched.forEach(Lifeline::noteProgress);
  }

  /** How many slices have gone to transactions that had had several. Any thread may ask. */
  public long longSlices() {
    return longSlices.get();
  }

  void queueForSlice(Lifeline lifeline, int slicesSoFar) {
    if (slicesSoFar > FEW_SLICES) {
      longSlices.incrementAndGet();
    }
    computing.add(lifeline);
    slicer.ensureRunning();
  }

  /** However many long computations there are, a short query waits for one slice a turn. */
  private boolean runOneSlice() {
    Lifeline next = computing.poll();
    if (next != null) {
      next.grantSlice();
    }
    return !computing.isEmpty();
  }

  private boolean sweep() {
    long nowNanos = loop.nowNanos();
    // A copy, since each fiber that is woken may begin and end transactions.
    List<Lifeline> overdue = new ArrayList<>();
    for (Lifeline each : watched) {
      if (each.isOverdue(nowNanos)) {
        overdue.add(each);
      }
    }
    overdue.forEach(each -> each.endOverdueWait(nowNanos));
    return !watched.isEmpty();
  }
}
