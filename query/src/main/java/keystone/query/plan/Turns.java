package keystone.query.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Slot;
import keystone.query.procedure.Procedures;
import org.jspecify.annotations.Nullable;

/**
 * Finds the clauses through which rows must go one at a time. Neo4j calls a procedure for each row
 * as it comes, so a later row's arguments see what the call wrote. For {@code apoc.atomic}, so do
 * the clauses before it, back to the last one that sorts, groups, cuts or waits for all its rows.
 * That goes on into the subqueries among them.
 *
 * <p>Only clauses that read what the call writes take turns. The others still share their rounds.
 */
final class Turns {
  private final Builder builder;
  private final List<Clause> clauses = new ArrayList<>();
  // For each clause that reads what a call writes, the last such call.
  private final IdentityHashMap<Clause, Clause> ends = new IdentityHashMap<>();

  private final IdentityHashMap<Clause, WayToCalls> feeding = new IdentityHashMap<>();
  private final Set<Clause> postponed = Collections.newSetFromMap(new IdentityHashMap<>());

  private final @Nullable WayToCalls outer;
  // From the clause at hand.
  private final WayToCalls way;

  /** For a subquery that {@linkplain #wayFrom feeds calls}, takes the way to them. */
  Turns(Builder builder, List<Clause> written, @Nullable WayToCalls outer) {
    this.builder = builder;
    this.outer = outer;
    this.way = outer == null ? new WayToCalls() : outer.copy();
    for (int at = written.size() - 1; at >= 0; at--) {
      List<Clause> earlier = written.subList(0, at);
      for (Clause part : split(written.get(at), earlier).reversed()) {
        add(part, earlier);
      }
    }
  }

  /** The clauses to plan in place of those that were written. */
  List<Clause> clauses() {
    return clauses.reversed();
  }

  boolean startAt(Clause clause) {
    return ends.containsKey(clause);
  }

  /** Whether it is a write that must wait for the end of the turns, if it is part of any. */
  boolean isPostponed(Clause clause) {
    return postponed.contains(clause);
  }

  /** For a subquery that returns rows, and reads what later calls write for them. Else null. */
  @Nullable WayToCalls wayFrom(Clause subquery) {
    return feeding.get(subquery);
  }

  /** Takes the clauses of the turn that starts at one, and of any turn that starts among them. */
  List<Clause> take(Clause first, Deque<Clause> rest) {
    List<Clause> turn = new ArrayList<>();
    IdentityHashMap<Clause, Clause> awaited = new IdentityHashMap<>();
    for (Clause clause = first; ; clause = rest.remove()) {
      turn.add(clause);
      if (startAt(clause)) {
        awaited.put(ends.get(clause), clause);
      }
      awaited.remove(clause);
      if (awaited.isEmpty()) {
        return turn;
      }
    }
  }

  /** Whether it gives at most one row for each that it gets. */
  static boolean addsNoRows(Clause clause) {
    return clause instanceof Clause.With
        || (clause instanceof Clause.CallProcedure call
            && (call.procedure().columns().isEmpty()
                || Procedures.changesOneProperty(call.procedure())));
  }

  /** The variables that a turn uses, whose vertices are worth fetching for many turns at once. */
  static List<Evaluator> verticesOf(List<Clause> turn, Scope scope) {
    return turn.stream()
        .flatMap(clause -> Mentions.of(clause).variables.stream())
        .distinct()
        .filter(scope::has)
        .map(scope::get)
        .filter(binding -> binding instanceof Binding.Vertex || binding instanceof Binding.Value)
        .map(Binding::value)
        .filter(Slot.class::isInstance)
        .toList();
  }

  /** Whether it calls a procedure that writes, by itself or in a subquery without batches. */
  private static boolean isWritingCall(Clause clause) {
    return switch (clause) {
      case Clause.CallProcedure call -> call.procedure().access() == Procedure.Access.WRITE;
      case Clause.CallSubquery call ->
          call.batching() == null
              && Mentions.of(call).procedures.stream()
                  .anyMatch(each -> each.access() == Procedure.Access.WRITE)
              && Mentions.of(withoutCalls(call)).procedures.stream()
                  .noneMatch(Procedure::administers);
      default -> false;
    };
  }

  /** All of a subquery but its writing calls is on the way, like any other clause. */
  private boolean addRestOf(Clause writingCall) {
    return !(writingCall instanceof Clause.CallSubquery subquery)
        || way.add(builder, withoutCalls(subquery), false, postponed::add);
  }

  private static Clause withoutCalls(Clause.CallSubquery call) {
    Query query =
        switch (call.query()) {
          case Query.Single body -> withoutCalls(body);
          case Query.Union(boolean all, var parts) ->
              new Query.Union(all, parts.stream().map(Turns::withoutCalls).toList());
        };
    return new Clause.CallSubquery(
        call.optional(), call.importing(), call.imports(), query, call.batching());
  }

