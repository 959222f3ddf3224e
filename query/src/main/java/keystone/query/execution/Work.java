package keystone.query.execution;

import java.util.IdentityHashMap;
import java.util.function.LongFunction;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * A rough measure of what a run has done, in rows read. It weighs two ways to the same answer
 * against each other, and ends a <em>trial</em> of one that proves too dear.
 */
public final class Work {
  /** Reading a row costs about as much as passing it through this many steps. */
  private static final int STEPS_PER_READ = 4;

  private @Nullable IdentityHashMap<Step, Long> inputs;
  private long steps;
  private long limit = Long.MAX_VALUE;

  private @Nullable IdentityHashMap<Object, Fund> funds;

  /**
   * Pays for trials out of the rows that a step has read without their help. Those that fail get
   * half of that.
   */
  public static final class Fund {
    private static final int GROWTH = 4;

    private long rows;
    private long neededRows;

    public void add(long rowsRead) {
      rows += rowsRead / 2;
    }

    /** Runs a trial, which gives null if it fails, unless one has failed with nearly as much. */
    public <T> @Nullable T spend(LongFunction<@Nullable T> trial) {
      if (rows < neededRows) {
        return null;
      }
      T result = trial.apply(rows);
      if (result == null) {
        neededRows = GROWTH * rows;
        rows = 0;
      }
      return result;
    }
  }

  /** Ends a trial. */
  private static final class Spent extends RuntimeException {
    Spent() {
      super(null, null, false, false);
    }
  }

  public Fund fundOf(Object trial) {
    funds = funds == null ? new IdentityHashMap<>() : funds;
    return funds.computeIfAbsent(trial, _ -> new Fund());
  }

  /** Adds to the rows that a step has been given, and returns them all. */
  public long countInputOf(Step step, long rows) {
    inputs = inputs == null ? new IdentityHashMap<>() : inputs;
    return inputs.merge(step, rows, Long::sum);
  }

  public long rows() {
    return steps / STEPS_PER_READ;
  }

  /** How many more the trial may read. Outside one, more than there can be. */
  public long rowsLeft() {
    return (limit - steps) / STEPS_PER_READ;
  }

  public void read(int rows) {
    step((long) STEPS_PER_READ * (rows + 1));
  }

  void step(long rows) {
    steps += rows;
    if (steps > limit) {
      throw new Spent();
    }
  }

  /** Returns false if the task took more than so many rows, or some row made it fail. */
  boolean within(long rows, Runnable task) {
    long outer = limit;
    limit = Math.min(outer, steps + rows * STEPS_PER_READ);
    try {
      task.run();
      return true;
    } catch (Spent | ArithmeticException _) {
      return false;
    } catch (KeystoneException e) {
      if (!e.isFaultOfData()) {
        throw e;
      }
      return false;
    } finally {
      limit = outer;
    }
  }
}
