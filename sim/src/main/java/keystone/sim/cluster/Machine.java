package keystone.sim.cluster;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import keystone.model.io.Levels;
import keystone.runtime.ActiveLevel;
import keystone.simkit.SimDisk;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.jspecify.annotations.Nullable;

/** A name and a disk, on which one role's process runs, dies and runs again. */
public final class Machine {
  private final Simulation simulation;
  private final String name;
  private final String zone;
  private final BiConsumer<Machine, SimProcess> boot;
  private SimDisk disk;
  private Levels build = Levels.OF_THIS_BUILD;
  private @Nullable SimProcess process;
  private Supplier<CompletableFuture<Boolean>> handOver = Machine::nothingToHandOver;
  private boolean stopping;
  private boolean handedOver;
  private long syncNanos;
  private int stutters;
  private boolean stolen;

  Machine(Simulation simulation, String name, String zone, BiConsumer<Machine, SimProcess> boot) {
    this.simulation = simulation;
    this.name = name;
    this.zone = zone;
    this.boot = boot;
    this.disk = simulation.newDisk();
  }

  public String name() {
    return name;
  }

  /** Empty if it is in none. */
  public String zone() {
    return zone;
  }

  public SimDisk disk() {
    return disk;
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Starts the process, unless it runs. */
  public void start() {
    if (!isRunning()) {
      SimProcess started = simulation.newProcess(name, build);
      process = started;
      handOver = Machine::nothingToHandOver;
      stopping = false;
      handedOver = false;
      started.execute(() -> boot.accept(this, started));
    }
  }

  public Levels build() {
    return build;
  }

  /** Sets the build of the processes that start from now on. */
  void install(Levels next) {
    build = next;
  }

  public void restartAs(Levels next) {
    kill();
    install(next);
    start();
  }

  /** The running process's, if there is one. */
  public Optional<ActiveLevel> level() {
    return Optional.ofNullable(process).filter(SimProcess::isAlive).map(SimProcess::level);
  }

  /** Sets what the running process does when it is told to end. */
  void onStop(Supplier<CompletableFuture<Boolean>> action) {
    handOver = action;
  }

  /** Tells the process to end, which it does once it has handed over its work or given up. */
  public void stop() {
    if (isRunning() && !stopping) {
      stopping = true;
      handOver
          .get()
          .thenAccept(done -> {
            handedOver = done;
            kill();
          });
    }
  }

  /** Whether the process has ended, with all of its work handed over. */
  public boolean hasHandedOver() {
    return handedOver;
  }

  /** As a supervisor would, kills a process that is slow to stop. */
  public void startAfterStop() {
    if (stopping) {
      kill();
    }
    start();
  }

  public void kill() {
    if (process != null && process.isAlive()) {
      process.kill();
    }
  }

  public void losePower() {
    kill();
    disk.losePower();
  }

  public void swapDisk(SimDisk other) {
    kill();
    disk = other;
  }

  /** Has the host withhold the machine's cores, or give them back. That ends no other pause. */
  public void setStolen(boolean withheld) {
    if (withheld && process != null && !process.isPaused()) {
      process.pause();
      stolen = true;
    } else if (!withheld && stolen) {
      stolen = false;
      resume();
    }
  }

  public void pause() {
    stolen = false;
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Steps the running process's time of day. */
  public void setClockError(long millis) {
    if (process != null) {
      process.setClockError(millis);
    }
  }

  /** Makes each write to the log take this much longer, one after another. */
  public void setSyncNanos(long nanos) {
    syncNanos = nanos;
  }

  long syncNanos() {
    return syncNanos;
  }

  /** Pauses and resumes the process in turn, until {@link #stopStuttering}. */
  public void stutter(long stillNanos, long runningNanos) {
    stutter(++stutters, stillNanos, runningNanos);
  }

  public void stopStuttering() {
    stutters++;
    resume();
  }

  private void stutter(int number, long stillNanos, long runningNanos) {
    if (number == stutters) {
      pause();
      simulation.schedule(stillNanos, this::resume);
      simulation.schedule(
          stillNanos + runningNanos, () -> stutter(number, stillNanos, runningNanos));
    }
  }

  private static CompletableFuture<Boolean> nothingToHandOver() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public String toString() {
    return name;
  }
}
