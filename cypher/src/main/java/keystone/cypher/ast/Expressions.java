package keystone.cypher.ast;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import keystone.cypher.ast.Expression.Aggregate;
import keystone.cypher.ast.Expression.Binary;
import keystone.cypher.ast.Expression.Case;
import keystone.cypher.ast.Expression.FunctionCall;
import keystone.cypher.ast.Expression.HasLabel;
import keystone.cypher.ast.Expression.ListComprehension;
import keystone.cypher.ast.Expression.ListLiteral;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Expression.MapLiteral;
import keystone.cypher.ast.Expression.MapProjection;
import keystone.cypher.ast.Expression.Parameter;
import keystone.cypher.ast.Expression.Property;
import keystone.cypher.ast.Expression.Quantified;
import keystone.cypher.ast.Expression.Reduce;
import keystone.cypher.ast.Expression.Slice;
import keystone.cypher.ast.Expression.Subquery;
import keystone.cypher.ast.Expression.Unary;
import keystone.cypher.ast.Expression.Variable;
import keystone.cypher.ast.Expression.When;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.function.Traits;
import org.jspecify.annotations.Nullable;

/** Walks and rewrites expressions. None of these methods looks inside a subquery. */
public final class Expressions {
  private Expressions() {}

  /** The expression with each direct child replaced by what {@code f} makes of it. */
  public static Expression mapChildren(Expression e, Function<Expression, Expression> f) {
    return switch (e) {
      case Literal _, Parameter _, Variable _, Subquery _ -> e;
      case Property(var subject, var key) -> new Property(f.apply(subject), key);
      case ListLiteral(var elements) -> new ListLiteral(mapAll(elements, f));
      case MapLiteral(var entries) -> new MapLiteral(mapValues(entries, f));
      case Unary(var operator, var operand) -> new Unary(operator, f.apply(operand));
      case Binary(var operator, var left, var right) ->
          new Binary(operator, f.apply(left), f.apply(right));
      case Slice(var list, var from, var to) ->
          new Slice(f.apply(list), f.apply(from), f.apply(to));
      case Expression.HasType(var subject, var type) ->
          new Expression.HasType(f.apply(subject), type);
      case HasLabel(var subject, var labels) -> new HasLabel(f.apply(subject), labels);
      case Expression.HasDynamicLabels(var subject, var names, boolean any) ->
          new Expression.HasDynamicLabels(f.apply(subject), f.apply(names), any);
      case Case(var branches, var otherwise) ->
          new Case(
              branches.stream()
                  .map(when -> new When(f.apply(when.condition()), f.apply(when.result())))
                  .toList(),
              f.apply(otherwise));
      case FunctionCall(var function, var arguments) ->
          new FunctionCall(function, mapAll(arguments, f));
      case Aggregate(var function, var distinct, var arguments) ->
          new Aggregate(function, distinct, mapAll(arguments, f));
      case ListComprehension c ->
          new ListComprehension(
              c.variable(),
              f.apply(c.list()),
              c.filter() == null ? null : f.apply(c.filter()),
              f.apply(c.result()));
      case Quantified q ->
          new Quantified(q.quantifier(), q.variable(), f.apply(q.list()), f.apply(q.predicate()));
      case Reduce r ->
          new Reduce(
              r.accumulator(),
              f.apply(r.initial()),
              r.variable(),
              f.apply(r.list()),
              f.apply(r.step()));
      case Expression.AllReduce(var total, var initial, var name, var list, var step, var test) ->
          new Expression.AllReduce(
              total, f.apply(initial), name, f.apply(list), f.apply(step), f.apply(test));
      case MapProjection(var subject, var all, var entries) ->
          new MapProjection(f.apply(subject), all, mapValues(entries, f));
    };
  }

  /**
   * Whether this node, apart from its children, may read a property whose name is not in the text.
   */
  public static boolean readsUnnamedProperty(Expression e) {
    return switch (e) {
      case Binary(var operator, _, var index) ->
          operator == BinaryOperator.SUBSCRIPT && !(index instanceof Literal(Long _));
      case MapProjection projection -> projection.allProperties();
      case FunctionCall(var function, var arguments) when function == ScalarFunction.POINT ->
          !(arguments.getFirst() instanceof Expression.MapLiteral);
      case FunctionCall(var function, _) -> function.traits().has(Traits.READS_PROPERTIES);
      default -> false;
    };
  }

  /** The direct children, from left to right. */
  public static List<Expression> children(Expression e) {
    List<Expression> children = new ArrayList<>();
    Expression _ =
        mapChildren(
            e,
            child -> {
              children.add(child);
              return child;
            });
    return children;
  }

  /** Whether the expression, or anything under it, passes the test. */
  public static boolean contains(Expression e, Predicate<Expression> test) {
    if (test.test(e)) {
      return true;
    }
    for (Expression child : children(e)) {
      if (contains(child, test)) {
        return true;
      }
    }
    return false;
  }

  /** How many expressions this one is made of, itself included. */
  public static long size(Expression e) {
    long size = 1;
    for (Expression child : children(e)) {
      size += size(child);
    }
    return size;
  }

  public static boolean hasAggregate(Expression e) {
    return contains(e, Aggregate.class::isInstance);
  }

  /** The terms that AND joins at the top of a predicate. None for null. */
  public static List<Expression> conjuncts(@Nullable Expression predicate) {
    List<Expression> terms = new ArrayList<>();
    if (predicate instanceof Binary and && and.operator() == BinaryOperator.AND) {
      terms.addAll(conjuncts(and.left()));
      terms.addAll(conjuncts(and.right()));
    } else if (predicate != null) {
      terms.add(predicate);
    }
    return terms;
  }

  /** Joins one or more terms with an associative operator, in a tree that is as low as can be. */
  public static Expression join(BinaryOperator operator, List<Expression> terms) {
    if (terms.size() == 1) {
      return terms.getFirst();
    }
    int middle = (terms.size() + 1) / 2;
    return new Binary(
        operator,
        join(operator, terms.subList(0, middle)),
        join(operator, terms.subList(middle, terms.size())));
  }

  private static List<Expression> mapAll(List<Expression> all, Function<Expression, Expression> f) {
    List<Expression> mapped = new ArrayList<>(all.size());
    for (Expression e : all) {
      mapped.add(f.apply(e));
    }
    return Collections.unmodifiableList(mapped);
  }

  private static Map<String, Expression> mapValues(
      Map<String, Expression> entries, Function<Expression, Expression> f) {
    Map<String, Expression> mapped = new LinkedHashMap<>();
    entries.forEach((key, value) -> mapped.put(key, f.apply(value)));
    return Collections.unmodifiableMap(mapped);
  }
}
