package keystone.query.write;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.Column;
import keystone.model.value.EdgeValue;
import keystone.model.value.PropertyValues;
import keystone.query.batch.Batch;
import keystone.query.batch.Columns;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;

/**
 * The items of a SET, which take effect row by row and in order.
 *
 * <p>If no value can depend on an assignment, all values are worked out for the whole batch first.
 * Otherwise each is worked out in its turn, after the vertices involved have been fetched together,
 * so that {@code SET n.count = n.count + 1} counts every row and still takes one round.
 *
 * @param vertices the variables that the items read, which may hold vertices
 * @param seeks whether an item has a subquery, which may look up a key that another has just given
 */
public record Assignments(
    List<Item> items, boolean dependent, List<Evaluator> vertices, boolean seeks) {
  /** One item. */
  public sealed interface Item {
    Evaluator target();
  }

  /**
   * An item that changes properties.
   *
   * @param replace whether the target loses the properties that are not assigned
   */
  public record OfProperties(Evaluator target, Properties properties, boolean replace)
      implements Item {}

  /** An item whose value is only checked, since a neighbour sets the same property. */
  public record Overwritten(Evaluator target, Evaluator value) implements Item {}

  /** An item that adds labels, or removes them. They are a list of valid names. */
  public record OfLabels(Evaluator target, Evaluator labels, boolean present) implements Item {}

  /** Makes the assignments of one row of the batch that it was prepared for. */
  @FunctionalInterface
  interface Prepared {
    void apply(int row);
  }

  void require(Demand demand) {
    for (Item item : items) {
      item.target().require(demand);
      if (item instanceof OfProperties values) {
        values.properties().evaluators().forEach(value -> value.require(demand));
      } else if (item instanceof Overwritten overwritten) {
        overwritten.value().require(demand);
      } else if (item instanceof OfLabels change) {
        change.labels().require(demand);
      }
    }
    if (dependent) {
      vertices.forEach(vertex -> vertex.require(demand));
    }
  }

  Assignments part(int from, int to) {
    return new Assignments(items.subList(from, to), dependent, vertices, seeks);
  }

  Prepared prepare(Execution execution, Batch batch) {
    return prepare(execution, batch, execution.replacements().count());
  }

  /** Takes the count of replacements at which the batch's vertices were right. */
  Prepared prepare(Execution execution, Batch batch, int since) {
    if (!dependent) {
      List<Prepared> all = new ArrayList<>(items.size());
      for (Item item : items) {
        all.add(prepare(execution, batch, item));
      }
      return row -> all.forEach(item -> item.apply(row));
    }
    if (batch.size() > 1) {
      execution.entities().load(Evaluator.evaluateAll(vertices, batch, execution));
    }
    return row -> applyInTurn(execution, batch, row, since);
  }

  private void applyInTurn(Execution execution, Batch batch, int row, int since) {
    for (Item item : items) {
      Batch one = batch.select(new int[] {row}, 1);
      if (seeks) {
        Creation.takeOfferedKeys(execution);
        execution.replacements().update(one, _ -> true, since);
      }
      prepare(execution, one, item).apply(0);
    }
  }

  private static Prepared prepare(Execution execution, Batch batch, Item item) {
    Column targets = item.target().evaluate(batch, execution);
    return switch (item) {
      case OfProperties properties -> prepare(execution, batch, targets, properties);
      case OfLabels labels -> prepare(execution, batch, targets, labels);
      case Overwritten(_, Evaluator value) -> {
        Column values = value.evaluate(batch, execution);
        yield row -> {
          if (!targets.isNull(row)) {
            execution.checkpointIfLarge(PropertyValues.storable(values.value(row)));
          }
        };
      }
    };
  }

  private static Prepared prepare(Execution execution, Batch batch, Column targets, OfLabels item) {
    Column labels = item.labels().evaluate(batch, execution);
    execution.entities().load(targets);
    return row -> {
      switch (targets.value(row)) {
        case null -> {}
        case VertexId vertex ->
            execution
                .mutations()
                .relabel(
                    vertex,
                    ((List<?>) requireNonNull(labels.value(row)))
                        .stream().map(String.class::cast).toList(),
                    item.present());
        case Object other -> throw Columns.mismatch("a node", other);
      }
    };
  }

  private static Prepared prepare(
      Execution execution, Batch batch, Column targets, OfProperties item) {
    Column[] values = Evaluator.evaluateAll(item.properties().evaluators(), batch, execution);
    if (batch.size() > 1 && (item.replace() || mayRemove(values))) {
      execution.entities().load(targets);
    } else if (batch.size() > 1) {
      execution
          .mutations()
          .uniqueValues()
          .prepareToPatch(targets, row -> item.properties().patch(execution, values, row));
    }
    return row -> {
      Object target = targets.value(row);
      if (target == null) {
        return;
      }
      PropertyMap patch = item.properties().patch(execution, values, row);
      switch (target) {
        case VertexId vertex -> execution.mutations().update(vertex, patch, item.replace());
        case EdgeValue edge -> execution.mutations().update(edge, patch, item.replace());
        default -> throw Columns.mismatch("a node or a relationship", target);
      }
    };
  }

  /** Removing a property means reading the row, to know whether it counts as an update. */
  private static boolean mayRemove(Column[] values) {
    for (Column column : values) {
      for (int row = 0; row < column.size(); row++) {
        if (column.isNull(row)
            || (column.value(row) instanceof Map<?, ?> map
                && map.values().stream().anyMatch(Objects::isNull))) {
          return true;
        }
      }
    }
    return false;
  }
}
