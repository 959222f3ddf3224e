package keystone.query.plan;

import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.UnaryOperator;
import keystone.query.execution.Evaluator;

/**
 * A value that a path carries from one repetition to the next, and a test that ends the path if it
 * fails. An {@code allReduce} over a link's elements is one, and so is {@code ACYCLIC}.
 *
 * @param element the repetition's variable that the reduction's own stands for
 */
record RunningTotal(Expression.AllReduce reduction, String element) {
  /** The vertices that a path has visited, given a repetition's in the order of the walk. */
  static RunningTotal ofVisits(List<String> vertices, PlanContext context) {
    Expression.Variable visited = new Expression.Variable(context.hiddenName());
    List<Expression> all = vertices.stream().<Expression>map(Expression.Variable::new).toList();
    return new RunningTotal(
        new Expression.AllReduce(
            visited.name(),
            new Expression.ListLiteral(all.subList(0, 1)),
            context.hiddenName(),
            visited,
            new Expression.Binary(
                BinaryOperator.ADD,
                visited,
                new Expression.ListLiteral(all.subList(1, all.size()))),
            new Expression.Unary(UnaryOperator.ALL_DIFFERENT, visited)),
        vertices.getFirst());
  }

  /**
   * The comparisons of the element's properties that the test implies, which storage nodes can
   * make.
   *
   * @param before the total before the repetition
   */
  List<Expression> bounds(Expression before) {
    if (Mentions.of(reduction.step()).add(reduction.test()).locals) {
      return List.of();
    }
    Expression own = new Expression.Variable(element);
    Expression after = replaced(reduction.step(), before, own);
    return Expressions.conjuncts(reduction.test()).stream()
        .map(term -> implied(replaced(term, after, own)))
        .flatMap(term -> Expressions.conjuncts(term).stream())
        .filter(term ->
            term instanceof Expression.Binary(_, var left, var right)
                && Stream.of(left, right).allMatch(RunningTotal::isRead)
                && Mentions.of(term).variables.contains(element))
        .distinct()
        .toList();
  }

  /**
   * Takes a repetition into the total, and drops the rows that then fail. Returns the new total.
   */
  Evaluator advance(Builder stride, Binding before) {
    Scope outer = stride.scope;
    stride.scope = outer.copy();
    stride.scope.bind(reduction.accumulator(), before);
    stride.scope.bind(reduction.variable(), outer.get(element));
    Binding after = stride.bindingFor(reduction.step(), stride.scope, reduction.accumulator());
    stride.scope.bind(reduction.accumulator(), after);
    stride.filter(reduction.test());
    stride.scope = outer;
    return after.value();
  }

  /** A CASE without an ELSE is not null only if its condition holds. */
  private static Expression implied(Expression term) {
    return term
                instanceof
                Expression.Unary(
                    var operator,
                    Expression.Case(var branches, Expression.Literal(var otherwise)))
            && operator == UnaryOperator.IS_NOT_NULL
            && otherwise == null
            && branches.size() == 1
        ? branches.getFirst().condition()
        : term;
  }

  private static boolean isRead(Expression operand) {
    return Expressions.children(operand).isEmpty()
        || operand instanceof Expression.Property(Expression.Variable _, _);
  }

  private Expression replaced(Expression part, Expression total, Expression own) {
    if (part instanceof Expression.Variable(String name)) {
      return name.equals(reduction.variable())
          ? own
          : name.equals(reduction.accumulator()) ? total : part;
    }
    Expression mapped = Expressions.mapChildren(part, child -> replaced(child, total, own));
    return mapped instanceof Expression.Property(Expression.MapLiteral(var entries), String key)
        ? entries.getOrDefault(key, new Expression.Literal(null))
        : mapped;
  }
}
