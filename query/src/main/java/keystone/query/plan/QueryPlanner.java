package keystone.query.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Query;
import keystone.model.read.ReadSpec;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.expression.Slot;
import keystone.query.procedure.AdministrativeStep;
import keystone.query.procedure.ProcedureStep;
import keystone.query.procedure.Procedures;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.CheckStep;
import keystone.query.relational.Correlation;
import keystone.query.relational.DistinctStep;
import keystone.query.relational.UnionRankStep;
import keystone.query.relational.UnionStep;
import keystone.query.write.Batching;
import keystone.query.write.DeleteStep;
import keystone.query.write.WritingApplyStep;
import org.jspecify.annotations.Nullable;

/** Plans a query's clauses, one after another, on to a builder. */
final class QueryPlanner {
  /** Planning takes quadratic time in the size of a pattern. */
  private static final int MOST_JOINED_MATCHES = 16;

  private final Builder builder;

  QueryPlanner(Builder builder) {
    this.builder = builder;
  }

  /** Returns what each of the query's columns is bound to. */
  List<Binding> plan(Query query) {
    return plan(query, null);
  }

  /** Takes the way to the calls that each of its rows must reach before the next is worked out. */
  private List<Binding> plan(Query query, @Nullable WayToCalls way) {
    return switch (query) {
      case Query.Union union -> union(union, way);
      case Query.Single single -> {
        if (!PageByIdPlanner.tryPlan(builder, single.clauses())) {
          planClauses(single.clauses(), way);
        }
        yield single.columns().stream().map(builder.scope::get).toList();
      }
    };
  }

  void plan(List<Clause> clauses) {
    planClauses(clauses, null);
  }

  private void planClauses(List<Clause> clauses, @Nullable WayToCalls way) {
    Turns turns = new Turns(builder, joins() ? CreatePlanner.joinAdjacent(clauses) : clauses, way);
    plan(turns.clauses(), new TurnPlanner(builder, turns, null, way != null));
  }

  void plan(List<Clause> clauses, TurnPlanner inTurns) {
    Deque<Clause> rest = new ArrayDeque<>(clauses);
    Turns turns = inTurns.turns();
    boolean oneRow = inTurns.isInTurn();
    while (!rest.isEmpty()) {
      noteLabelChanges(rest.element());
      Clause clause = rest.remove();
      Mentions mentions = Mentions.of(clause);
      builder.beginClause(mentions.traits);
      boolean moves = mentions.procedures.stream().anyMatch(Procedures::movesElements);
      if (moves) {
        builder.letElementsMove();
      }
      boolean startsTurn = !oneRow && turns.startAt(clause);
      switch (clause) {
        case Clause _ when startsTurn -> inTurns.planTurn(clause, rest);
        case Clause _ when inTurns.postpones(clause) -> inTurns.postpone(clause);
        case Clause.CallSubquery call when turns.wayFrom(call) != null ->
            inTurns.planFeeding(subquery(call, turns.wayFrom(call)), call.optional(), rest);
        case Clause.Match match when readsLate(match) ->
            new DynamicClausePlanner(builder).plan(match);
        case Clause.Merge merge when readsLate(List.of(merge.pattern())) ->
            new DynamicClausePlanner(builder).plan(merge);
        case Clause.Create create when DynamicClausePlanner.areDynamic(create.patterns()) ->
            new DynamicClausePlanner(builder).plan(create);
        case Clause.Match match -> match(match, rest, turns);
        case Clause.Unwind(var list, String name) -> builder.unwind(builder.compile(list), name);
        case Clause.With(var items, var where) when items.equals(LateTerms.EVERYTHING) ->
            builder.filter(where);
        case Clause.With with -> with(with, rest);
        case Clause.Return last -> new ProjectionPlanner(builder, last.projection()).plan(null);
        case Clause.Create create -> new CreatePlanner(builder).plan(create);
        case Clause.Merge merge -> merge(merge);
        case Clause.Update update -> update(update, rest, turns);
        case Clause.Delete delete -> delete(delete);
        case Clause.Foreach foreach -> foreach(foreach);
        case Clause.CallSubquery call when call.batching() != null -> {
          new BatchesPlanner(builder).plan(call, call.batching(), List.copyOf(rest));
          return;
        }
        case Clause.CallProcedure call
            when call.procedure().access() == Procedure.Access.BATCHES -> {
          new BatchesPlanner(builder).plan(call, List.copyOf(rest));
          return;
        }
        case Clause.CallSubquery call -> call(call);
        case Clause.CallProcedure call -> call(call);
      }
      if (moves) {
        builder.letElementsMove();
      }
      oneRow &= Turns.addsNoRows(clause);
      if (clause instanceof Clause.Unwind
          || clause instanceof Clause.CallSubquery
          || clause instanceof Clause.CallProcedure) {
        builder.markOrdered();
      }
    }
    inTurns.end();
  }

