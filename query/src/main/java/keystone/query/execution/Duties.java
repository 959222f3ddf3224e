package keystone.query.execution;

import java.util.IdentityHashMap;
import keystone.cypher.function.Traits;
import keystone.query.batch.Batch;

/**
 * What the {@link Traits} of a pipeline's steps oblige them to. {@link Pipeline} holds every step
 * to these rules, so no step needs to know them:
 *
 * <ul>
 *   <li>A sort or an aggregate spares no row from a step that guards or acts, however few it keeps.
 *   <li>Once the pipeline has written, nothing spares a row from a guard.
 *   <li>As in Neo4j, nothing spares a write's own rows from a step that may fail.
 *   <li>A step that acts takes one row at a time, and so is never run again for part of a batch.
 * </ul>
 *
 * <p>See journal/bugs/041-b1-guards-were-skipped.md.
 */
public final class Duties {
  private static final Duty NONE = new Duty(Traits.TOTAL, false, false);

  private final IdentityHashMap<Step, Duty> bySteps = new IdentityHashMap<>();
  private Traits traits = Traits.TOTAL;
  private boolean written;
  private boolean rowsOfWrite;

  /**
   * One step's.
   *
   * @param written whether an earlier step writes
   * @param rowsOfWrite whether no sort, aggregate or LIMIT has come since
   */
  record Duty(Traits traits, boolean written, boolean rowsOfWrite) {
    private boolean takesEveryRow() {
      return (written && traits.mustRun()) || (rowsOfWrite && traits.has(Traits.MAY_FAIL));
    }

    /** Takes out of the demand on the step's output what would spare it rows. */
    void impose(Step step, Demand demand) {
      if (takesEveryRow()) {
        demand.consumeAll(demand.duplicates());
        return;
      }
      if (traits.mustRun()) {
        demand.forgetOrderedLimits();
      }
      if (rowsOfWrite && step instanceof StreamingStep streaming) {
        streaming.failOnAnyRow();
      }
    }

    /** What the step must push into. */
    Sink output(Sink next) {
      return takesEveryRow() ? new Insatiable(next) : next;
    }

    /** What must be pushed into, for the step to get its rows. */
    Sink input(Sink step) {
      return traits.has(Traits.ACTS) ? new RowByRow(step) : step;
    }
  }

  /** Notes that the pipeline's last step has these traits, besides any that it had. */
  public void note(Step step, Traits more) {
    traits = traits.and(more);
    bySteps.put(step, new Duty(of(step).traits.and(more), written, rowsOfWrite));
  }

  /** Notes that the rows from here on are those of a write. */
  public void noteWrite() {
    written = true;
    rowsOfWrite = true;
  }

  /** Notes a sort, an aggregate or a LIMIT of the statement's text. */
  public void endRowsOfWrite() {
    rowsOfWrite = false;
  }

  public boolean hasWritten() {
    return written;
  }

  /** Those of all steps, with their subqueries. */
  public Traits traits() {
    return traits;
  }

  Duty of(Step step) {
    return bySteps.getOrDefault(step, NONE);
  }

  /** Goes on taking rows when later steps want no more. */
  private static final class Insatiable implements Sink {
    private final Sink next;
    private boolean wanted = true;

    Insatiable(Sink next) {
      this.next = next;
    }

    @Override
    public boolean accept(Batch batch) {
      wanted = wanted && next.accept(batch);
      return true;
    }

    @Override
    public void finish() {
      next.finish();
    }
  }

  private record RowByRow(Sink step) implements Sink {
    @Override
    public boolean accept(Batch batch) {
      for (int row = 0; row < batch.size(); row++) {
        if (!step.accept(batch.row(row))) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void finish() {
      step.finish();
    }
  }
}
