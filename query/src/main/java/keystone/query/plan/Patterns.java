package keystone.query.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.PathPattern;
import keystone.model.KeystoneException;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import keystone.query.path.PathValues;
import org.jspecify.annotations.Nullable;

/** Rewrites of path patterns, and the paths that they name. */
final class Patterns {
  private Patterns() {}

  /** The pattern with a variable for each of its nodes and relationships. */
  static PathPattern named(PathPattern pattern, PlanContext context) {
    return rewritten(pattern, name -> name != null ? name : context.hiddenName(), map -> map);
  }

  /** The pattern with other names and properties for its nodes and relationships. */
  static PathPattern rewritten(
      PathPattern pattern,
      Function<@Nullable String, String> names,
      Function<@Nullable Expression, @Nullable Expression> properties) {
    List<PathPattern.Node> nodes = new ArrayList<>();
    for (PathPattern.Node node : pattern.nodes()) {
      nodes.add(
          new PathPattern.Node(
              names.apply(node.variable()), node.labels(), properties.apply(node.properties())));
    }
    List<PathPattern.Link> links = new ArrayList<>();
    for (PathPattern.Link link : pattern.links()) {
      links.add(
          link instanceof PathPattern.Relationship edge
              ? new PathPattern.Relationship(
                  names.apply(edge.variable()),
                  edge.types(),
                  properties.apply(edge.properties()),
                  edge.arrow(),
                  edge.repeat())
              : link);
    }
    return new PathPattern(pattern.variable(), pattern.selector(), nodes, links);
  }

  /** The variable of a node of a {@linkplain #named named} pattern. */
  static String nodeName(PathPattern pattern, int index) {
    return Objects.requireNonNull(pattern.nodes().get(index).variable());
  }

  /** The variables of the links of a named pattern that has only relationships. */
  static List<String> edgeNames(PathPattern pattern) {
    return pattern.links().stream()
        .map(link -> Objects.requireNonNull(((PathPattern.Relationship) link).variable()))
        .toList();
  }

  /** The labels of a node that is created, or the empty name that stands for having none. */
  static List<String> labelsToCreate(PathPattern.Node node) {
    List<String> names = node.labels() == null ? List.of() : node.labels().names();
    return names.isEmpty() ? List.of("") : names;
  }

  /** The entries of a pattern's property map. */
  static Map<String, Expression> entries(@Nullable Expression properties) {
    return switch (properties) {
      case null -> Map.of();
      case Expression.MapLiteral(var entries) -> entries;
      default -> throw KeystoneException.unsupported("A parameter as the properties of a pattern");
    };
  }

  /** Works out a pattern's property map here, and returns one of variables for its values. */
  static @Nullable Expression evaluated(Builder builder, @Nullable Expression properties) {
    Map<String, Expression> values = new LinkedHashMap<>();
    entries(properties)
        .forEach((key, value) -> {
          String name = builder.context.hiddenName();
          builder.scope.bind(name, builder.bindingFor(value, builder.scope, key));
          values.put(key, new Expression.Variable(name));
        });
    return values.isEmpty() ? null : new Expression.MapLiteral(values);
  }

  /** The path that starts at one variable and follows others, each an edge or a list of edges. */
  static Evaluator path(Builder builder, String start, List<String> links) {
    List<Evaluator> parts = new ArrayList<>(List.of(builder.scope.get(start).value()));
    links.forEach(link -> parts.add(builder.scope.get(link).value()));
    return Call.pure(parts, (values, _) -> PathValues.walk(values));
  }

  /** Binds the variable, if it has one, of a named pattern that has been created or merged. */
  static void bindPath(Builder builder, PathPattern pattern) {
    String name = pattern.variable();
    if (name != null) {
      int slot = builder.project(path(builder, nodeName(pattern, 0), edgeNames(pattern)), name);
      builder.scope.bind(name, new Binding.Value(new Slot(slot)));
    }
  }
}
