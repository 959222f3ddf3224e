package keystone.query.read;

import java.util.List;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;

/** What a {@link ScanStep} goes through: the vertices of a label, or the edges of a type. */
public sealed interface Scanned permits ScannedVertices, ScannedEdges {
  PropertySlots properties();

  List<PushedFilter> filters();

  /** Tests whose operands differ from row to row, and which later steps make again. */
  default List<PushedFilter> ranges() {
    return List.of();
  }

  /** Notes what later steps read besides properties, which are settled, and returns those slots. */
  int[] define(Demand demand);

  /** The read, given its filters and the tokens of its properties. */
  ReadSpec spec(
      Execution execution, List<Filter> filters, Limit limit, int[] tokens, boolean countOnly);

  /** Given a batch with the chunks' properties, adds the slots that {@link #define} returned. */
  void complete(Execution execution, List<Rows> chunks, int[] tokens, Batch found);

  /** For EXPLAIN. */
  String operator(boolean indexed);
}
