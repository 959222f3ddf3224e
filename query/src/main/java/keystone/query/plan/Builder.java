package keystone.query.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.function.Traits;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.execution.Step;
import keystone.query.execution.StreamingStep;
import keystone.query.expression.Constant;
import keystone.query.expression.Slot;
import keystone.query.path.OrderedPathsStep;
import keystone.query.path.PatternSearchStep;
import keystone.query.path.RepeatStep;
import keystone.query.read.ExpandStep;
import keystone.query.read.FetchStep;
import keystone.query.read.ScanStep;
import keystone.query.read.VertexRead;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.FilterStep;
import keystone.query.relational.ProjectStep;
import keystone.query.relational.RankStep;
import keystone.query.relational.SortStep;
import keystone.query.relational.UnwindStep;
import keystone.query.write.WritingStep;
import org.jspecify.annotations.Nullable;

/** A pipeline under construction, with the variables that are in scope at its end. */
final class Builder {
  static final List<Evaluator> NO_TIES = List.of(new Constant.Fixed(null));
  static final List<Evaluator> ALL_TIED = List.of(new Constant.Fixed(0L));

  private static final int UNORDERED = -1;
  private static final int UNRANKED = -2;

  final PlanContext context;
  final Pipeline pipeline;
  Scope scope;

  /** The {@link Plan#ranks} of the rows at its end. Only a union has more than one. */
  List<Evaluator> ranks = ALL_TIED;

  private final @Nullable Builder outer;
  // By slot, the read that delivers the properties of the vertices there.
  private final Map<Integer, VertexRead> reads = new HashMap<>();
  // By slot, the names of vertices that were made from a key, and have not yet been seen to exist.
  private final Map<Integer, String> presumed = new HashMap<>();
  private final List<Pipeline> unplacedSubqueries = new ArrayList<>();

  // The slot that numbers the rows as they were when a clause last gave them an order.
  private int rankSlot = UNORDERED;
  private boolean inExpression;
  private boolean trial;
  private @Nullable SortStep pageSort;
  // Those of the clause that is being planned. Every step that is added for it gets them.
  private Traits traits;

  Builder(PlanContext context, @Nullable Builder outer, Scope scope) {
    this.context = context;
    this.outer = outer;
    this.pipeline = new Pipeline(outer == null ? null : outer.pipeline, context::uses);
    this.scope = scope;
    this.traits = outer == null ? Traits.TOTAL : outer.traits;
    this.inExpression = outer != null && outer.inExpression;
  }

  /** Starts a pipeline that a step of this one will run. */
  Builder nested(Scope inner) {
    return new Builder(context, this, inner);
  }

  /** Like {@link #nested}, for one that an expression of the next step will run. */
  Builder subquery(Scope inner) {
    Builder nested = nested(inner);
    nested.inExpression = true;
    unplacedSubqueries.add(nested.pipeline);
    return nested;
  }

  /** Like {@link #nested}, for one that may be given up. */
  Builder trial() {
    Builder nested = nested(scope.copy());
    nested.trial = true;
    return nested;
  }

  boolean isTrial() {
    return trial || (outer != null && outer.isTrial());
  }

  /** Rises with each subquery that is compiled for the next step. */
  int subqueryCount() {
    return unplacedSubqueries.size();
  }

  boolean isNested() {
    return outer != null;
  }

  /** Whether the statement can start again until a step here has given its first row. */
  boolean mayRestart() {
    return outer == null && context.onlyReads && context.uses(Optimisation.MERGED_ROWS);
  }

  int newSlot() {
    return pipeline.newSlot();
  }

  /** Compiles an expression for the next step. It may add a fetch before that step. */
  Evaluator compile(Expression expression) {
    confirmFor(expression);
    if (context.writes && Failures.mayFail(expression, scope)) {
      note(Traits.MAY_FAIL);
    }
    return new ExpressionCompiler(this, scope).compile(expression);
  }

  /** Compiles an expression without variables, to be worked out once for the whole statement. */
  Constant constant(Expression expression) {
    Evaluator value = compile(expression);
    return value instanceof Constant constant
        ? constant
        : new Constant.Computed(context.newConstant(), value, pipeline.slotCount());
  }

  void add(Step step) {
    if (step instanceof StreamingStep reading && mixesRows(step)) {
      if (rankSlot == UNRANKED) {
        rankSlot = newSlot();
        pipeline.add(new RankStep(rankSlot));
        ranks = ranks.equals(NO_TIES) ? List.of(new Slot(rankSlot)) : ranks;
      }
      pipeline.addMixing(reading, rankSlot);
    } else {
      pipeline.add(step);
    }
    placeSubqueries(step);
    pipeline.duties().note(step, traits);
    if (step instanceof WritingStep) {
      pipeline.duties().noteWrite();
    }
  }

  void beginClause(Traits ofItsCalls) {
    traits = Traits.TOTAL;
    note(ofItsCalls);
  }

