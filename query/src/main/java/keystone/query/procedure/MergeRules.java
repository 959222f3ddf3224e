package keystone.query.procedure;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.function.Conversions;
import keystone.cypher.function.Operators;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.PropertyValues;
import keystone.model.value.ValueType;
import keystone.query.batch.Columns;
import keystone.query.execution.Execution;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code apoc.refactor.mergeNodes}, and what they make of several sets of
 * properties.
 */
record MergeRules(Map<?, ?> config, Execution execution) {
  private static final int ENTRY_BYTES = 64;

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

  /** The properties of some vertices, or of some edges, as they become one. */
  final class Merged {
    private final boolean ofEdges;
    private final Map<String, Object> values = new LinkedHashMap<>();
    private final Map<String, Rule> rules = new HashMap<>();
    private final Map<String, Set<Object>> combined = new HashMap<>();

    Merged(boolean ofEdges) {
      this.ofEdges = ofEdges;
    }

    /** Adds those of a later element. */
    void add(Map<String, Object> later) {
      execution.checkpoint();
      later.forEach((name, value) -> {
        Object kept = values.putIfAbsent(name, value);
        if (kept == null) {
          return;
        }
        switch (rules.computeIfAbsent(name, _ -> ruleFor(name, ofEdges))) {
          case DISCARD -> {}
          case OVERWRITE -> values.put(name, value);
          case COMBINE ->
              gather(
                  value, combined.computeIfAbsent(name, _ -> gather(kept, new LinkedHashSet<>())));
        }
      });
    }

    Map<String, Object> properties() {
      combined.forEach((name, distinct) -> values.put(name, stored(distinct)));
      return values;
    }
  }

  private Rule ruleFor(String property, boolean ofEdges) {
    Object given = config.get("properties");
    if (given instanceof Map<?, ?> byPattern) {
      Object exact = byPattern.get(property);
      return exact != null
          ? ruleNamed(exact)
          : byPattern.entrySet().stream()
              .sorted(Comparator.comparing(each -> ".*".equals(each.getKey())))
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
    return switch (Strings.lowerAscii(String.valueOf(name))) {
      case "discard" -> Rule.DISCARD;
      case "overwrite", "override" -> Rule.OVERWRITE;
      case "combine" -> Rule.COMBINE;
      default ->
          throw new KeystoneException(
              ErrorCode.ARGUMENT, "A rule for properties is 'discard', 'overwrite' or 'combine'");
    };
  }

  private Set<Object> gather(Object value, Set<Object> distinct) {
    int at = 0;
    for (Object element : Operators.asList(value)) {
      execution.checkpointAt(at++);
      if (distinct.add(requireNonNull(element))) {
        execution.charge(ENTRY_BYTES);
      }
    }
    return distinct;
  }

  /** A list holds one type, so as in APOC a mixture becomes text. */
  private Object stored(Set<Object> distinct) {
    if (distinct.size() == 1 && !flag("singleElementAsArray", false)) {
      return distinct.iterator().next();
    }
    boolean mixed = distinct.stream().map(ValueType::of).distinct().count() > 1;
    List<@Nullable Object> values = new ArrayList<>(distinct.size());
    for (Object value : distinct) {
      execution.checkpointAt(values.size());
      values.add(mixed ? Conversions.toText(value) : value);
    }
    return requireNonNull(PropertyValues.storable(values));
  }
}
