package keystone.simkit;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import keystone.model.io.Levels;

/**
 * A world of processes on the calling thread, in which time, scheduling and the network all follow
 * from one seed. What any task throws comes out of the {@code run} call.
 */
public final class Simulation {
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
  private final SplittableRandom random;
  private final SimNetwork network = new SimNetwork(this);
  private Runnable afterEachStep = () -> {};
  private BiConsumer<SimProcess, Runnable> runner = (_, task) -> task.run();
  private long nowNanos;
  private long scheduled;
  private long maxTurnNanos;

  private record Event(long atNanos, long order, Runnable task) {}

  public Simulation(long seed) {
    random = new SplittableRandom(seed);
  }

  public long nowNanos() {
    return nowNanos;
  }

  public RandomGenerator random() {
    return random;
  }

  public SimNetwork network() {
    return network;
  }

  /**
   * Makes each turn of the processes that start from now on take up to this long, so that events
   * gather and share the next. At 0, each event has a turn of its own, which takes no time.
   */
  public void setMaxTurnNanos(long nanos) {
    maxTurnNanos = nanos;
  }

  /** Starts a process. A restart is a new process with the same name, disk and addresses. */
  public SimProcess newProcess(String name) {
    return newProcess(name, Levels.OF_THIS_BUILD);
  }

  /** The same, for a build with another range of levels. It dies if its cluster refuses it. */
  public SimProcess newProcess(String name, Levels build) {
    return new SimProcess(this, name, random.split(), maxTurnNanos, build);
  }

  public SimDisk newDisk() {
    return new SimDisk(random.split());
  }

  /** Sets a check of invariants. */
  public void afterEachStep(Runnable check) {
    afterEachStep = check;
  }

  /** Hands every task of a process to something that runs it at once, and may measure it. */
  public void runTasksWith(BiConsumer<SimProcess, Runnable> newRunner) {
    runner = newRunner;
  }

  void run(SimProcess process, Runnable task) {
    runner.accept(process, task);
  }

  /** Runs a task later, outside any process. */
  public void schedule(long delayNanos, Runnable task) {
    events.add(
        new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), scheduled++, task));
  }

  /** The number of events so far. Two runs of one seed must agree on it. */
  public long eventCount() {
    return scheduled;
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until the condition holds, and fails if that takes longer than the limit. */
  public void runUntil(BooleanSupplier condition, Duration limit) {
    if (!tryRunUntil(condition, limit)) {
      throw new AssertionError("the condition did not hold within " + limit + " of simulated time");
    }
  }

  /** Runs until the future is done, and returns as its {@code join} does. */
  public <T> T await(CompletableFuture<T> future, Duration limit) {
    runUntil(future::isDone, limit);
    return future.join();
  }

  /** Runs until the condition holds or the limit has passed, and says whether it holds. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      events.remove();
      nowNanos = next.atNanos;
      next.task.run();
      afterEachStep.run();
    }
    return true;
  }
}
