package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import keystone.model.KeystoneException;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.Truth;
import org.jspecify.annotations.Nullable;

/** Keeps the rows in which a predicate is true. */
public final class FilterStep extends StreamingStep {
  private final Evaluator predicate;
  private final String details;
  private final Screen.@Nullable Rest rest;

  public FilterStep(Evaluator predicate, String details) {
    this(predicate, details, null);
  }

  /**
   * Takes the rest of the MATCH that it is a term of, if that may reject a row in which it fails.
   */
  public FilterStep(Evaluator predicate, String details, Screen.@Nullable Rest rest) {
    this.predicate = predicate;
    this.rest = rest;
    this.details = details;
  }

  @Override
  public void require(Demand demand) {
    demand.mayDropRows();
    predicate.require(demand);
    if (rest != null) {
      rest.require(demand);
    }
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    Column truths;
    try {
      truths = predicate.evaluate(batch, execution);
    } catch (KeystoneException e) {
      if (rest == null || !e.isFaultOfData()) {
        throw e;
      }
      Batch kept = new Screen(List.of(predicate), rest).apply(execution, batch);
      return kept.size() == 0 || pass(kept, predicate.evaluate(kept, execution), next);
    }
    return pass(batch, truths, next);
  }

  private static boolean pass(Batch batch, Column truths, Sink next) {
    IntArrayList rows = Truth.trueRows(truths);
    return rows.isEmpty() || next.accept(batch.keep(rows.elements(), rows.size()));
  }

  @Override
  public Description describe() {
    return new Description("Filter", details);
  }
}
