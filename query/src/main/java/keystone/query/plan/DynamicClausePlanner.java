package keystone.query.plan;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.Slot;
import keystone.query.plan.DynamicClauseStep.Grouping;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.Correlation;
import keystone.query.write.Batching;
import keystone.query.write.WritingApplyStep;
import org.jspecify.annotations.Nullable;

/** Plans a clause as a {@link DynamicClauseStep}. See journal/dynamic-labels.md. */
final class DynamicClausePlanner {
  private final Builder builder;
  private final PlanContext context;

  /** Gives the clause's patterns a row's names, and returns what plans it then. */
  private interface Body {
    Consumer<Builder> with(UnaryOperator<PathPattern> named);
  }

  DynamicClausePlanner(Builder builder) {
    this.builder = builder;
    this.context = builder.context;
  }

  static boolean areDynamic(List<PathPattern> patterns) {
    return patterns.stream().anyMatch(pattern -> !pattern.nameSources().isEmpty());
  }

  void plan(Clause.Match written) {
    Clause.Match match = withOwnNamesInWhere(written);
    Builder inner =
        step(
            match.patterns(),
            new Mentions().add(match.where()),
            Grouping.ALL,
            named -> {
              Clause.Match known =
                  new Clause.Match(
                      false, match.patterns().stream().map(named).toList(), match.where());
              return variant -> QueryPlanner.match(variant, List.of(known));
            });
    builder.add(new ApplyStep(inner.pipeline, match.optional()));
    builder.adopt(inner, match.optional());
  }

  void plan(Clause.Create create) {
    List<PathPattern> patterns =
        new CreatePlanner(builder).prepared(create).stream().map(this::withNamesRead).toList();
    write(
        patterns,
        new Mentions(),
        Grouping.ALL,
        true,
        named -> {
          Clause.Create known = new Clause.Create(patterns.stream().map(named).toList());
          return variant -> new CreatePlanner(variant).plan(known);
        });
  }

  void plan(Clause.Merge merge) {
    List<Assignment> actions =
        Stream.concat(merge.onCreate().stream(), merge.onMatch().stream()).toList();
    Mentions mentions = new Mentions();
    actions.forEach(mentions::add);
    Effects effects = new Effects(context, builder.scope).addAll(List.of(merge));
    // Once a row has set a label that the plan did not know of, the next needs a new plan.
    boolean planStays =
        !effects.writesDynamicLabels()
            || merge.pattern().nodes().stream()
                .allMatch(node -> node.labels() == null || context.isKeyedLabel(node.labels()));
    write(
        List.of(merge.pattern()),
        mentions,
        touchesOnlyItsElement(merge.pattern(), actions, mentions)
            ? Grouping.ALL_IF_DISJOINT
            : Grouping.NEIGHBOURS,
        planStays && MergePlanner.valuesStay(builder, merge),
        named -> {
          Clause.Merge known =
              new Clause.Merge(named.apply(merge.pattern()), merge.onCreate(), merge.onMatch());
          return variant -> {
            QueryPlanner planner = new QueryPlanner(variant);
            planner.noteLabelChanges(known);
            planner.merge(known);
          };
        });
  }

  /** Whether a MERGE binds one vertex or edge, and its actions could not tell of any other's. */
  private boolean touchesOnlyItsElement(
      PathPattern written, List<Assignment> actions, Mentions mentions) {
    Mentions own = new Mentions();
    own.add(
        Patterns.rewritten(Patterns.named(written, context), Objects::requireNonNull, _ -> null)
            .mapDynamic(dynamic -> dynamic.with(List.of())));
    List<String> elements =
        own.variables.stream().filter(name -> !builder.scope.has(name)).toList();
    return elements.size() == 1
        && !mentions.subquery
        && mentions.variables.stream()
            .allMatch(name ->
                own.variables.contains(name) || context.isData(new Expression.Variable(name)))
        && actions.stream()
            .allMatch(action ->
                action.target().equals(new Expression.Variable(elements.getFirst()))
                    && !(action instanceof Assignment.SetLabels
                        || action instanceof Assignment.SetDynamicLabels));
  }

  /** Works out the names for all rows before anything is created. */
  private PathPattern withNamesRead(PathPattern pattern) {
    return pattern.mapDynamic(dynamic -> {
      String name = context.hiddenName();
      builder.scope.bind(
          name, builder.bindingFor(dynamic.source(), builder.scope, Text.of(dynamic.source())));
      return new LabelExpression.Dynamic(new Expression.Variable(name), dynamic.any());
    });
  }

  /** A name that comes from what the MATCH itself binds can only be tested afterwards. */
  private Clause.Match withOwnNamesInWhere(Clause.Match match) {
    List<Expression> terms = new ArrayList<>(Expressions.conjuncts(match.where()));
    Mentions own = new Mentions();
    match
        .patterns()
        .forEach(pattern -> own.add(pattern.mapDynamic(dynamic -> dynamic.with(List.of()))));
    own.variables.removeIf(builder.scope::has);
    List<PathPattern> patterns = new ArrayList<>();
    for (PathPattern pattern : match.patterns()) {
      patterns.add(
          pattern.selector().keepsAll() ? testedLater(pattern, own.variables, terms) : pattern);
    }
    return new Clause.Match(match.optional(), patterns, allOf(terms));
  }