  /** Within these clauses, a later row may meet a label that an earlier one has changed. */
  void noteLabelChanges(Clause clause) {
    if (!Mentions.of(clause).writes) {
      return;
    }
    Effects effects = new Effects(builder.context, builder.scope).addAll(List.of(clause));
    builder.context.hasDynamicWrites |= effects.writesDynamicNames();
    if (!(clause instanceof Clause.Update)) {
      effects
          .labelChanges()
          .forEach(change -> builder.context.labels.noteChange(change, ReadSpec.ANY_LABEL));
    }
  }

  /** Whether what these patterns can match is known only once the statement has come to them. */
  private boolean readsLate(List<PathPattern> patterns) {
    return DynamicClausePlanner.areDynamic(patterns)
        || (builder.context.hasDynamicWrites && !patterns.stream().allMatch(this::isKeyedVertex));
  }

  /** A WHERE may test labels too. */
  private boolean readsLate(Clause.Match match) {
    return readsLate(match.patterns())
        || (builder.context.hasDynamicWrites && match.where() != null);
  }

  private boolean isKeyedVertex(PathPattern pattern) {
    LabelExpression labels = pattern.nodes().getFirst().labels();
    return pattern.links().isEmpty() && labels != null && builder.context.isKeyedLabel(labels);
  }

  /**
   * In a subquery, neighbouring clauses that meet become one step. It finishes each outer row
   * before the next, so the subquery can still take many rows at once.
   */
  private void update(Clause.Update first, Deque<Clause> rest, Turns turns) {
    List<Clause.Update> run = new ArrayList<>(List.of(first));
    while (builder.isNested()
        && rest.peek() instanceof Clause.Update next
        && !turns.isPostponed(next)) {
      noteLabelChanges(rest.element());
      run.add((Clause.Update) rest.remove());
    }
    boolean joined = Effects.meet(builder.context, builder.scope, run);
    for (List<Clause.Update> step : joined ? List.of(run) : run.stream().map(List::of).toList()) {
      builder.markWritten();
      builder.add(AssignmentPlanner.plan(builder, step));
    }
  }

  private boolean joins() {
    return builder.context.uses(Optimisation.JOINED_CLAUSES);
  }

  private void with(Clause.With with, Deque<Clause> rest) {
    EarlySort both =
        switch (rest.peek()) {
          case Clause.With next -> EarlySort.of(with, next.projection(), builder.scope);
          case Clause.Return last -> EarlySort.of(with, last.projection(), builder.scope);
          case null, default -> null;
        };
    if (both != null) {
      ProjectionPlanner.plan(
          builder, both, rest.remove() instanceof Clause.With next ? next.where() : null);
    } else {
      new ProjectionPlanner(builder, with.projection()).plan(with.where());
    }
  }

