package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import keystone.cypher.Optimisation;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.query.execution.Evaluator;
import keystone.query.expression.Call;
import keystone.query.path.KeepShortestStep;
import keystone.query.relational.ApplyStep;
import keystone.query.relational.FilterStep;
import keystone.query.relational.SortStep;
import org.jspecify.annotations.Nullable;

/**
 * Plans a MATCH whose one pattern has a selector such as {@code SHORTEST 2}. The selector chooses
 * among the paths that pass the predicates inside the pattern, and the WHERE filters what it chose.
 */
final class SelectorPlanner {
  private SelectorPlanner() {}

  static boolean suits(Clause.Match match) {
    return match.patterns().getFirst().selector().form() == PathPattern.Selector.Form.PREFIX;
  }

  /** As in Neo4j, a search for shortest paths cannot start at a deleted vertex. */
  static void refuseDeleted(Builder builder, String end) {
    if (builder.context.mayMeetDeleted && builder.scope.has(end)) {
      Evaluator check =
          Call.pure(
              List.of(builder.scope.get(end).value()),
              (v, execution) -> {
                execution.entities().checkSearchable(v[0]);
                return true;
              });
      builder.add(new FilterStep(check, Text.name(end) + " is not deleted"));
    }
  }

  static void plan(Builder builder, Clause.Match match) {
    PathPattern pattern = Patterns.named(match.patterns().getFirst(), builder.context);
    String start = Patterns.nodeName(pattern, 0);
    String end = Patterns.nodeName(pattern, pattern.links().size());
    List<Expression> before = new ArrayList<>(Expressions.conjuncts(pattern.selector().where()));
    List<Expression> after = new ArrayList<>();
    for (Expression term : Expressions.conjuncts(match.where())) {
      // A test of the ends alone keeps or drops all the paths between them, so it can come first.
      Mentions mentions = Mentions.of(term);
      boolean onEnds =
          !mentions.unrepeatable
              && mentions.variables.stream()
                  .allMatch(
                      name -> name.equals(start) || name.equals(end) || builder.scope.has(name));
      (onEnds ? before : after).add(term);
    }
    Expression where = before.isEmpty() ? null : Expressions.join(BinaryOperator.AND, before);
    for (PathPattern.Node node : List.of(pattern.nodes().getFirst(), pattern.nodes().getLast())) {
      // A test of the vertex may drop its row first.
      if (!start.equals(end) && node.labels() == null && where == null) {
        refuseDeleted(builder, Objects.requireNonNull(node.variable()));
      }
    }
    if (pattern.links().size() == 1 && builder.context.uses(Optimisation.MEETING_SEARCHES)) {
      new MatchPlanner(builder, List.of(pattern), where, RowOrder.of(match)).plan();
    } else {
      keepShortest(builder, match, pattern, where, List.of(start, end));
    }
    after.forEach(builder::filter);
  }

  /**
   * Matches the paths, sorts them by length, and keeps the first for each pair of ends. Of a link
   * that is searched, it matches only the first paths for each match of the rest. If that would
   * leave another long link, the whole pattern is searched where it can be.
   */
  private static void keepShortest(
      Builder builder,
      Clause.Match source,
      PathPattern pattern,
      @Nullable Expression where,
      List<String> ends) {
    String path = Objects.requireNonNullElseGet(pattern.variable(), builder.context::hiddenName);
    PathPattern named = new PathPattern(path, pattern.selector(), pattern.nodes(), pattern.links());
    Clause.Match match = new Clause.Match(false, List.of(named), where);
    BitSet searched = SearchedLinks.of(builder, named, where);
    if (builder.context.uses(Optimisation.MEETING_SEARCHES)
        && SearchedLinks.areNotEnough(named, searched)) {
      PatternSearchPlanner whole = new PatternSearchPlanner(builder, source, named, where);
      if (whole.suits()) {
        whole.plan();
        return;
      }
    }
    Builder inner = builder.nested(builder.scope.copy());
    new MatchPlanner(
            inner, new MatchPattern(inner, List.of(match), searched::get), RowOrder.of(source))
        .plan();

    int length = inner.slotOf(((Binding.Path) inner.scope.get(path)).length(), path);
    inner.add(new SortStep(List.of(new SortStep.Key(length, false)), true, "length"));
    inner.add(
        new KeepShortestStep(
            ends.stream().map(name -> inner.scope.get(name).value()).toList(),
            length,
            RepeatPlanner.selection(inner, pattern.selector())));
    builder.add(new ApplyStep(inner.pipeline, false));
    builder.adopt(inner, false);
  }
}
