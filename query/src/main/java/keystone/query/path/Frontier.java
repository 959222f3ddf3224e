package keystone.query.path;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.column.ValueColumn;
import keystone.model.column.VertexColumn;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import org.jspecify.annotations.Nullable;

/** States of several neighbourhoods, from which one stride is read in shared rounds. */
final class Frontier {
  /** A stride that was read from a state. */
  record Found(
      Neighbourhood graph,
      Neighbourhood.State from,
      VertexId reached,
      long[] edgeIds,
      List<@Nullable Object> items) {}

  final List<Found> found = new ArrayList<>();

  private final Stride stride;
  private final int[] liveItems;

  private final List<Neighbourhood> owners = new ArrayList<>();
  private final List<Neighbourhood.State> states = new ArrayList<>();

  /** Takes the positions of the stride's items that are evaluated. */
  Frontier(Stride stride, int[] liveItems) {
    this.stride = stride;
    this.liveItems = liveItems;
  }

  void add(Neighbourhood graph, Neighbourhood.State state) {
    owners.add(graph);
    states.add(state);
  }

  int size() {
    return states.size();
  }

  /**
   * Takes the batch whose rows the neighbourhoods are for, and charges what it finds. Stops, and
   * returns false, once that is too much.
   */
  boolean read(
      Execution execution, Batch batch, Memory.Reservation memory, BooleanSupplier tooMuch) {
    for (int from = 0; from < states.size(); from += Batch.ROWS) {
      int first = from;
      int to = Math.min(states.size(), from + Batch.ROWS);
      List<Neighbourhood.State> some = states.subList(from, to);
      Batch argument =
          stride.argument(
              batch,
              owners.subList(from, to).stream().mapToInt(graph -> graph.row).toArray(),
              VertexColumn.of(some.stream().map(state -> state.vertex).toArray(VertexId[]::new)));
      for (int i = 0; i < stride.recalledSlots().length; i++) {
        ValueColumn recalled = new ValueColumn(some.size());
        for (Neighbourhood.State state : some) {
          recalled.add(state.recalled.get(i));
        }
        argument.set(stride.recalledSlots()[i], recalled);
      }
      if (!stride
          .pipeline()
          .feed(
              execution,
              argument,
              rows -> {
                memory.grow(record(execution, rows, first));
                return !tooMuch.getAsBoolean();
              })) {
        return false;
      }
    }
    return true;
  }

  /** Takes the position of the state that is their first origin, and returns their memory. */
  private long record(Execution execution, Batch rows, int first) {
    Column[] items = new Column[liveItems.length];
    Arrays.setAll(items, i -> stride.items().get(liveItems[i]).evaluate(rows, execution));
    List<ValueColumn> ids =
        stride.edges().stream().map(edge -> Columns.asValues(rows.column(edge.id()))).toList();
    VertexColumn ends = rows.vertices(stride.endSlot());
    long bytes = 0;
    for (int row = 0; row < rows.size(); row++) {
      long[] edgeIds = new long[ids.size()];
      for (int i = 0; i < edgeIds.length; i++) {
        edgeIds[i] = ids.get(i).getLong(row);
      }
      List<@Nullable Object> values = new ArrayList<>(items.length);
      for (Column item : items) {
        values.add(item.value(row));
      }
      int origin = first + rows.origin(row);
      found.add(new Found(owners.get(origin), states.get(origin), ends.get(row), edgeIds, values));
      bytes += Neighbourhood.sizeBytes(values);
    }
    return bytes;
  }
}
