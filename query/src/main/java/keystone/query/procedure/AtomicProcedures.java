package keystone.query.procedure;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Functions;
import keystone.cypher.function.Operators;
import keystone.cypher.function.ScalarFunction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.LabelMarks;
import keystone.model.value.ByteLists;
import keystone.model.value.EdgeValue;
import keystone.model.value.PropertyValues;
import keystone.query.batch.Batch;
import keystone.query.execution.Execution;
import keystone.query.execution.InnerStatement;
import org.jspecify.annotations.Nullable;

/**
 * {@code apoc.atomic}: each call reads one property and sets it. Their count of retries has no use,
 * since a transaction that loses a conflict is replayed whole.
 */
final class AtomicProcedures {
  static final List<Definition> ALL =
      List.of(
          define(
              "add", "number: NUMBER", "Adds to a property.", (call, old) -> sum(call, old, false)),
          define(
              "subtract",
              "number: NUMBER",
              "Subtracts from a property.",
              (call, old) -> sum(call, old, true)),
          define(
              "concat",
              "string: STRING",
              "Appends to a property, as text.",
              AtomicProcedures::concat),
          define(
              "insert",
              "position: INTEGER, value: ANY",
              "Inserts an item into a list.",
              AtomicProcedures::insert),
          define(
              "remove",
              "position: INTEGER",
              "Removes an item from a list.",
              AtomicProcedures::remove),
          define(
              "update",
              "operation: STRING",
              "Sets a property to an expression, in which n is its holder.",
              AtomicProcedures::update));

  private record Change(Object oldValue, @Nullable Object newValue) {}

  private AtomicProcedures() {}

  private static Definition define(
      String name, String parameters, String description, BiFunction<Call, Object, Change> change) {
    return Definition.of(
        Access.WRITE,
        "apoc.atomic.%s(container: ANY OR NULL, propertyName: STRING, %s, retryAttempts?: INTEGER)"
                .formatted(name, parameters)
            + " (container: ANY, property: STRING, oldValue: ANY, newValue: ANY OR NULL)",
        description,
        new Definition.Batched(Batch.ROWS, calls -> applyAll(calls, change)));
  }

  private static List<List<List<?>>> applyAll(
      List<Call> calls, BiFunction<Call, Object, Change> change) {
    calls
        .getFirst()
        .execution()
        .entities()
        .load(
            calls.stream()
                .map(call -> call.argument(0))
                .filter(VertexId.class::isInstance)
                .map(VertexId.class::cast)
                .toList());
    return calls.stream().map(call -> List.<List<?>>of(apply(call, change))).toList();
  }

  private static List<?> apply(Call call, BiFunction<Call, Object, Change> change) {
    Execution execution = call.execution();
    execution.checkpoint();
    String name = call.name(1);
    LabelMarks.requireOrdinary(name);
    int token = execution.names().property(name);
    Object container = call.argument(0);
    Object old =
        switch (container) {
          case VertexId vertex -> execution.entities().property(vertex, token);
          case EdgeValue edge -> execution.entities().row(edge).get(token);
          case null, default -> throw call.failure("it takes a node or a relationship");
        };
    if (old == null) {
      throw call.failure("there is no property `" + name + "`");
    }
    Change made = change.apply(call, old);
    Object stored = PropertyValues.storable(made.newValue);
    execution.memory().holdResult(stored);
    call.patch(container, PropertyMap.EMPTY.with(token, stored));
    return Arrays.<@Nullable Object>asList(container, name, made.oldValue, stored);
  }

  /** The property keeps its type, so an integer takes only the whole part of a float. */
  private static Change sum(Call call, Object old, boolean subtracts) {
    Number operand = (Number) requireNonNull(call.argument(2));
    return switch (old) {
      case Long whole ->
          new Change(
              old,
              subtracts
                  ? Math.subtractExact(whole, wholePart(call, operand))
                  : Math.addExact(whole, wholePart(call, operand)));
      case Double real ->
          new Change(old, subtracts ? real - operand.doubleValue() : real + operand.doubleValue());
      default -> throw call.failure("the property is not a number");
    };
  }

  private static long wholePart(Call call, Number number) {
    if (number instanceof Double real && !(Math.abs(real) < 0x1p63)) {
      throw call.failure("the number does not fit in an integer");
    }
    return number.longValue();
  }

  private static Change concat(Call call, Object old) {
    if (!(Functions.apply(ScalarFunction.TO_STRING_OR_NULL, new Object[] {old}, call.execution())
        instanceof String text)) {
      throw call.failure("the property cannot be taken as text");
    }
    return new Change(text, text + call.argument(2));
  }

  /** A single value counts as a list of one, and a position past the end as the end. */
  private static Change insert(Call call, Object old) {
    List<@Nullable Object> items = new ArrayList<>(Operators.asList(ByteLists.listed(old)));
    long position = call.integer(2, 0);
    if (position < 0) {
      throw call.failure("the position is negative");
    }
    items.add((int) Math.min(position, items.size()), call.argument(3));
    return new Change(old, items);
  }

  private static Change remove(Call call, Object old) {
    long position = call.integer(2, 0);
    if (!(ByteLists.listed(old) instanceof List<?> list
        && position >= 0
        && position < list.size())) {
      throw call.failure("the property is not a list with an item at " + position);
    }
    List<@Nullable Object> items = new ArrayList<>(list);
    items.remove((int) position);
    return new Change(old, items);
  }

  private static Change update(Call call, Object old) {
    InnerStatement formula =
        call.execution().compiler().compile("WITH $n AS n RETURN\n" + call.name(2), Set.of("n"));
    if (formula.writes() || formula.columns().size() != 1) {
      throw call.failure("the operation must be one expression");
    }
    List<@Nullable Object> values = new ArrayList<>();
    formula.run(
        call.execution(),
        Collections.singletonMap("n", call.argument(0)),
        rows -> {
          IntStream.range(0, rows.size()).forEach(row -> values.add(rows.column(0).value(row)));
          return values.size() < 2;
        });
    if (values.size() != 1) {
      throw call.failure("the operation must be one expression");
    }
    return new Change(old, values.getFirst());
  }
}
