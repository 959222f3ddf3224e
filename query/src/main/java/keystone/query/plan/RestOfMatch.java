package keystone.query.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.PathPattern;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.query.batch.Batch;
import keystone.query.execution.Demand;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Execution;
import keystone.query.execution.Sink;
import keystone.query.expression.Constant;
import keystone.query.expression.SubqueryValue;
import keystone.query.relational.FilterStep;
import keystone.query.relational.Screen;

/**
 * The nodes, links and terms of a MATCH that are left at one point of its plan. They are planned
 * only once a term has failed.
 *
 * <p>It leaves out repeated groups, and terms on paths and on edges that are bound or repeat, since
 * every row would have to carry those. So it may match a row that the MATCH rejects, but never the
 * reverse.
 */
final class RestOfMatch implements Screen.Rest {
  private final List<Expression> screened;
  private final List<Expression> terms = new ArrayList<>();
  private final Map<Integer, List<PathPattern>> patternsByClause = new TreeMap<>();
  private final Map<String, Binding> inputs = new LinkedHashMap<>();
  private final Function<Catalog, PlanContext> contexts;
  private final int inheritedConstants;

  /** Takes the terms that no step has applied yet, and those of them that are being screened. */
  RestOfMatch(
      Builder builder,
      MatchPattern pattern,
      List<Predicates.Term> unapplied,
      List<Expression> screened) {
    this.screened = screened;
    this.contexts = builder.context.forStages();
    this.inheritedConstants = builder.context.constantCount();
    Set<String> unbound = new HashSet<>(pattern.fresh);
    unbound.removeIf(builder.scope::has);
    Set<String> used = new HashSet<>();
    for (Link link : pattern.links) {
      if (link.syntax() instanceof PathPattern.Relationship edge
          && !builder.scope.has(link.name())) {
        add(link, edge);
        used.addAll(List.of(link.left(), link.right()));
        if (edge.repeat() == null) {
          unbound.remove(link.name());
        }
      }
    }
    for (String node : pattern.nodes) {
      if (unbound.remove(node) && !used.contains(node)) {
        patternsOf(0).add(path(List.of(node), List.of()));
      }
    }
    for (Predicates.Term term : unapplied) {
      Mentions mentions = term.mentions;
      if (!mentions.unrepeatable
          && Collections.disjoint(mentions.variables, unbound)
          && mentions.variables.stream()
              .map(builder.scope::find)
              .noneMatch(bound -> bound instanceof Binding.Edge || bound instanceof Binding.Path)) {
        terms.add(term.expression);
        used.addAll(mentions.variables);
      }
    }
    used.stream()
        .filter(builder.scope::has)
        .sorted()
        .forEach(name -> inputs.put(name, builder.scope.get(name)));
  }

  private void add(Link link, PathPattern.Relationship edge) {
    PathPattern.Link bare =
        new PathPattern.Relationship(link.name(), edge.types(), null, edge.arrow(), edge.repeat());
    patternsOf(link.clause()).add(path(List.of(link.left(), link.right()), List.of(bare)));
  }

  private List<PathPattern> patternsOf(int clause) {
    return patternsByClause.computeIfAbsent(clause, _ -> new ArrayList<>());
  }

  private static PathPattern path(List<String> nodes, List<PathPattern.Link> links) {
    return new PathPattern(
        null,
        PathPattern.Selector.ALL,
        nodes.stream().map(node -> new PathPattern.Node(node, null, null)).toList(),
        links);
  }

  /** Whether nothing is left that could reject a row. */
  boolean isEmpty() {
    return patternsByClause.isEmpty() && screened.containsAll(terms);
  }

  @Override
  public void require(Demand demand) {
    inputs.values().forEach(input -> input.value().require(demand));
  }

  @Override
  public BitSet matching(Execution execution, Batch rows, BitSet leftOut) {
    List<Expression> kept = new ArrayList<>(terms);
    kept.removeAll(leftOut.stream().mapToObj(screened::get).toList());
    BitSet matching = new BitSet();
    try {
      Plan plan = Plan.of(contexts.apply(execution.catalog()), builder -> plan(builder, kept));
      Batch own = new Batch(rows.size(), plan.pipeline().slotCount());
      int slot = 0;
      for (Binding input : inputs.values()) {
        own.set(slot++, input.value().evaluate(rows, execution));
      }
      Sink sink =
          found -> {
            for (int row = 0; row < found.size(); row++) {
              matching.set(found.origin(row));
            }
            return true;
          };
      execution.withConstants(
          execution.constants().extended(inheritedConstants, plan.constantCount()),
          () -> plan.pipeline().run(execution, own, sink));
    } catch (KeystoneException e) {
      if (!e.isFaultOfData()) {
        throw e;
      }
      matching.set(0, rows.size());
    }
    return matching;
  }

  private List<Binding> plan(Builder builder, List<Expression> kept) {
    inputs.forEach((name, binding) -> PlannedStage.bindInput(builder, name, binding));
    List<List<PathPattern>> patterns = new ArrayList<>(patternsByClause.values());
    List<PathPattern> last = patterns.isEmpty() ? List.of() : patterns.removeLast();
    Expression where = kept.isEmpty() ? null : Expressions.join(BinaryOperator.AND, kept);
    List<Clause.Match> clauses = new ArrayList<>();
    patterns.forEach(earlier -> clauses.add(new Clause.Match(false, earlier, null)));
    clauses.add(new Clause.Match(false, last, where));
    Builder inner = builder.subquery(builder.scope.forSubquery());
    new MatchPlanner(inner, clauses, RowOrder.Fixed.ANY_ROUTE).plan();
    Evaluator exists =
        new SubqueryValue(Expression.SubqueryKind.EXISTS, inner.pipeline, new Constant.Fixed(null));
    builder.add(new FilterStep(exists, "the rest"));
    return List.of();
  }
}