  private void match(Clause.Match match, Deque<Clause> rest, Turns turns) {
    if (!match.optional()) {
      if (ShortestFirstPlanner.tryPlan(builder, match, rest.peek())) {
        return;
      }
      List<Clause.Match> joined = new ArrayList<>(List.of(match));
      while (joins()
          && rest.peek() instanceof Clause.Match next
          && !readsLate(next)
          && !turns.startAt(next)
          && joined.size() < MOST_JOINED_MATCHES) {
        // After a write, a guard may also have to test the rows that enter its MATCH.
        List<Clause> parts =
            builder.pipeline.duties().hasWritten() ? List.of(next) : LateTerms.guardsLast(next);
        if (!(parts.getFirst() instanceof Clause.Match plain
            && MatchPattern.canJoin(joined, plain))) {
          break;
        }
        joined.add(plain);
        rest.remove();
        parts.stream().skip(1).forEach(rest::addFirst);
      }
      match(builder, joined);
      return;
    }
    Builder inner = builder.nested(builder.scope.copy());
    match(inner, List.of(match));
    builder.add(ApplyStep.ofOptionalMatch(inner.pipeline));
    builder.adopt(inner, true);
  }

  static void match(Builder target, List<Clause.Match> joined) {
    EntryGuards.plan(target, joined.getFirst());
    if (SelectorPlanner.suits(joined.getFirst())) {
      SelectorPlanner.plan(target, joined.getFirst());
    } else if (!EdgeIdChoice.tryPlan(target, joined)) {
      new MatchPlanner(target, joined, RowOrder.of(joined.getFirst())).plan();
    }
  }

  private List<Binding> union(Query.Union union, @Nullable WayToCalls way) {
    List<String> names = union.columns();
    int[] slots = names.stream().mapToInt(_ -> builder.newSlot()).toArray();
    int partSlot = builder.newSlot();
    int rankSlot = builder.newSlot();
    List<Pipeline> parts = new ArrayList<>();
    for (Query.Single part : union.parts()) {
      Builder inner = builder.nested(builder.scope.copy());
      List<Binding> columns = new QueryPlanner(inner).plan(part, way);
      for (int i = 0; i < slots.length; i++) {
        inner.projectInto(slots[i], columns.get(i).value(), names.get(i));
      }
      inner.pipeline.add(
          new UnionRankStep(partSlot, parts.size(), rankSlot, inner.ranks.getFirst()));
      parts.add(inner.pipeline);
    }
    int[] filled =
        IntStream.concat(Arrays.stream(slots), IntStream.of(partSlot, rankSlot)).toArray();
    boolean holds = way == null && builder.isNested() && Mentions.of(union).writes;
    builder.add(new UnionStep(parts, filled, holds));
    builder.ranks = List.of(new Slot(partSlot), new Slot(rankSlot));
    List<Evaluator> outputs = Arrays.stream(slots).<Evaluator>mapToObj(Slot::new).toList();
    if (!union.all()) {
      builder.add(new DistinctStep(outputs, Text.name(String.join(", ", names))));
    }
    return outputs.stream().<Binding>map(Binding.Value::new).toList();
  }

  void merge(Clause.Merge merge) {
    if (MergePlanner.valuesStay(builder, merge)) {
      new MergePlanner(builder, merge).plan();
      return;
    }
    builder.markWritten();
    Builder inner = builder.nested(builder.scope.copy());
    new MergePlanner(inner, merge).plan();
    builder.add(
        new WritingApplyStep(
            inner.pipeline, new Correlation(inner.pipeline, false), Batching.NEVER));
    builder.adopt(inner, false);
    builder.markWritten();
  }

  private void delete(Clause.Delete delete) {
    // Worked out for all rows first, since the step deletes a piece of them at a time.
    List<Evaluator> targets =
        delete.targets().stream()
            .map(target -> builder.bindingFor(target, builder.scope, Text.of(target)).value())
            .toList();
    builder.add(
        new DeleteStep(
            targets, delete.detach(), delete.detach() && builder.context.deleteIsOnlyWrite));
    builder.markWritten();
  }

