package keystone.query.plan;

import java.util.Collections;
import java.util.List;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.UnaryOperator;
import keystone.cypher.function.Traits;

/**
 * The guards of a MATCH that need only what earlier clauses have bound. If the pattern goes on from
 * one of their vertices, and the MATCH is optional, starts a subquery or follows a write, then a
 * row with no match still has an effect. So, as in Neo4j, those guards test each row that enters.
 * Every guard is also tested on whole matches, after the other terms.
 */
final class EntryGuards {
  private EntryGuards() {}

  static void plan(Builder builder, Clause.Match match) {
    boolean rowsCount =
        builder.pipeline.steps().isEmpty() || builder.pipeline.duties().hasWritten();
    if (!rowsCount || !Mentions.of(match).traits.has(Traits.GUARDS)) {
      return;
    }

    MatchPattern pattern = new MatchPattern(builder, List.of(match), _ -> true);
    List<String> starts = pattern.nodes.stream().filter(builder.scope::has).toList();
    List<Expression> ready =
        pattern.predicates.stream()
            .filter(term -> Collections.disjoint(Mentions.of(term).variables, pattern.fresh))
            .filter(term -> !Mentions.of(term).traits.has(Traits.VARIES))
            .toList();
    if (starts.isEmpty() || ready.stream().noneMatch(EntryGuards::guards)) {
      return;
    }

    for (String start : starts) {
      builder.filter(
          new Expression.Unary(UnaryOperator.IS_NOT_NULL, new Expression.Variable(start)));
    }
    ready.stream().filter(term -> !guards(term)).forEach(builder::filter);
    ready.stream().filter(EntryGuards::guards).forEach(builder::filter);
  }

  private static boolean guards(Expression term) {
    return Mentions.of(term).traits.has(Traits.GUARDS);
  }
}
