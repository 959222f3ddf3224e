package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.read.Limit;
import keystone.query.execution.Demand;
import keystone.query.execution.Execution;
import keystone.query.execution.Pipeline;
import keystone.query.execution.PropertyName;
import org.jspecify.annotations.Nullable;

/**
 * The properties that one read can deliver, each to a slot. They are added as the plan needs them.
 */
public final class PropertySlots {
  private final Pipeline pipeline;
  private final List<PropertyName> names = new ArrayList<>();
  private final IntArrayList slots = new IntArrayList();

  PropertySlots(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  /** The slot that will hold a property. */
  public int slotOf(PropertyName name) {
    if (!names.contains(name)) {
      names.add(name);
      slots.add(pipeline.newSlot());
    }
    return slots.getInt(names.indexOf(name));
  }

  boolean has(PropertyName name) {
    return names.contains(name);
  }

  /** Drops the properties that no later step reads. */
  void define(Demand demand) {
    for (int i = names.size() - 1; i >= 0; i--) {
      if (!demand.define(slots.getInt(i))) {
        names.remove(i);
        slots.removeInt(i);
      }
    }
  }

  int size() {
    return names.size();
  }

  int slotAt(int position) {
    return slots.getInt(position);
  }

  @Nullable PropertyName nameIn(int slot) {
    return slots.contains(slot) ? names.get(slots.indexOf(slot)) : null;
  }

  /** The tokens to ask for, in order, with room for this many more. */
  int[] tokens(Execution execution, int spare) {
    int[] tokens = new int[names.size() + spare];
    for (int i = 0; i < names.size(); i++) {
      tokens[i] = names.get(i).token(execution);
    }
    return tokens;
  }

  /** Whether a read of these properties can be cut to the first rows. */
  boolean canLimit(Demand.FirstRows first) {
    return first.orderSlot() == Demand.FirstRows.ANY_ORDER || slots.contains(first.orderSlot());
  }

  /** The limit for a read that {@linkplain #canLimit can take it} and needs this many rows. */
  Limit limit(Demand.FirstRows first, long rows, Execution execution) {
    if (rows >= Integer.MAX_VALUE) {
      return Limit.NONE;
    }
    int position = slots.indexOf(first.orderSlot());
    return new Limit(
        Math.max(1, rows),
        position < 0 ? Limit.ANY_ORDER : names.get(position).token(execution),
        first.descending());
  }

  @Override
  public String toString() {
    return names.stream().map(PropertyName::name).toList().toString();
  }
}