  /** What a clause does, so do the clauses that it is part of. */
  private void note(Traits more) {
    traits = traits.and(more);
    if (outer != null && !trial) {
      outer.note(more);
    }
  }

  Traits traits() {
    return traits;
  }

  /** Whether it may give some results of a later row before all those of an earlier one. */
  private static boolean mixesRows(Step step) {
    return step instanceof ExpandStep
        || step instanceof ScanStep
        || step instanceof RepeatStep
        || step instanceof OrderedPathsStep
        || step instanceof PatternSearchStep
        || step instanceof ApplyStep;
  }

  /** Notes that the order of the rows here means something, as that of a MATCH's does not. */
  void markOrdered() {
    rankSlot = UNRANKED;
    ranks = NO_TIES;
  }

  void sortForPages(SortStep step) {
    add(step);
    pageSort = step;
  }

  /**
   * Takes back a sort for pages whose order no step has used yet. An ORDER BY breaks its ties by
   * the keys instead, and so still holds only its first rows.
   */
  List<SortStep.Key> takePageKeys() {
    for (Step step : pipeline.steps().reversed()) {
      if (step instanceof SortStep sort && sort.equals(pageSort)) {
        // Routes count steps, so its place stays taken.
        pipeline.steps().set(pipeline.steps().indexOf(sort), new ProjectStep());
        return sort.keys();
      }
      if (!(step instanceof ProjectStep
          || step instanceof FetchStep
          || step instanceof FilterStep)) {
        break;
      }
    }
    return List.of();
  }

  void filter(@Nullable Expression predicate) {
    for (Expression term : Expressions.conjuncts(predicate)) {
      add(new FilterStep(compile(term), Text.of(term)));
    }
  }

  /** Puts a value in a new slot, which it returns. */
  int project(Evaluator value, String name) {
    int slot = newSlot();
    projectInto(slot, value, name);
    return slot;
  }

  void projectInto(int slot, Evaluator value, String name) {
    ProjectStep step;
    // One step may run its subqueries side by side.
    if (pipeline.lastStep() instanceof ProjectStep last
        && !pipeline.duties().traits().and(traits).has(Traits.ACTS)) {
      step = last;
      placeSubqueries(step);
      pipeline.duties().note(step, traits);
    } else {
      step = new ProjectStep();
      add(step);
    }
    step.add(slot, value, Text.name(name));
  }

  /** A slot that holds the value: its own if it has one. */
  int slotOf(Evaluator value, String name) {
    return value instanceof Slot(int slot) ? slot : project(value, name);
  }

  /** What a new variable with this value is bound to. Evaluates it here, unless it is trivial. */
  Binding bindingFor(Expression expression, Scope source, String name) {
    if (expression instanceof Expression.Variable(String variable)) {
      return source.get(variable);
    }
    Evaluator value = new ExpressionCompiler(this, source).compile(expression);
    boolean mayUndoWrites =
        context.writes
            && !inExpression
            && (Failures.mayFail(expression, source) || Failures.takesProperty(expression));
    if (!(value instanceof Slot) && (mayUndoWrites || Mentions.of(expression).traits.mustRun())) {
      // Its failure matters, so it is worked out even if nothing reads it.
      note(Traits.MAY_FAIL);
      int slot = project(value, name);
      ((ProjectStep) Objects.requireNonNull(pipeline.lastStep())).keep(slot);
      return new Binding.Value(value instanceof Constant ? value : new Slot(slot));
    }
    return new Binding.Value(value instanceof Constant ? value : new Slot(slotOf(value, name)));
  }

  /** A variable that a pattern uses as a vertex. From here on it is known to be one, or null. */
  Binding.Vertex vertex(String name) {
    Binding binding = scope.get(name);
    if (binding instanceof Binding.Vertex vertex) {
      return vertex;
    }
    Binding.Vertex vertex =
        new Binding.Vertex(slotOf(binding.value(), name), ReadSpec.ANY_LABEL, true);
    scope.bind(name, vertex);
    return vertex;
  }

  /**
   * Forgets which labels identify the vertices in scope, and gives each edge and path a slot of its
   * own, so that all of them can follow a merge.
   */
  void letElementsMove() {
    scope
        .variables()
        .replaceAll((name, binding) ->
            switch (binding) {
              case Binding.Vertex(int slot, _, boolean mayBeNull) ->
                  new Binding.Vertex(slot, ReadSpec.ANY_LABEL, mayBeNull);
              case Binding.Value(Constant _) -> binding;
              default -> new Binding.Value(new Slot(slotOf(binding.value(), name)));
            });
  }

  /** Binds a variable to a new slot, with a row for each element of a list. */
  int unwind(Evaluator list, String name) {
    int slot = newSlot();
    add(new UnwindStep(list, slot, Text.name(name)));
    scope.bind(name, new Binding.Value(new Slot(slot)));
    return slot;
  }