  private void foreach(Clause.Foreach foreach) {
    builder.markWritten();
    Builder elements = builder.nested(builder.scope.copy());
    elements.unwind(elements.compile(foreach.list()), foreach.variable());
    Builder body = elements.nested(elements.scope.copy());
    Batching batching = Effects.batching(builder.context, body.scope, foreach.body());
    boolean listsStay =
        builder.context.uses(Optimisation.BATCHED_WRITES)
            && !new Effects(builder.context, body.scope)
                .addAll(foreach.body())
                .disturbs(new Effects(builder.context, builder.scope).add(foreach.list()));
    body.markWritten();
    new QueryPlanner(body).plan(foreach.body());
    elements.add(new WritingApplyStep(body.pipeline, null, batching));
    builder.add(
        new WritingApplyStep(
            elements.pipeline, null, listsStay ? Batching.ALWAYS : Batching.NEVER));
    builder.markWritten();
  }

  /** Plans it to run in the transaction that it is in, whatever its batching. */
  void call(Clause.CallSubquery call) {
    Mentions mentions = Mentions.of(call.query());
    boolean returns = !call.query().columns().isEmpty();
    Batching batching =
        mentions.writes
                && mentions.procedures.isEmpty()
                && call.query() instanceof Query.Single(var body)
            ? Effects.batching(builder.context, scopeOf(call), body)
            : Batching.NEVER;
    if (mentions.writes) {
      builder.markWritten();
    }
    Pipeline inner = subquery(call, null);
    if (mentions.writes) {
      Correlation results = returns ? new Correlation(inner, call.optional()) : null;
      builder.add(new WritingApplyStep(inner, results, batching));
      builder.markWritten();
    } else {
      builder.add(returns ? new ApplyStep(inner, call.optional()) : new CheckStep(inner));
    }
  }

  private Scope scopeOf(Clause.CallSubquery call) {
    Map<String, Binding> imports = new HashMap<>();
    call.imports().forEach(name -> imports.put(name, builder.scope.get(name)));
    return call.importing() == Clause.Importing.LEADING_WITH
        ? new Scope(Map.of(), imports)
        : new Scope(imports, Map.of());
  }

  /** Plans its query, and binds its columns. */
  private Pipeline subquery(Clause.CallSubquery call, @Nullable WayToCalls way) {
    if (way != null) {
      builder.markWritten();
    }
    Builder inner = builder.nested(scopeOf(call));
    List<Binding> columns = new QueryPlanner(inner).plan(call.query(), way);
    for (int i = 0; i < columns.size(); i++) {
      String name = call.query().columns().get(i);
      // Always a slot of the subquery's own, which is what makes it null if there is no row.
      int slot = inner.project(columns.get(i).value(), name);
      builder.scope.bind(
          name,
          columns.get(i) instanceof Binding.Vertex vertex
              ? new Binding.Vertex(slot, vertex.label(), vertex.mayBeNull() || call.optional())
              : new Binding.Value(new Slot(slot)));
    }
    return inner.pipeline;
  }

  void call(Clause.CallProcedure call) {
    builder.context.noteProcedure();
    boolean writesHere =
        call.procedure().administers() && call.procedure().access() != Procedure.Access.BATCHES;
    if (writesHere) {
      builder.markWritten();
    }
    List<Evaluator> arguments = call.arguments().stream().map(builder::compile).toList();
    List<String> columns = call.procedure().columns();
    int[] slots = columns.stream().mapToInt(_ -> builder.newSlot()).toArray();
    ProcedureStep step = new ProcedureStep(call.procedure(), arguments, slots);
    if (writesHere) {
      builder.add(new AdministrativeStep(step));
      builder.markWritten();
    } else {
      builder.add(step);
    }
    for (Clause.Yield yielded : call.yields()) {
      int slot = slots[columns.indexOf(yielded.column())];
      builder.scope.bind(yielded.variable(), new Binding.Value(new Slot(slot)));
    }
    builder.filter(call.where());
  }
}
