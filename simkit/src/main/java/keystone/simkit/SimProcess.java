package keystone.simkit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import keystone.model.io.Levels;
import keystone.runtime.ActiveLevel;
import keystone.runtime.Loop;
import keystone.runtime.Pacer;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Receiver;

/** One run of one process: its loop and its view of the network. It can be paused and killed. */
public final class SimProcess implements Loop, Network {
  private static final long START_EPOCH_MILLIS = 1_700_000_000_000L;

  /** Most turns are far shorter than the longest. */
  private static final int TURN_HALVINGS = 8;

  private static final int CROWD_REQUESTS = 200;
  private static final long CROWD_GAP_NANOS = 20_000_000;
  private static final long NO_TURN = Long.MAX_VALUE;

  private final Simulation simulation;
  private final String name;
  private final RandomGenerator random;
  private final long clockOffsetNanos;
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final List<Runnable> heldWhilePaused = new ArrayList<>();
  private final ArrayDeque<Runnable> readyInput = new ArrayDeque<>();
  private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
  private final long maxTurnNanos;
  private final ActiveLevel level;
  private final Pacer pacer;
  private long turnAtNanos = NO_TURN;
  private long heldUntilNanos;
  private long busyUntilNanos;
  private boolean alive = true;
  private boolean paused;
  private long cpuNanos;
  private long clockReadNanos;
  private long spentNanos;
  private long clockErrorMillis;

  SimProcess(
      Simulation simulation, String name, RandomGenerator random, long maxTurnNanos, Levels build) {
    level = new ActiveLevel(build);
    level.onRefusal(_ -> kill());
    this.maxTurnNanos = maxTurnNanos;
    this.simulation = simulation;
    this.name = name;
    this.random = random;
    this.clockOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
    this.pacer = new Pacer(nowNanos());
  }

  public String name() {
    return name;
  }

  @Override
  public ActiveLevel level() {
    return level;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Ends the process. Its disk keeps unsynced writes unless the disk also loses power. */
  public void kill() {
    alive = false;
    heldWhilePaused.clear();
    simulation.network().died(this);
  }

  @Override
  public long cpuNanos() {
    return cpuNanos;
  }

  /** Makes it seem to have worked, though simulated work takes no time. */
  public void addCpuNanos(long nanos) {
    cpuNanos += nanos;
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    heldWhilePaused.forEach(this::execute);
    heldWhilePaused.clear();
    planTurn();
  }

  /** Stands in for one background thread: tasks run in order, each after a random delay. */
  public Executor newWorker(long maxDelayNanos) {
    return newWorker(maxDelayNanos, () -> 0);
  }

  /** The same, for a thread whose every task also keeps it busy for a time that may change. */
  public Executor newWorker(long maxDelayNanos, LongSupplier busyNanos) {
    return new Executor() {
      private long lastNanos;

      @Override
      public void execute(Runnable task) {
        long now = simulation.nowNanos();
        lastNanos =
            Math.max(lastNanos, now + random.nextLong(maxDelayNanos + 1)) + busyNanos.getAsLong();
        schedule(lastNanos - now, task);
      }
    };
  }

  /**
   * Has its pacer hear, from now on, of clients that are not simulated, each of which idles this
   * long between requests. Ten thousand requests a second are enough for any period.
   */
  public void imagineCrowd(long idleNanos) {
    if (!alive || !takesTurns()) {
      return;
    }
    for (int i = 0; i < CROWD_REQUESTS; i++) {
      pacer.requested(0, idleNanos);
    }
    simulation.schedule(CROWD_GAP_NANOS, () -> imagineCrowd(idleNanos));
  }

  /** Makes a network for this process that batches under flow control, as a proxy's does. */
  public Network newBatchingNetwork() {
    return new BatchingNetwork(simulation.network(), this);
  }

  @Override
  public long nowNanos() {
    spentNanos += clockReadNanos;
    return simulation.nowNanos() + clockOffsetNanos + spentNanos;
  }

  /** Puts its clock forward by this much at each reading, so that its work seems to take time. */
  public void setClockReadNanos(long nanos) {
    clockReadNanos = nanos;
  }

  @Override
  public long epochMillis() {
    return START_EPOCH_MILLIS + clockErrorMillis + simulation.nowNanos() / 1_000_000;
  }

  /** Makes its time of day wrong from now on. The monotonic clock is not affected. */
  public void setClockError(long millis) {
    clockErrorMillis = millis;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (takesTurns()) {
      run(task);
    } else {
      simulation.schedule(0, () -> run(task));
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    boolean[] cancelled = {false};
    Runnable unlessCancelled =
        () -> {
          if (!cancelled[0]) {
            task.run();
          }
        };
    // At least a nanosecond, so that a task that reschedules itself cannot stop the clock.
    simulation.schedule(
        Math.max(1, pacer.timerDelayNanos(delayNanos, nowNanos())),
        () -> ring(unlessCancelled, cancelled[0]));
    return () -> cancelled[0] = true;
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    if (endOfTurn.isEmpty() && !takesTurns()) {
      execute(this::endTurn);
    }
    endOfTurn.add(task);
    planTurn();
  }

  /** Only a process that takes turns is ever held. */
  @Override
  public Pacer pacer() {
    return pacer;
  }

  @Override
  public Link connect(Address address, Receiver receiver) {
    return simulation.network().connect(this, address, receiver);
  }

  @Override
  public void listen(Address address, Receiver receiver) {
    simulation.network().listen(this, address, receiver);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Takes what the network has brought. */
  void receive(Runnable delivery) {
    run(delivery, readyInput);
  }

  private void ring(Runnable timer, boolean cancelled) {
    heldUntilNanos = cancelled ? heldUntilNanos : 0;
    run(timer);
  }

  private void run(Runnable task) {
    run(task, readyTasks);
  }

  private void run(Runnable task, ArrayDeque<Runnable> ready) {
    if (alive && takesTurns()) {
      ready.add(task);
      planTurn();
    } else if (alive && paused) {
      heldWhilePaused.add(task);
    } else if (alive) {
      simulation.run(this, task);
    }
  }

  private boolean takesTurns() {
    return maxTurnNanos > 0;
  }

  private void planTurn() {
    long atNanos = Math.max(simulation.nowNanos(), Math.max(busyUntilNanos, heldUntilNanos));
    if (takesTurns() && atNanos < turnAtNanos) {
      turnAtNanos = atNanos;
      simulation.schedule(atNanos - simulation.nowNanos(), this::turn);
    }
  }

  /** As on a real loop, sockets come first, and whatever falls due meanwhile awaits the next. */
  private void turn() {
    if (simulation.nowNanos() != turnAtNanos) {
      // A timer has brought it forward.
      return;
    }
    if (paused) {
      turnAtNanos = NO_TURN;
      return;
    }
    drain(readyInput);
    drain(readyTasks);
    endTurn();
    long tookNanos = maxTurnNanos >> random.nextInt(TURN_HALVINGS);
    busyUntilNanos = simulation.nowNanos() + tookNanos;
    heldUntilNanos =
        readyTasks.isEmpty()
            ? busyUntilNanos + pacer.holdNanos(nowNanos(), nowNanos() + tookNanos)
            : 0;
    turnAtNanos = NO_TURN;
    if (alive && !readyTasks.isEmpty()) {
      planTurn();
    }
  }

  private void endTurn() {
    drain(endOfTurn);
  }

  private void drain(ArrayDeque<Runnable> tasks) {
    while (alive && !tasks.isEmpty()) {
      simulation.run(this, tasks.remove());
    }
  }
}