  private static Query.Single withoutCalls(Query.Single body) {
    return new Query.Single(
        body.clauses().stream()
            .filter(each -> !(each instanceof Clause.CallProcedure && isWritingCall(each)))
            .map(each -> each instanceof Clause.CallSubquery inner ? withoutCalls(inner) : each)
            .toList());
  }

  /**
   * Takes a WHERE that reads what a call writes out of a clause that would not take turns for it.
   */
  private List<Clause> split(Clause clause, List<Clause> earlier) {
    if (way.isEmpty()) {
      return List.of(clause);
    }
    Predicate<Expression> isDisturbed =
        term -> way.lastToDisturb(builder, effects().add(term)) != null;
    Predicate<@Nullable Expression> isLate =
        where -> Expressions.conjuncts(where).stream().anyMatch(isDisturbed);
    Supplier<LateTerms> terms =
        () -> new LateTerms(builder, effects().addAll(earlier).bound(), isDisturbed);
    return switch (clause) {
      case Clause.Match match when isLate.test(match.where()) -> terms.get().split(match);
      case Clause.With with when isLate.test(with.where()) -> terms.get().split(with);
      case Clause.CallProcedure(var procedure, var arguments, var yields, var where)
          when isLate.test(where) ->
          List.of(
              new Clause.CallProcedure(procedure, arguments, yields, null),
              new Clause.With(LateTerms.EVERYTHING, where));
      default -> List.of(clause);
    };
  }

  private void add(Clause clause, List<Clause> earlier) {
    clauses.add(clause);
    WayToCalls after = way.copy();
    if (way.isEmpty() || !passesRowsOn(clause, earlier)) {
      way.clear();
    }
    boolean writingCall = isWritingCall(clause);
    if (way.isEmpty() && !writingCall) {
      return;
    }

    // What a procedure reads by itself, it reads in turn.
    Effects reads =
        writingCall && clause instanceof Clause.CallProcedure
            ? argumentsOf(clause)
            : readsOf(clause);
    Clause end = way.lastToDisturb(builder, reads);
    if (end != null) {
      ends.put(clause, outer != null && outer.hasCall(end) ? clauses.getFirst() : end);
      if (clause instanceof Clause.CallSubquery call && !call.query().columns().isEmpty()) {
        feeding.put(clause, after.without(postponed::contains));
      }
    } else if (writingCall && effects().addAll(List.of(clause)).disturbs(argumentsOf(clause))) {
      ends.put(clause, clause);
    }

    if (writingCall) {
      if (way.isEmpty()) {
        addRestOf(clause);
      }
      way.addCall(clause);
    }
  }

  /** Whether Neo4j would pass each row on before it takes the next. */
  private boolean passesRowsOn(Clause clause, List<Clause> earlier) {
    if (isWritingCall(clause)) {
      return Mentions.of(clause).procedures.stream().noneMatch(Procedures::movesElements)
          && way.hideWritesFrom(builder, readsOf(clause), postponed::add)
          && addRestOf(clause);
    }
    boolean streams =
        switch (clause) {
          case Clause.With(Projection items, _) -> streams(items);
          case Clause.Return(Projection items) -> streams(items);
          case Clause.CallSubquery call when call.batching() != null -> false;
          default -> Mentions.of(clause).procedures.stream().noneMatch(Procedure::administers);
        };
    return streams && way.add(builder, clause, onlyWrites(clause, earlier), postponed::add);
  }

  private static boolean streams(Projection items) {
    return !items.distinct()
        && !items.aggregates()
        && items.orderBy().isEmpty()
        && items.skip() == null
        && items.limit() == null;
  }

  /** Whether it writes, binds nothing, and passes each row on as it is. */
  private boolean onlyWrites(Clause clause, List<Clause> earlier) {
    return switch (clause) {
      case Clause.Update _, Clause.Delete _, Clause.Foreach _ -> true;
      case Clause.CallSubquery call ->
          call.query().columns().isEmpty()
              && Mentions.of(call).writes
              && Mentions.of(call).procedures.isEmpty();
      case Clause.Create(var patterns) -> namesOnly(patterns, effects().addAll(earlier).bound());
      default -> false;
    };
  }

  private static boolean namesOnly(List<PathPattern> patterns, Set<String> bound) {
    return patterns.stream()
        .allMatch(path ->
            path.variable() == null
                && path.nodes().stream()
                    .allMatch(node -> node.variable() == null || bound.contains(node.variable()))
                && path.links().stream()
                    .allMatch(link -> ((PathPattern.Relationship) link).variable() == null));
  }

  private Effects readsOf(Clause clause) {
    return effects().outsideWritingCalls().addAll(List.of(clause));
  }

  private Effects argumentsOf(Clause clause) {
    Effects reads = effects();
    if (clause instanceof Clause.CallProcedure call) {
      call.arguments().forEach(reads::add);
    }
    return reads;
  }

  private Effects effects() {
    return new Effects(builder.context, builder.scope);
  }
}
