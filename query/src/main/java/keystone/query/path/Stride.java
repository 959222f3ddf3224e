package keystone.query.path;

import java.util.Arrays;
import java.util.List;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.read.EdgeSlots;

/**
 * One repetition of a pattern, with its filters.
 *
 * @param startSlot where the pipeline expects the vertex to start from
 * @param endSlot where it leaves the vertex that it reached
 * @param edges the edges that it crossed
 * @param items what each of the pattern's lists gains from it, and then what the next one recalls
 * @param recalledSlots where the pipeline expects the last items of the repetition before it
 */
public record Stride(
    Pipeline pipeline,
    int startSlot,
    int endSlot,
    List<EdgeSlots> edges,
    List<Evaluator> items,
    int[] recalledSlots) {

  /**
   * Adds what the pipeline needs from the rows that it is run for.
   *
   * @param liveItems the positions of the items that will be evaluated
   * @param stable whether its results must come in the stable order
   */
  void require(
      Demand demand, Demand.Duplicates duplicates, boolean ids, int[] liveItems, boolean stable) {
    Demand onOutput = new Demand(duplicates);
    onOutput.setOrdered(stable);
    onOutput.use(endSlot);
    if (ids) {
      edges.forEach(edge -> onOutput.use(edge.id()));
    }
    for (int item : liveItems) {
      items.get(item).require(onOutput);
    }
    demand.includeSubquery(pipeline, onOutput);
    demand.define(startSlot);
    Arrays.stream(recalledSlots).forEach(demand::define);
  }

  /** The rows to run it for: these vertices, each beside a row of the batch. */
  Batch argument(Batch batch, int[] rows, VertexColumn starts) {
    Batch argument = batch.select(rows, starts.size());
    argument.set(startSlot, starts);
    return argument;
  }
}
