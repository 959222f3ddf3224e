package keystone.query.plan;

import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import keystone.cypher.ast.BinaryOperator;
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
 *
 * <p>Only clauses that read what the call writes take turns. The others still share their rounds.
 */
final class Turns {
  /** Makes a WITH that only filters. */
  static final Projection EVERYTHING = Projection.of(true, List.of());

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
    for (Clause clause : written.reversed()) {
      if (!ahead.isEmpty() && !passesRowsOn(clause)) {
        ahead.clear();
        onTheWay.clear();
      }
      if (isWritingCall(clause)) {
        addCall(clause);
      } else if (ahead.isEmpty()) {
        clauses.add(clause);
      } else if (clause instanceof Clause.Match match && !match.optional()) {
        addSplit(match);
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

  /** Whether it calls a procedure that writes, by itself or as all that a subquery writes. */
  private static boolean isWritingCall(Clause clause) {
    return switch (clause) {
      case Clause.CallProcedure call -> call.procedure().access() == Procedure.Access.WRITE;
      case Clause.CallSubquery call ->
          call.batching() == null
              && call.query() instanceof Query.Single(var body)
              && body.stream().anyMatch(Turns::isWritingCall)
              && body.stream().allMatch(each -> isWritingCall(each) || !Mentions.of(each).writes);
      default -> false;
    };
  }

  /** Whether Neo4j would pass each row on before it takes the next. */
  private boolean passesRowsOn(Clause clause) {
    if (isWritingCall(clause)) {
      return Mentions.of(clause).procedures.stream().noneMatch(Procedures::movesElements);
    }
    onTheWay.addFirst(clause);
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
    return streams && Effects.areIndependent(builder.context, builder.scope, onTheWay);
  }

  /**
   * What a procedure reads by itself, it reads in turn. So does all of a subquery that calls one.
   */
  private void addCall(Clause clause) {
    Effects reads = effects();
    if (clause instanceof Clause.CallProcedure call) {
      call.arguments().forEach(reads::add);
    }
    ahead.add(clause);
    add(clause, reads);
    if (Mentions.of(clause).procedures.stream().noneMatch(Procedures::changesOneProperty)) {
      ahead.removeLast();
    }
  }

  private void add(Clause clause, Effects reads) {
    clauses.add(clause);
    Clause end = lastToDisturb(reads);
    if (end != null) {
      ends.put(clause, end);
    }
  }

  /** One match must see the calls for those before it, so such terms are tested after the MATCH. */
  private void addSplit(Clause.Match match) {
    List<Expression> early = new ArrayList<>();
    List<Expression> late = new ArrayList<>();
    for (Expression term : Expressions.conjuncts(match.where())) {
      (lastToDisturb(effects().add(term)) == null ? early : late).add(term);
    }
    if (late.isEmpty()
        || (early.isEmpty() && late.stream().allMatch(term -> findsItsVertex(term, match)))
        || !match.patterns().stream().allMatch(path -> path.selector().keepsAll())) {
      add(match, effects().addAll(List.of(match)));
      return;
    }

    // A guard comes after the other terms of its MATCH.
    List<Expression> guards =
        Expressions.conjuncts(match.where()).stream()
            .filter(term -> Mentions.of(term).unrepeatable)
            .toList();
    early.removeAll(guards);
    late.removeAll(guards);
    late.addAll(guards);
    for (Clause part :
        List.of(
            new Clause.With(EVERYTHING, allOf(late)),
            new Clause.Match(false, match.patterns(), allOf(early)))) {
      add(part, effects().addAll(List.of(part)));
    }
  }

  /** Whether it tests only the one vertex of a MATCH, which its pattern does not find. */
  private boolean findsItsVertex(Expression term, Clause.Match match) {
    PathPattern first = match.patterns().getFirst();
    String node = first.nodes().getFirst().variable();
    return match.patterns().size() == 1
        && first.links().isEmpty()
        && first.nodes().getFirst().properties() == null
        && Mentions.of(term).variables.stream()
            .allMatch(
                name -> name.equals(node) || builder.context.isData(new Expression.Variable(name)));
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

  private static @Nullable Expression allOf(List<Expression> terms) {
    return terms.isEmpty() ? null : Expressions.join(BinaryOperator.AND, terms);
  }
}
