package keystone.query.procedure;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.value.EdgeValue;
import keystone.model.value.ValueType;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import keystone.query.graph.Management;
import keystone.query.graph.Visibility;
import org.jspecify.annotations.Nullable;

/**
 * One call of a procedure, whose arguments have the types that its signature gives.
 *
 * @param read the columns that the query uses
 */
record Call(
    Procedure procedure, Execution execution, List<@Nullable Object> arguments, Set<String> read) {
  static Call checked(
      Procedure procedure,
      Execution execution,
      List<@Nullable Object> arguments,
      Set<String> read) {
    for (int i = 0; i < arguments.size(); i++) {
      Procedure.Field parameter = procedure.parameters().get(i);
      Object argument = arguments.get(i);
      if (argument == null
          ? !parameter.nullable()
          : !parameter.type().includes(ValueType.of(argument))) {
        String expected = parameter.type().toString().toLowerCase(Locale.ROOT);
        throw Columns.mismatch(expected + " for " + parameter.name(), argument);
      }
    }
    return new Call(procedure, execution, arguments, read);
  }

  KeystoneException failure(String why) {
    return new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, procedure.name() + "() failed: " + why);
  }

  /** With the transaction's own changes. */
  Catalog catalog() {
    return execution.graph().draftCatalog();
  }

  Visibility visibility() {
    return execution.graph().visibility();
  }

  /** The catalog, for a user who has a privilege to list some of it. */
  Catalog catalog(Action action) {
    execution.graph().require(action);
    return catalog();
  }

  Management management() {
    return execution.graph().management();
  }

  /** Null if it was left out. */
  @Nullable Object argument(int index) {
    return index < arguments.size() ? arguments.get(index) : null;
  }

  String name(int index) {
    if (argument(index) instanceof String text && !text.isEmpty()) {
      return text;
    }
    throw Columns.mismatch("a string that is not empty", argument(index));
  }

  /** Null if it is null, or was left out. */
  @Nullable List<String> namesOrNull(int index) {
    return argument(index) == null ? null : names(index);
  }

  List<String> names(int index) {
    if (argument(index) instanceof List<?> list
        && list.stream().allMatch(name -> name instanceof String text && !text.isEmpty())) {
      return list.stream().map(String.class::cast).toList();
    }
    throw Columns.mismatch("strings that are not empty", argument(index));
  }

  /** Sets properties of a vertex or an edge. */
  void patch(@Nullable Object element, PropertyMap patch) {
    switch (element) {
      case VertexId vertex -> execution.mutations().update(vertex, patch, false);
      case EdgeValue edge -> execution.mutations().update(edge, patch, false);
      case null, default -> throw Columns.mismatch("a node or a relationship", element);
    }
  }

  /** False if it was left out. */
  boolean flag(int index) {
    return argument(index) instanceof Boolean given && given;
  }

  /** The constant that a word names, in any letter case. */
  static <E extends Enum<E>> E oneOf(E[] choices, String word) {
    return Stream.of(choices)
        .filter(each -> each.name().equalsIgnoreCase(word.replace(' ', '_')))
        .findAny()
        .orElseThrow(
            () -> new KeystoneException(ErrorCode.ARGUMENT, "Expected one of " + List.of(choices)));
  }

  long integer(int index, long ifLeftOut) {
    return argument(index) instanceof Long given ? given : ifLeftOut;
  }

  /** Empty if it was left out. */
  Map<?, ?> map(int index) {
    return argument(index) instanceof Map<?, ?> given ? given : Map.of();
  }
}
