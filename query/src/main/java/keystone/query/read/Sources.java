package keystone.query.read;

import java.util.Arrays;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.ReadInput;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/**
 * What one hop asks about a batch: its distinct vertices, or pairs of vertices, and for each row
 * which of them it needs.
 *
 * <p>Where rows of one vertex have different bounds, the vertex is asked once, with the weakest.
 */
final class Sources {
  private static final int NONE = -1;

  private final Hop hop;
  private final Batch batch;
  private final int[] inputOf;
  private ReadInput input = ReadInput.NONE;
  private @Nullable Pairs pairs;
  private long @Nullable [] weights;
  private boolean @Nullable [] mayRepeatEdge;
  private @Nullable Bounds bounds;

  private Sources(Hop hop, Batch batch) {
    this.hop = hop;
    this.batch = batch;
    this.inputOf = new int[batch.size()];
    this.weights = batch.weights();
  }

  static Sources of(Execution execution, Hop hop, Batch batch) {
    Sources sources = new Sources(hop, batch);
    VertexColumn from = batch.vertices(hop.edge().from());
    PushedFilter bound = hop.bound();
    if (hop.into()) {
      sources.pairs = new Pairs(from, batch.vertices(hop.edge().to()), sources.inputOf);
      sources.input = sources.pairs.asked(false);
    } else if (bound != null) {
      sources.bounds = new Bounds(bound.comparison(), bound.operand().evaluate(batch, execution));
      sources.input = sources.bounds.number(from, sources.inputOf);
    } else {
      sources.input = ReadInput.of(VertexSet.number(from, sources.inputOf).vertices());
    }
    sources.findRepeats(from);
    return sources;
  }

  ReadInput input() {
    return input;
  }

  /** For each row, its row of the input, or -1 if it matches nothing or was merged into another. */
  int[] inputOf() {
    return inputOf;
  }

  long @Nullable [] weights() {
    return weights;
  }

  @Nullable Pairs pairs() {
    return pairs;
  }

  /** The bounds, if some row has a stricter one than its vertex is asked with. */
  @Nullable Bounds boundsToRecheck() {
    return bounds != null && bounds.anyStricter(inputOf) ? bounds : null;
  }

  /** For each row, whether the hop could meet one of its earlier edges. Null if no row can. */
  boolean @Nullable [] mayRepeatEdge() {
    return mayRepeatEdge;
  }

  /** Merges rows whose results later steps could not tell apart, or would only count. */
  void merge(HopOutput needed) {
    boolean counted = needed.duplicates() == Demand.Duplicates.COUNTED;
    if (needed.duplicates() == Demand.Duplicates.KEPT || input.size() == batch.size()) {
      return;
    }
    int[] keeperOf = new int[input.size()];
    Arrays.fill(keeperOf, NONE);
    long[] sums = counted ? new long[batch.size()] : null;
    for (int row = 0; row < inputOf.length; row++) {
      int source = inputOf[row];
      if (sums != null) {
        sums[row] = batch.weight(row);
      }
      if (source == NONE || (mayRepeatEdge != null && mayRepeatEdge[row])) {
        continue;
      }
      int keeper = keeperOf[source];
      if (keeper == NONE
          || !sameAfterHop(keeper, row, needed)
          || (bounds != null && !bounds.absorb(keeper, row, counted || needed.stable()))) {
        keeperOf[source] = row;
        continue;
      }
      inputOf[row] = NONE;
      if (sums != null) {
        sums[keeper] = Math.addExact(sums[keeper], sums[row]);
      }
    }
    weights = sums;
  }

  private boolean sameAfterHop(int one, int other, HopOutput needed) {
    if (batch.origin(one) != batch.origin(other)) {
      return false;
    }
    for (int slot : needed.carried()) {
      if (!Columns.identical(batch.column(slot), one, other)) {
        return false;
      }
    }
    return true;
  }

  /** An edge can be met again only from one of its own ends, so most hops need no ids. */
  private void findRepeats(VertexColumn from) {
    for (EdgeSlots earlier : hop.distinctFrom()) {
      for (int slot : earlier.endsOpenTo(hop.edge())) {
        VertexColumn end = batch.vertices(slot);
        for (int row = 0; row < inputOf.length; row++) {
          if (from.same(row, end, row)) {
            if (mayRepeatEdge == null) {
              mayRepeatEdge = new boolean[inputOf.length];
            }
            mayRepeatEdge[row] = true;
          }
        }
      }
    }
  }
}
