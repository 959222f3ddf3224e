package keystone.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One thread of a core, with its clock, timers and randomness. A core takes these from nowhere
 * else, so that a simulator can stand in. Only {@link #execute} and {@link #level} may be called
 * from other threads.
 */
public interface Loop extends Executor {
  /** A monotonic clock with an arbitrary origin, which differs between processes. */
  long nowNanos();

  /** The processor time that its thread has used, or 0 where that is not known. */
  default long cpuNanos() {
    return 0;
  }

  /** How long it has not been waiting, up to its last turn. It includes waits for a core. */
  default long busyNanos() {
    return cpuNanos();
  }

  /** Wall-clock time, for values that users see. No protocol rule may depend on it. */
  long epochMillis();

  RandomGenerator random();

  /** The format level that this process writes. Any thread may call. */
  default ActiveLevel level() {
    return ActiveLevel.OF_THIS_PROCESS;
  }

  /** A random number that cannot be worked out from others, except in a simulation. */
  default long newSecret() {
    return random().nextLong();
  }

  /** Queues a task. Tasks from one thread run in order. */
  @Override
  void execute(Runnable task);

  /** Runs a task once, after at least this long. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs a task once the input that is ready now has been handled, and before buffered messages are
   * sent. It is the place to turn what has gathered into one batch.
   */
  void atEndOfTurn(Runnable task);

  /** What decides how long this loop holds back its next turn. */
  Pacer pacer();

  default Stalls stalls() {
    return Stalls.NONE;
  }

  /** A scheduled task. */
  interface Timer {
    /** Keeps the task from running, if it has not yet. */
    void cancel();
  }
}
