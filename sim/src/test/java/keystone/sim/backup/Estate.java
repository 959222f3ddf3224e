package keystone.sim.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keystone.runtime.ActiveLevel;
import keystone.runtime.Loop;
import keystone.runtime.Pacer;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;

/**
 * Simulated clusters that keep the same time, and on which the real commands run. Those block
 * threads of their own, so a seed fixes what is done, but not the timing. Only the thread that made
 * this runs the clusters.
 */
final class Estate {
  private static final Duration SLICE = Duration.ofMillis(5);

  private final Thread owner = Thread.currentThread();
  private final Queue<Runnable> fromCommands = new ConcurrentLinkedQueue<>();
  private final List<Simulation> simulations = new ArrayList<>();
  private final List<Runnable> watchers = new ArrayList<>();
  private Duration now = Duration.ZERO;

  Simulation newSimulation(long seed) {
    Simulation simulation = new Simulation(seed);
    simulation.runFor(now);
    simulations.add(simulation);
    return simulation;
  }

  void remove(Simulation simulation) {
    simulations.remove(simulation);
  }

  /** Runs something whenever time has passed. */
  void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void runFor(Duration duration) {
    for (Duration end = now.plus(duration); now.compareTo(end) < 0; now = now.plus(SLICE)) {
      while (!fromCommands.isEmpty()) {
        fromCommands.remove().run();
      }
      simulations.forEach(simulation -> simulation.runFor(SLICE));
      watchers.forEach(Runnable::run);
    }
  }

  /** Runs the clusters whenever the command waits, and throws what it throws. */
  <T> T command(Supplier<T> work) {
    List<Thread> started = new ArrayList<>();
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            work, task -> started.add(Thread.ofPlatform().daemon().start(task)));
    while (!result.isDone()) {
      if (owner.isInterrupted()) {
        throw new AssertionError(
            "a command did not end: " + List.of(started.getFirst().getStackTrace()));
      }
      if (started.getFirst().getState() == Thread.State.RUNNABLE) {
        LockSupport.parkNanos(50_000);
      } else {
        runFor(SLICE);
      }
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Holds the calling command up while the operator does something else. */
  void meanwhile(Runnable work) {
    CompletableFuture.runAsync(work, fromCommands::add).join();
  }

  /** A process's loop, to which any thread may hand tasks. */
  Loop shared(SimProcess process) {
    return new Loop() {
      @Override
      public long nowNanos() {
        return process.nowNanos();
      }

      @Override
      public long epochMillis() {
        return process.epochMillis();
      }

      @Override
      public RandomGenerator random() {
        return process.random();
      }

      @Override
      public ActiveLevel level() {
        return process.level();
      }

      @Override
      public void execute(Runnable task) {
        if (Thread.currentThread().equals(owner)) {
          process.execute(task);
        } else {
          fromCommands.add(() -> process.execute(task));
        }
      }

      @Override
      public Loop.Timer schedule(long delayNanos, Runnable task) {
        return process.schedule(delayNanos, task);
      }

      @Override
      public void atEndOfTurn(Runnable task) {
        process.atEndOfTurn(task);
      }

      @Override
      public Pacer pacer() {
        return process.pacer();
      }
    };
  }
}
