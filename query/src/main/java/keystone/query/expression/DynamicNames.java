package keystone.query.expression;

import java.util.Collections;
import java.util.List;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.LabelExpression;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.NameLimits;
import keystone.model.value.EdgeValue;
import keystone.query.batch.Columns;
import keystone.query.execution.Entities;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/** Labels and types that arrive as values: a string, or a list of them. */
public final class DynamicNames {
  private static final int MAX_NAMES = 256;

  private DynamicNames() {}

  /** The different names that a value gives. Throws if it is anything but names. */
  public static List<String> in(@Nullable Object value) {
    List<?> given = asList(value);
    if (given.size() > MAX_NAMES) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "One value may give at most " + MAX_NAMES + " labels or types");
    }
    return given.stream().map(DynamicNames::name).distinct().toList();
  }

  public static boolean areIn(@Nullable Object value) {
    return asList(value).stream()
        .allMatch(item -> item instanceof String name && TokenNames.isValid(name));
  }

  /** Tests a vertex or an edge by the names that it has now, whatever the plan knew of them. */
  public static boolean test(Object subject, LabelExpression test, Execution execution) {
    Entities entities = execution.entities();
    return switch (subject) {
      case VertexId vertex ->
          test.matches(entities.isDeleted(vertex) ? List.of() : entities.labels(vertex));
      case EdgeValue edge ->
          test.matches(
              entities.isDeleted(edge)
                  ? LabelTest.NAMELESS_TYPE
                  : List.of(execution.typeName(edge.type())));
      default -> throw Columns.mismatch("a node or a relationship", subject);
    };
  }

  private static List<?> asList(@Nullable Object value) {
    return value instanceof List<?> list ? list : Collections.singletonList(value);
  }

  private static String name(@Nullable Object value) {
    if (!(value instanceof String name)) {
      throw Columns.mismatch("a string or a list of strings, as a label or a type", value);
    }
    TokenNames.requireValid(name);
    if (name.length() > NameLimits.MAX_CHARS) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A label or a type has at most " + NameLimits.MAX_CHARS + " characters");
    }
    return name;
  }
}
