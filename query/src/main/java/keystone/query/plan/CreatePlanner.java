package keystone.query.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import keystone.cypher.TokenNames;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.catalog.LabelMarks;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Slot;
import keystone.query.write.CreateStep;
import keystone.query.write.NewElement;
import keystone.query.write.Properties;
import org.jspecify.annotations.Nullable;

/** Plans CREATE, and the part of a MERGE that creates. */
final class CreatePlanner {
  private final Builder builder;
  private final PlanContext context;
  private final List<NewElement> elements = new ArrayList<>();

  CreatePlanner(Builder builder) {
    this.builder = builder;
    this.context = builder.context;
  }

  /** Joins runs of CREATE clauses, so that a long script checks all its keys in one round. */
  static List<Clause> joinAdjacent(List<Clause> clauses) {
    List<Clause> joined = new ArrayList<>();
    List<PathPattern> run = null;
    for (Clause clause : clauses) {
      if (!(clause instanceof Clause.Create(var patterns) && isJoinable(patterns))) {
        run = null;
        joined.add(clause);
      } else if (run != null) {
        run.addAll(patterns);
      } else {
        run = new ArrayList<>(patterns);
        joined.add(new Clause.Create(run));
      }
    }
    return joined;
  }

  private static boolean isJoinable(List<PathPattern> patterns) {
    Mentions mentions = new Mentions();
    patterns.forEach(mentions::add);
    return !mentions.subquery
        && patterns.stream()
            .allMatch(path -> path.variable() == null && path.nameSources().isEmpty());
  }

  /** Its patterns with every element named, and their subqueries worked out. */
  List<PathPattern> prepared(Clause.Create create) {
    return create.patterns().stream()
        .map(pattern ->
            Patterns.rewritten(
                Patterns.named(pattern, context), Objects::requireNonNull, this::readFirst))
        .toList();
  }

  void plan(Clause.Create create) {
    List<PathPattern> patterns = prepared(create);
    builder.markWritten();
    patterns.forEach(pattern -> add(pattern, _ -> builder.newSlot()));
    builder.add(new CreateStep(elements));
    patterns.forEach(pattern -> Patterns.bindPath(builder, pattern));
  }

  /** The step writes a piece of its rows at a time, and no subquery may see an earlier piece. */
  private @Nullable Expression readFirst(@Nullable Expression properties) {
    return properties != null && Mentions.of(properties).subquery
        ? Patterns.evaluated(builder, properties)
        : properties;
  }

  /** Binds a named pattern's new variables to the given slots, and returns all elements so far. */
  List<NewElement> add(PathPattern pattern, ToIntFunction<String> slots) {
    int previous = vertex(pattern, 0, slots);
    for (int i = 0; i < pattern.links().size(); i++) {
      int next = vertex(pattern, i + 1, slots);
      PathPattern.Relationship edge = (PathPattern.Relationship) pattern.links().get(i);
      String name = Objects.requireNonNull(edge.variable());
      boolean left = edge.arrow() == PathPattern.Arrow.LEFT;
      NewElement element =
          new NewElement.NewEdge(
              slots.applyAsInt(name),
              context.typeToWrite(soleType(edge)),
              left ? next : previous,
              left ? previous : next,
              properties(builder, edge.properties()));
      elements.add(element);
      builder.scope.bind(name, new Binding.Value(new Slot(element.slot())));
      previous = next;
    }
    return elements;
  }

  private static String soleType(PathPattern.Relationship edge) {
    if (edge.types() instanceof LabelExpression.Name(String type)) {
      return type;
    }
    throw new KeystoneException(
        ErrorCode.ARGUMENT, "Exactly one relationship type must be specified for CREATE or MERGE");
  }

  private int vertex(PathPattern pattern, int index, ToIntFunction<String> slots) {
    String name = Patterns.nodeName(pattern, index);
    if (builder.scope.has(name)) {
      return builder.vertex(name).slot();
    }
    PathPattern.Node node = pattern.nodes().get(index);
    List<String> names = Patterns.labelsToCreate(node);
    String identifying = LabelMarks.identifying(names, context.catalog);
    int label = context.labelToWrite(identifying);
    PropertyMap marks = PropertyMap.EMPTY;
    for (String other : names) {
      if (!other.equals(identifying)) {
        // Any other key is released, but only for a vertex that is really created.
        LabelMarks.requireNoFirmKey(other, context.catalog);
        marks = marks.with(context.propertyToWrite(LabelMarks.name(identifying, other)), true);
      }
    }
    int slot = slots.applyAsInt(name);
    elements.add(
        new NewElement.NewVertex(slot, label, marks, properties(builder, node.properties())));
    builder.scope.bind(name, new Binding.Vertex(slot, label, false));
    builder.markWritten();
    return slot;
  }

  /**
   * Compiles a map that is to be stored. Valid names of a literal one get their tokens up front.
   */
  static Properties properties(Builder builder, @Nullable Expression map) {
    if (map != null
        && !(map instanceof Expression.MapLiteral(var entries)
            && entries.keySet().stream().allMatch(TokenNames::isValid))) {
      return new Properties.FromMap(builder.compile(map));
    }
    Map<Integer, Evaluator> byToken = new TreeMap<>();
    Patterns.entries(map)
        .forEach((key, value) ->
            byToken.put(builder.context.propertyToWrite(key), builder.compile(value)));
    return new Properties.Named(
        byToken.keySet().stream().mapToInt(Integer::intValue).toArray(),
        List.copyOf(byToken.values()));
  }
}
