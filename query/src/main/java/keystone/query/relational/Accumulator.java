package keystone.query.relational;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.aggregate.Aggregator;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.ColumnBuilder;
import keystone.query.batch.Columns;
import keystone.query.batch.Grouper;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * One aggregation's state for all groups. Counts, and sums of integers, are one array; everything
 * else has an {@link Aggregator} for each group.
 */
final class Accumulator {
  private static final int AGGREGATOR_BYTES = 48;

  private final Aggregation call;
  private final boolean refusesFloats;
  private final Memory sizes;
  private final Memory.Reservation memory;
  private final @Nullable Grouper seen;
  private boolean metFloats;
  private boolean metWeights;
  private long[] totals = new long[1];
  private @Nullable Aggregator[] aggregators = new Aggregator[0];

  /**
   * The reservation is for aggregators and their values, which are counted as they are taken in.
   *
   * @param refusesFloats whether a sum must be the same in each run, and its rows come in any order
   */
  Accumulator(Aggregation call, boolean refusesFloats, Memory sizes, Memory.Reservation memory) {
    this.refusesFloats = refusesFloats;
    this.sizes = sizes;
    this.memory = memory;
    this.call = call;
    this.seen = call.distinct() ? new Grouper(1) : null;
  }

  /** What it holds beside its reservation. */
  long sizeBytes() {
    return (long) Long.BYTES * totals.length + (seen == null ? 0 : seen.sizeBytes());
  }

  /**
   * Takes in a batch.
   *
   * @param groups each row's group, or null in every call if there is only one
   */
  void add(Execution execution, Batch batch, int @Nullable [] groups, int groupCount) {
    makeRoom(groupCount);
    Column[] arguments = Evaluator.evaluateAll(call.arguments(), batch, execution);
    if (seen == null) {
      addEvery(execution, batch, groups, arguments);
      return;
    }
    int fresh = seen.size();
    int[] numbers = seen.addAll(groups, arguments[0]);
    if (groups == null && call.function() == AggregateFunction.COUNT) {
      totals[0] = (long) seen.size() - (seen.hasNull() ? 1 : 0);
      return;
    }
    for (int row = 0; row < numbers.length; row++) {
      if (numbers[row] == fresh) {
        fresh++;
        add(execution, groups == null ? 0 : groups[row], arguments, row, 1);
      }
    }
  }

  Column results(int groupCount) {
    makeRoom(groupCount);
    if (call.function() == AggregateFunction.COUNT
        || (call.function() == AggregateFunction.SUM && aggregators.length == 0)) {
      return new ValueColumn(totals, groupCount);
    }
    ColumnBuilder results = new ColumnBuilder(groupCount);
    for (int group = 0; group < groupCount; group++) {

      results.add(aggregator(group, Comparator.naturalOrder()).result());
    }
    return results.build();
  }

  private void addEvery(
      Execution execution, Batch batch, int @Nullable [] groups, Column[] arguments) {
    boolean sums = call.function() == AggregateFunction.SUM;
    if (call.presumesIntegers()) {
      requireExact(batch, arguments[0]);
    }
    long[] addends = sums && aggregators.length == 0 ? Columns.longs(arguments[0]) : null;
    if (arguments.length == 0 || addends != null) {
      for (int row = 0; row < batch.size(); row++) {
        int group = groups == null ? 0 : groups[row];
        long addend = Math.multiplyExact(addends == null ? 1 : addends[row], batch.weight(row));
        totals[group] = Math.addExact(totals[group], addend);
      }
      return;
    }
    for (int row = 0; row < batch.size(); row++) {
      add(execution, groups == null ? 0 : groups[row], arguments, row, batch.weight(row));
    }
  }

  private void requireExact(Batch batch, Column terms) {
    boolean integers = Columns.longs(terms) != null;
    for (int row = 0; row < batch.size() && !(integers && batch.weights() == null); row++) {
      metWeights |= batch.weight(row) > 1;
      metFloats |= !integers && terms.value(row) instanceof Double;
    }
    if (metFloats && (metWeights || refusesFloats)) {
      throw new FloatsMerged(refusesFloats);
    }
  }

  private void add(Execution execution, int group, Column[] arguments, int row, long weight) {
    if (arguments[0].isNull(row)) {
      return;
    }
    if (call.function() == AggregateFunction.COUNT) {
      totals[group] = Math.addExact(totals[group], weight);
      return;
    }
    Object value = Objects.requireNonNull(arguments[0].value(row));
    execution.checkpointIfLarge(value);
    Aggregator aggregator = aggregator(group, execution.vertexOrder());
    if (arguments.length > 1) {
      aggregator.parameter(arguments[1].value(row));
    }
    if (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX) {
      Object before = aggregator.result();
      aggregator.add(value, weight);
      if (!Footprint.isShared(before, aggregator.result())) {
        memory.grow(Footprint.of(value) - Footprint.of(before));
      }
      return;
    }
    if (aggregator.retainsValues()) {
      // A percentile keeps a value with its weight, and a list repeats it.
      long slots =
          call.function() == AggregateFunction.COLLECT ? Math.min(weight, Integer.MAX_VALUE) : 4;
      memory.grow(slots * Footprint.SLOT_BYTES + sizes.sizeOf(value));
    }
    aggregator.add(value, weight);
  }

  private Aggregator aggregator(int group, Comparator<VertexId> vertices) {
    if (group >= aggregators.length) {
      aggregators = Arrays.copyOf(aggregators, totals.length);
    }
    Aggregator aggregator = aggregators[group];
    if (aggregator == null) {
      aggregator = call.function().newAggregator(vertices);
      aggregators[group] = aggregator;
      memory.grow(AGGREGATOR_BYTES);
      if (totals[group] != 0) {
        aggregator.add(totals[group], 1);
      }
    }
    return aggregator;
  }

  private void makeRoom(int groupCount) {
    if (groupCount > totals.length) {
      totals = Arrays.copyOf(totals, Math.max(groupCount, totals.length * 2));
    }
  }
}
