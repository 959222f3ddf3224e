package keystone.query.procedure;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.function.Conversions;
import keystone.cypher.function.Operators;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.value.PropertyValues;
import keystone.model.value.ValueType;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code apoc.refactor.mergeNodes}, and what they make of two sets of properties.
 */
record MergeRules(Map<?, ?> config, Execution execution) {
  private enum Rule {
    DISCARD,
    OVERWRITE,
    COMBINE
  }

  boolean flag(String name, boolean ifLeftOut) {
    Object given = config.get(name);
    if (given != null && !(given instanceof Boolean)) {
      throw Columns.mismatch("a boolean for " + name, given);
    }
    return given == null ? ifLeftOut : (Boolean) given;
  }

  /** Adds a later element's properties to those so far. */
  void merge(Map<String, Object> into, Map<String, Object> later, boolean ofEdges) {
    later.forEach((name, value) -> {
      Rule rule = ruleFor(name, ofEdges);
      into.merge(
          name,
          value,
          (kept, other) ->
              switch (rule) {
                case DISCARD -> kept;
                case OVERWRITE -> other;
                case COMBINE -> combined(kept, other);
              });
    });
  }

  private Rule ruleFor(String property, boolean ofEdges) {
    Object given = config.get("properties");
    if (given instanceof Map<?, ?> byPattern) {
      Object exact = byPattern.get(property);
      return exact != null
          ? ruleNamed(exact)
          : byPattern.entrySet().stream()
              .filter(each ->
                  Boolean.TRUE.equals(
                      Operators.apply(BinaryOperator.MATCHES, property, each.getKey(), execution)))
              .findFirst()
              .map(each -> ruleNamed(each.getValue()))
              .orElse(ofEdges ? Rule.DISCARD : Rule.OVERWRITE);
    }
    return given != null ? ruleNamed(given) : ofEdges ? Rule.COMBINE : Rule.OVERWRITE;
  }

  private static Rule ruleNamed(@Nullable Object name) {
    return switch (String.valueOf(name).toLowerCase(Locale.ROOT)) {
      case "discard" -> Rule.DISCARD;
      case "overwrite", "override" -> Rule.OVERWRITE;
      case "combine" -> Rule.COMBINE;
      default ->
          throw new KeystoneException(
              ErrorCode.ARGUMENT, "A rule for properties is 'discard', 'overwrite' or 'combine'");
    };
  }

  /** The distinct values of both. A list holds one type, so as in APOC a mixture becomes text. */
  private Object combined(Object one, Object other) {
    List<?> values =
        Stream.of(one, other)
            .flatMap(value -> Operators.asList(value).stream())
            .distinct()
            .toList();
    if (values.size() == 1 && !flag("singleElementAsArray", false)) {
      return requireNonNull(values.getFirst());
    }
    boolean mixed =
        values.stream().map(ValueType::of).distinct().count() > 1
            && !values.stream().allMatch(Number.class::isInstance);
    return requireNonNull(
        PropertyValues.storable(
            mixed ? values.stream().map(Conversions::toText).toList() : values));
  }
}