  private PathPattern testedLater(PathPattern pattern, Set<String> own, List<Expression> terms) {
    List<PathPattern.Node> nodes = new ArrayList<>(pattern.nodes());
    nodes.replaceAll(node ->
        node.labels() != null && uses(node.labels(), own)
            ? new PathPattern.Node(
                testLater(node.variable(), node.labels(), terms), null, node.properties())
            : node);
    List<PathPattern.Link> links = new ArrayList<>(pattern.links());
    links.replaceAll(link -> {
      if (link instanceof PathPattern.Group(var body, var where, var repeat)) {
        List<Expression> inner = new ArrayList<>(Expressions.conjuncts(where));
        return new PathPattern.Group(testedLater(body, own, inner), allOf(inner), repeat);
      }
      return link
                  instanceof
                  PathPattern.Relationship(
                      var name,
                      var types,
                      var properties,
                      var arrow,
                      var repeat)
              && repeat == null
              && types != null
              && uses(types, own)
          ? new PathPattern.Relationship(
              testLater(name, types, terms), null, properties, arrow, null)
          : link;
    });
    return new PathPattern(pattern.variable(), pattern.selector(), nodes, links);
  }

  private static boolean uses(LabelExpression test, Set<String> variables) {
    return test.sources().stream()
        .anyMatch(source -> !Collections.disjoint(Mentions.of(source).variables, variables));
  }

  /** Returns the name of the element that is tested. */
  private String testLater(
      @Nullable String variable, LabelExpression test, List<Expression> terms) {
    String name = variable != null ? variable : context.hiddenName();
    terms.add(test.on(new Expression.Variable(name)));
    return name;
  }

  private static @Nullable Expression allOf(List<Expression> terms) {
    return terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms);
  }

  private void write(
      List<PathPattern> patterns,
      Mentions mentions,
      Grouping grouping,
      boolean batched,
      Body body) {
    builder.markWritten();
    Builder inner = step(patterns, mentions, grouping, body);
    ((StreamingStep) requireNonNull(inner.pipeline.lastStep())).failOnAnyRow();
    builder.add(
        new WritingApplyStep(
            inner.pipeline,
            new Correlation(inner.pipeline, false),
            Batching.of(batched && context.uses(Optimisation.BATCHED_WRITES), false)));
    builder.adopt(inner, false);
    builder.markWritten();
  }

  /** Returns a nested pipeline that ends in the step, with the clause's variables in its scope. */
  private Builder step(
      List<PathPattern> patterns, Mentions mentions, Grouping grouping, Body body) {
    patterns.forEach(mentions::add);
    Map<String, Binding> inputs = new LinkedHashMap<>();
    for (String name : mentions.variables) {
      if (builder.scope.has(name)) {
        builder.confirm(name);
        inputs.put(name, builder.scope.get(name));
      }
    }
    Builder inner = builder.nested(builder.scope.copy());
    List<Expression> sources =
        patterns.stream().flatMap(pattern -> pattern.nameSources().stream()).toList();
    List<Evaluator> names = sources.stream().map(inner::compile).toList();
    Variants variants = new Variants(context, inputs, body);
    Map<String, Binding> bound = new LinkedHashMap<>();
    Plan shown = variants.withPlaceholders(context.catalog, sources, bound);
    shown.subqueries().forEach(context.subqueries::put);
    IntArrayList outputs = new IntArrayList();
    bound.forEach((name, binding) -> {
      int slot = inner.newSlot();
      outputs.add(slot);
      inner.scope.bind(
          name,
          binding instanceof Binding.Vertex
              ? new Binding.Vertex(slot, ReadSpec.ANY_LABEL, false)
              : new Binding.Value(new Slot(slot)));
    });
    List<Evaluator> values = inputs.values().stream().map(Binding::value).toList();
    inner.add(
        new DynamicClauseStep(
            context, names, values, outputs.toIntArray(), variants, grouping, shown));
    return inner;
  }

  /** The clause as a statement of its own, whose first slots hold the variables that it uses. */
  private static final class Variants implements DynamicClauseStep.Variants {
    private final Map<String, Binding> inputs;
    private final Body body;
    private final Editions editions;
    private final Function<Catalog, PlanContext> contexts;
    private final List<String> outputs = new ArrayList<>();

    Variants(PlanContext outer, Map<String, Binding> inputs, Body body) {
      this.inputs = inputs;
      this.body = body;
      this.editions = outer.editions();
      this.contexts = outer.forStages();
    }

    /** Plans it once with the statement, to find its mistakes and the variables that it binds. */
    Plan withPlaceholders(Catalog catalog, List<Expression> sources, Map<String, Binding> bound) {
      List<List<String>> names =
          sources.stream().map(source -> List.of("$(" + Text.of(source) + ")")).toList();
      return Plan.of(
          contexts.apply(catalog),
          variant -> {
            Binding row = plan(variant, clause(names));
            bound.putAll(variant.scope.variables());
            bound
                .keySet()
                .removeIf(name -> inputs.containsKey(name) || name.startsWith(Text.ANONYMOUS));
            outputs.addAll(bound.keySet());
            return columns(variant, row);
          });
    }

    @Override
    public Plans of(List<List<String>> names, Demand.Paging paging) {
      Consumer<Builder> clause = clause(names);
      return new Plans(
          editions,
          contexts,
          variant -> {
            variant.context.paging = paging;
            return columns(variant, plan(variant, clause));
          });
    }

    private Consumer<Builder> clause(List<List<String>> names) {
      Iterator<List<String>> each = names.iterator();
      return body.with(pattern -> pattern.mapDynamic(dynamic -> dynamic.with(each.next())));
    }

    /** Returns the number of the row. */
    private Binding plan(Builder variant, Consumer<Builder> clause) {
      inputs.forEach((name, binding) -> PlannedStage.bindInput(variant, name, binding));
      Binding row = new Binding.Value(new Slot(variant.newSlot()));
      variant.markWritten();
      clause.accept(variant);
      return row;
    }

    private List<Binding> columns(Builder variant, Binding row) {
      return Stream.concat(
              Stream.of(row),
              outputs.stream()
                  .<Binding>map(name -> new Binding.Value(variant.scope.get(name).value())))
          .toList();
    }
  }
}
