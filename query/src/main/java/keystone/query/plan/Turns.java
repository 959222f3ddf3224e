package keystone.query.plan;

import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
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
 *
 * <p>Only clauses that read what the call writes take turns. The others still share their rounds.
 */
final class Turns {
  private final Builder builder;
  private final List<Clause> clauses = new ArrayList<>();
  // For each clause that reads what a call writes, the last such call.
  private final IdentityHashMap<Clause, Clause> ends = new IdentityHashMap<>();

  // The calls that rows would reach from the clause at hand without waiting, last first.
  private final List<Clause> ahead = new ArrayList<>();
  // The other clauses on their way there, in order.
  private final List<Clause> onTheWay = new ArrayList<>();

  Turns(Builder builder, List<Clause> written) {
    this.builder = builder;
    for (int at = written.size() - 1; at >= 0; at--) {
      Clause clause = written.get(at);
      if (ahead.isEmpty() || !passesRowsOn(clause)) {
        ahead.clear();
        onTheWay.clear();
      }
      if (isWritingCall(clause)) {
        addCall(clause);
      } else if (ahead.isEmpty()) {
        clauses.add(clause);
      } else if (clause instanceof Clause.Match match) {
        addMatch(match, written.subList(0, at));
      } else {
        add(clause, effects().addAll(List.of(clause)));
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

  /** A subquery that also writes by itself, without its writing calls. */
  private static @Nullable Clause otherWrites(Clause call) {
    Clause rest = call instanceof Clause.CallSubquery subquery ? withoutCalls(subquery) : null;
    return rest != null && Mentions.of(rest).writes ? rest : null;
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

  /** Whether Neo4j would pass each row on before it takes the next. */
  private boolean passesRowsOn(Clause clause) {
    if (isWritingCall(clause)) {
      Clause rest = otherWrites(clause);
      return Mentions.of(clause).procedures.stream().noneMatch(Procedures::movesElements)
          && !effects().addAll(onTheWay).disturbs(argumentsOf(clause))
          && (rest == null || mayJoinTheWay(rest));
    }
    boolean streams =
        switch (clause) {
          case Clause.With(Projection items, _) ->
              !items.distinct()
                  && !items.aggregates()
                  && items.orderBy().isEmpty()
                  && items.skip() == null
                  && items.limit() == null;
          case Clause.CallSubquery call when call.batching() != null -> false;
          default -> Mentions.of(clause).procedures.stream().noneMatch(Procedure::administers);
        };
    return streams && mayJoinTheWay(clause);
  }

  private boolean mayJoinTheWay(Clause clause) {
    onTheWay.addFirst(clause);
    return Effects.areIndependent(builder.context, builder.scope, onTheWay);
  }

  /**
   * What a procedure reads by itself, it reads in turn. So does all of a subquery that calls one.
   */
  private void addCall(Clause clause) {
    Clause rest = otherWrites(clause);
    if (ahead.isEmpty() && rest != null) {
      onTheWay.add(rest);
    }
    ahead.add(clause);
    add(clause, argumentsOf(clause));
    if (Mentions.of(clause).procedures.stream().noneMatch(Procedures::changesOneProperty)) {
      ahead.removeLast();
    }
  }

  private Effects argumentsOf(Clause clause) {
    Effects reads = effects();
    if (clause instanceof Clause.CallProcedure call) {
      call.arguments().forEach(reads::add);
    }
    return reads;
  }

  private void add(Clause clause, Effects reads) {
    clauses.add(clause);
    Clause end = lastToDisturb(reads);
    if (end != null) {
      ends.put(clause, end);
    }
  }

  private void addMatch(Clause.Match match, List<Clause> earlier) {
    Predicate<Expression> isDisturbed = term -> lastToDisturb(effects().add(term)) != null;
    List<Clause> parts =
        Expressions.conjuncts(match.where()).stream().anyMatch(isDisturbed)
            ? new LateTerms(builder, effects().addAll(earlier).bound(), isDisturbed).split(match)
            : List.of(match);
    for (Clause part : parts.reversed()) {
      add(part, effects().addAll(List.of(part)));
    }
  }

  private @Nullable Clause lastToDisturb(Effects reads) {
    return ahead.stream()
        .filter(call -> effects().addAll(List.of(call)).disturbs(reads))
        .findFirst()
        .orElse(null);
  }

  private Effects effects() {
    return new Effects(builder.context, builder.scope);
  }
}
