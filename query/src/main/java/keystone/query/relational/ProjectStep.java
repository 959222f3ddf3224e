package keystone.query.relational;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.KeyOf;
import org.jspecify.annotations.Nullable;

/**
 * Fills slots with the values of expressions, leaving out those that nothing reads. Subqueries that
 * need nothing of each other run side by side.
 */
public final class ProjectStep extends StreamingStep {
  private final List<Item> items = new ArrayList<>();

  // Each is one item, or several that can run side by side.
  private final List<List<Item>> groups = new ArrayList<>();

  private final BitSet kept = new BitSet();

  private record Item(int slot, Evaluator value, String name) {
    void fill(Batch batch, Execution execution) {
      batch.set(slot, value.evaluate(batch, execution));
    }
  }

  /** Adds an expression, which may read the slots of those added before it. */
  public void add(int slot, Evaluator value, String name) {
    items.add(new Item(slot, value, name));
  }

  /** Has a slot filled even if nothing reads it. */
  public void keep(int slot) {
    kept.set(slot);
  }

  @Override
  public void require(Demand demand) {
    kept.stream().forEach(demand::use);
    groups.clear();
    // The latest group of subqueries, and the slots that are read from its start to here.
    List<Item> subqueries = new ArrayList<>();
    BitSet readSince = new BitSet();
    for (int i = items.size() - 1; i >= 0; i--) {
      Item item = items.get(i);
      boolean onlyLeast = demand.needsOnlyLeast(item.slot());
      if (!demand.define(item.slot())) {
        items.remove(i);
        continue;
      }
      if (item.value() instanceof KeyOf(int vertices)) {
        demand.noteKeys(item.slot(), vertices);
      }
      Demand.Needs needs = demand.include(item.value(), onlyLeast);
      if (!needs.subquery()) {
        groups.addFirst(List.of(item));
      } else if (subqueries.isEmpty() || readSince.get(item.slot())) {
        subqueries = new ArrayList<>(List.of(item));
        readSince.clear();
        groups.addFirst(subqueries);
      } else {
        subqueries.addFirst(item);
      }
      readSince.or(needs.slots());
    }
  }

  @Override
  public boolean isIdle() {
    return items.isEmpty();
  }

  @Override
  protected boolean process(Execution execution, Batch batch, Sink next) {
    for (List<Item> group : groups) {
      if (group.size() == 1) {
        group.getFirst().fill(batch, execution);
      } else {
        execution.sideBySide(
            batch.size(),
            group.stream().<Runnable>map(item -> () -> item.fill(batch, execution)).toList());
      }
    }
    return next.accept(batch);
  }

  @Override
  public @Nullable Description describe() {
    return isIdle()
        ? null
        : new Description(
            "Projection", items.stream().map(Item::name).collect(Collectors.joining(", ")));
  }
}