  /** Notes a vertex that may not exist. A hop from it will tell, or else {@link #confirm}. */
  void presume(String name) {
    presumed.put(vertex(name).slot(), name);
  }

  /** Notes that every row's vertex now has an edge. */
  void proven(String name) {
    presumed.remove(vertex(name).slot());
  }

  /** Drops the rows in which this variable is a presumed vertex that does not exist. */
  void confirm(String name) {
    if (scope.find(name) instanceof Binding.Vertex vertex) {
      confirm(vertex.slot());
    }
  }

  private void confirm(int slot) {
    String name = presumed.remove(slot);
    if (name != null) {
      VertexRead read = readOf(name, slot);
      read.mustExist();
      context.lookups.put(slot, read);
    } else if (outer != null) {
      outer.confirm(slot);
    }
  }

  /** Keeps an expression from failing on a vertex that is not there. */
  private void confirmFor(Expression expression) {
    if (!isHarmless(expression) || !context.uses(Optimisation.TRACED_PROPERTIES)) {
      Mentions.of(expression).variables.forEach(this::confirm);
    }
  }

  /** Whether it only compares variables and their properties, which no vertex can make fail. */
  private static boolean isHarmless(Expression expression) {
    return switch (expression) {
      case Expression.Literal _, Expression.Parameter _, Expression.Variable _ -> true;
      case Expression.Property(var subject, _) -> subject instanceof Expression.Variable;

      case Expression.Binary(var operator, var left, var right) ->
          switch (operator) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                isHarmless(left) && isHarmless(right);
            default -> false;
          };
      default -> false;
    };
  }

  /** The read that delivers properties of the vertices in a slot, if there is one yet. */
  @Nullable VertexRead findRead(int slot) {
    VertexRead read = reads.get(slot);
    return read != null || outer == null ? read : outer.findRead(slot);
  }

  /** The read that delivers properties of the vertices in a slot: a new fetch if there is none. */
  VertexRead readOf(String name, int slot) {
    VertexRead read = findRead(slot);
    return read != null ? read : fetch(name, slot);
  }

  /** Places, in one round, the fetches of expressions that will be compiled for separate steps. */
  void prefetch(List<Expression> expressions, Scope source) {
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Property(Expression.Variable(var name), var key)
          && source.find(name) instanceof Binding.Vertex vertex
          && context.isFresh(vertex.slot())
          && !context.isKey(vertex.label(), key)) {
        readOf(name, vertex.slot());
      }
      prefetch(Expressions.children(expression), source);
    }
  }

  /** Adds a fetch of the vertices in a slot. It shares a round with any fetch just before it. */
  VertexRead fetch(String name, int slot) {
    FetchStep step;
    if (pipeline.lastStep() instanceof FetchStep last) {
      step = last;
    } else {
      step = new FetchStep();
      pipeline.add(step);
    }
    VertexRead read = reads.get(slot);
    if (read == null || !step.has(read)) {
      read = newRead(name, slot);
      step.add(read);
    }
    return read;
  }

  /** Has the properties that no step has needed so far fetched here, after a sort and its limit. */
  void postponeReads(Constant limit) {
    FetchStep step = new FetchStep();
    reads.replaceAll((slot, read) -> {
      if (!read.canPostpone() || !context.isFresh(slot)) {
        return read;
      }
      VertexRead rest = read.postpone(limit);
      step.add(rest);
      return rest;
    });
    if (!step.isIdle()) {
      pipeline.add(step);
    }
  }

  /** A read of the vertices in a slot, for a step that the caller adds. */
  VertexRead newRead(String name, int slot) {
    VertexRead read = new VertexRead(Text.name(name), slot, pipeline);
    reads.put(slot, read);
    return read;
  }

  /**
   * Takes over the variables that a nested pipeline binds and this one passes on, and their reads.
   */
  void adopt(Builder inner, boolean optional) {
    inner
        .scope
        .variables()
        .forEach((name, binding) -> {
          if (!scope.has(name)) {
            scope.bind(name, optional ? binding.orNull() : binding);
          }
        });
    inner.reads.forEach((slot, read) -> {
      if (inner.pipeline.ownSlots().get(slot)) {
        reads.put(slot, read);
      }
    });
  }

  /** For a step that passes on none of this pipeline's earlier slots. */
  void forgetReads() {
    reads.clear();
    rankSlot = rankSlot == UNORDERED ? UNORDERED : UNRANKED;
  }

  void markWritten() {
    context.markWritten(pipeline);
  }

  /** For EXPLAIN: says that the subqueries compiled since the last step belong to this one. */
  void placeSubqueries(Step step) {
    if (!unplacedSubqueries.isEmpty()) {
      context.subqueries.computeIfAbsent(step, _ -> new ArrayList<>()).addAll(unplacedSubqueries);
      unplacedSubqueries.clear();
    }
  }
}
