package keystone.query.write;

import java.util.List;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Pipeline;
import keystone.query.relational.Correlation;
import org.jspecify.annotations.Nullable;

/** FOREACH, a CALL that writes, or clauses that rows pass in turn. */
public final class WritingApplyStep extends WritingStep {
  private final Pipeline inner;
  private final @Nullable Correlation results;
  private final Batching batching;
  private final List<Evaluator> vertices;

  /**
   * Makes the step.
   *
   * @param results null if the subquery returns nothing, so that the rows pass on as they are
   * @param batching when running it for a whole batch is the same as running it for each row
   */
  public WritingApplyStep(Pipeline inner, @Nullable Correlation results, Batching batching) {
    this(inner, results, batching, List.of());
  }

  private WritingApplyStep(
      Pipeline inner, @Nullable Correlation results, Batching batching, List<Evaluator> vertices) {
    this.vertices = vertices;
    this.inner = inner;
    this.results = results;
    this.batching = batching;
  }

  /**
   * One that takes a row at a time, but fetches the vertices in some variables for many at once.
   */
  public static WritingApplyStep inTurn(Pipeline inner, List<Evaluator> vertices) {
    return new WritingApplyStep(inner, new Correlation(inner, false), Batching.NEVER, vertices);
  }

  @Override
  protected void requireInput(Demand demand) {
    if (results == null) {
      demand.includeSubquery(inner, new Demand(Demand.Duplicates.IGNORED));
    } else {
      results.require(demand);
    }
    vertices.forEach(vertex -> vertex.require(demand));
  }

  @Override
  protected void prepareFor(Execution execution, Batch input, int from, int to) {
    if (!vertices.isEmpty() && to - from > 1) {
      try (Memory.Scope _ = execution.memory().enter()) {
        Batch rows = input.select(Columns.sequence(from, to), to - from);
        execution.entities().load(Evaluator.evaluateAll(vertices, rows, execution));
      }
    }
  }

  @Override
  protected Batching batching() {
    return batching;
  }

  @Override
  protected void write(Execution execution, Batch batch, List<Batch> output) {
    if (results == null) {
      inner.run(execution, batch, _ -> true);
      output.add(batch);
    } else {
      results.runInOrder(execution, batch, output::add);
    }
  }

  @Override
  public Description describe() {
    return new Description("Foreach", batching.details(), List.of(inner));
  }
}
