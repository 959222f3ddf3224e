package keystone.query.relational;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.column.Column;
import keystone.query.batch.Batch;
import keystone.query.batch.Grouper;
import keystone.query.batch.RowBuffer;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.execution.Sink;
import keystone.query.execution.Step;

/**
 * Groups rows by their origin and keys. Without keys, each row of the argument gets one group, even
 * if no row came from it. The output keeps the argument's slots, so a subquery's imports stay
 * bound.
 */
public final class AggregateStep implements Step {
  private final List<Evaluator> keys;
  private final int[] keySlots;
  private final int rankSlot;
  private final List<Aggregation> aggregations;
  private final String details;
  private int[] ofFirstRow = {};
  private boolean refusesFloats;

  /** A group has the rank of its first row, unless that slot is negative. */
  public AggregateStep(
      List<Evaluator> keys,
      int[] keySlots,
      int rankSlot,
      List<Aggregation> aggregations,
      String details) {
    this.keys = keys;
    this.keySlots = keySlots;
    this.rankSlot = rankSlot;
    this.aggregations = aggregations;
    this.details = details;
  }

  @Override
  public void require(Demand demand) {
    IntStream rankIfRead = Arrays.stream(demand.liveSlots()).filter(slot -> slot == rankSlot);
    ofFirstRow = IntStream.concat(Arrays.stream(keySlots), rankIfRead).toArray();
    Arrays.stream(keySlots).forEach(demand::define);
    aggregations.forEach(call -> demand.define(call.slot()));
    demand.consumeAll(
        aggregations.stream()
            .map(Aggregation::tolerates)
            .min(Comparator.naturalOrder())
            .orElseThrow());
    boolean stableGroups = demand.isStable() && !keys.isEmpty();
    demand.setOrdered(
        (demand.isOrdered() && !keys.isEmpty())
            || aggregations.stream().anyMatch(Aggregation::dependsOnOrder));
    if (!stableGroups
        && aggregations.stream()
            .allMatch(call -> !call.dependsOnOrder() || call.presumesIntegers())) {
      demand.tolerateAnyArrival();
      refusesFloats = demand.isPaged();
    }
    keys.forEach(key -> key.require(demand));
    if (keys.isEmpty() && aggregations.size() == 1) {
      aggregations.getFirst().limit(demand);
    }
    aggregations.forEach(call -> call.require(demand));
  }

  @Override
  public Sink open(Execution execution, Batch argument, Sink next) {
    return new Groups(execution, argument, next);
  }

  @Override
  public Description describe() {
    return new Description("EagerAggregation", details);
  }

  private final class Groups implements Sink {
    private final Execution execution;
    private final Batch argument;
    private final Sink next;
    private final Memory.Reservation memory;
    private final Memory.Reservation aggregated;
    private final Accumulator[] accumulators = new Accumulator[aggregations.size()];
    private final Grouper grouper = new Grouper(keySlots.length);
    // The first row of each group.
    private final RowBuffer firstRows = new RowBuffer(ofFirstRow);

    Groups(Execution execution, Batch argument, Sink next) {
      this.execution = execution;
      this.argument = argument;
      this.next = next;
      this.memory = execution.reserve();
      this.aggregated = execution.reserve();
      Arrays.setAll(
          accumulators,
          i -> new Accumulator(aggregations.get(i), refusesFloats, execution.memory(), aggregated));
    }

    @Override
    public boolean accept(Batch batch) {
      int[] groups = keys.isEmpty() ? batch.origins() : group(batch);
      long heldBytes = grouper.sizeBytes() + firstRows.sizeBytes();
      for (Accumulator accumulator : accumulators) {
        accumulator.add(execution, batch, groups, groupCount());
        heldBytes += accumulator.sizeBytes();
      }
      memory.resize(heldBytes);
      return true;
    }

    @Override
    public void finish() {
      int count = groupCount();
      if (count > 0) {
        Batch result = keys.isEmpty() ? argument.asArgument() : keyRows();
        for (int i = 0; i < accumulators.length; i++) {
          result.set(aggregations.get(i).slot(), accumulators[i].results(count));
        }
        next.acceptAll(result);
      }
      memory.release();
      aggregated.release();
      next.finish();
    }

    private int groupCount() {
      return keys.isEmpty() ? argument.size() : grouper.size();
    }

    private int[] group(Batch batch) {
      Column[] values = Evaluator.evaluateAll(keys, batch, execution);
      int before = grouper.size();
      int[] groups = grouper.addAll(batch.origins(), values);
      if (grouper.size() > before) {
        for (int i = 0; i < values.length; i++) {
          batch.set(keySlots[i], values[i]);
        }
        IntArrayList first = Grouper.firstRows(groups, before);
        firstRows.add(batch.select(first.elements(), first.size(), null));
      }
      return groups;
    }

    private Batch keyRows() {
      return argument.joinedWith(firstRows.take(), ofFirstRow);
    }
  }
}
