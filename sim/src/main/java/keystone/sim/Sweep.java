package keystone.sim;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/** Runs seeds on all cores, and reports them in order, so that a sweep that is cut short counts. */
final class Sweep {
  private static final int MESSAGE_LIMIT = 400;
  private static final int SEEDS_PER_REPORT = 250;

  /** Only a loop in which the simulated clock stands still can take this long. */
  private static final int STUCK_MINUTES = 15;

  private record Passed(Run.Tally tally, long nanos) {}

  private final PrintWriter out;
  private final boolean stacks;
  private Run.Tally total = Run.Tally.NONE;
  private long failures;
  private long slowestSeed;
  private long slowestNanos;

  Sweep(PrintWriter out, boolean stacks) {
    this.out = out;
    this.stacks = stacks;
  }

  /** Returns whether every seed passed. */
  boolean run(long firstSeed, long count, LongFunction<Run.Tally> run) throws InterruptedException {
    int threads = Runtime.getRuntime().availableProcessors();
    ExecutorService pool =
        Executors.newFixedThreadPool(threads, Thread.ofPlatform().daemon().factory());
    Queue<Future<Passed>> queued = new ArrayDeque<>();
    for (long done = 0; done < count; done++) {
      while (done + queued.size() < count && queued.size() < threads * SEEDS_PER_REPORT) {
        long seed = firstSeed + done + queued.size();
        queued.add(pool.submit(() -> timed(run, seed)));
      }
      await(firstSeed + done, queued.remove());
      if ((done + 1) % SEEDS_PER_REPORT == 0 && done + 1 < count) {
        out.printf("%d failed through seed %d%n", failures, firstSeed + done);
      }
    }
    pool.shutdown();
    out.printf(
        "%,d events, %,d faults, %,d commits, %,d answers checked; the slowest, seed %d, took %d s%n",
        total.events(),
        total.faults(),
        total.commits(),
        total.answers(),
        slowestSeed,
        NANOSECONDS.toSeconds(slowestNanos));
    out.printf("%d passed, %d failed%n", count - failures, failures);
    return failures == 0;
  }

  private static Passed timed(LongFunction<Run.Tally> run, long seed) {
    long startNanos = System.nanoTime();
    return new Passed(run.apply(seed), System.nanoTime() - startNanos);
  }

  private void await(long seed, Future<Passed> result) throws InterruptedException {
    try {
      Passed passed = result.get(STUCK_MINUTES, MINUTES);
      total = total.plus(passed.tally);
      if (passed.nanos > slowestNanos) {
        slowestNanos = passed.nanos;
        slowestSeed = seed;
      }
    } catch (TimeoutException _) {
      failures++;
      out.printf("seed %d failed: it is still running after %d minutes%n", seed, STUCK_MINUTES);
    } catch (ExecutionException e) {
      failures++;
      report(seed, e.getCause() == null ? e : e.getCause());
    }
  }

  private void report(long seed, Throwable failure) {
    String text = failure + (failure.getCause() == null ? "" : " <- " + failure.getCause());
    StackTraceElement[] stack = failure.getStackTrace();
    out.printf(
        "seed %d failed in %s: %s%n",
        seed,
        stack.length == 0 ? "?" : stack[0].getFileName(),
        text.substring(0, Math.min(text.length(), MESSAGE_LIMIT)));
    if (stacks) {
      failure.printStackTrace(out);
    }
  }
}
