package keystone.cypher.ast;

import java.util.List;
import java.util.Map;
import keystone.cypher.aggregate.AggregateFunction;
import keystone.cypher.function.ScalarFunction;
import keystone.cypher.type.DeclaredType;
import org.jspecify.annotations.Nullable;

/** Something that has a value in each row. {@link Expressions} walks and rewrites these. */
public sealed interface Expression {

  /** Null, a Boolean, a Long, a Double or a String. A minus sign is folded into a number. */
  record Literal(@Nullable Object value) implements Expression {}

  /** {@code $name}. */
  record Parameter(String name) implements Expression {}

  /** A name bound by an earlier clause or an enclosing expression. */
  record Variable(String name) implements Expression {
    /** Whether it was made up to expand shorthand, so that no text can name it. */
    public boolean isHidden() {
      return name.startsWith("\0");
    }
  }

  /** {@code subject.key}, on a vertex, an edge, a map or a temporal value. */
  record Property(Expression subject, String key) implements Expression {}

  /** {@code [a, b]}. */
  record ListLiteral(List<Expression> elements) implements Expression {}

  /** {@code {key: value}}, in the order written. */
  record MapLiteral(Map<String, Expression> entries) implements Expression {}

  /** A prefix or postfix operator. */
  record Unary(UnaryOperator operator, Expression operand) implements Expression {}

  /** An infix operator or a subscript. {@code a < b < c} becomes {@code a < b AND b < c}. */
  record Binary(BinaryOperator operator, Expression left, Expression right) implements Expression {}

  /** {@code list[from..to]}. A missing bound becomes 0 or the largest integer. */
  record Slice(Expression list, Expression from, Expression to) implements Expression {}

  /** {@code subject:Label}, on a vertex or an edge. */
  record HasLabel(Expression subject, LabelExpression labels) implements Expression {}

  /** {@code subject:$(names)}, which needs all of the names, or {@code subject:$any(names)}. */
  record HasDynamicLabels(Expression subject, Expression names, boolean any)
      implements Expression {}

  /** {@code subject IS :: type}, which is never null. */
  record HasType(Expression subject, DeclaredType type) implements Expression {}

  /**
   * {@code CASE}. The form with a subject becomes comparisons with that subject, and a missing
   * {@code ELSE} becomes null.
   */
  record Case(List<When> branches, Expression otherwise) implements Expression {}

  /** One branch of a {@link Case}. */
  record When(Expression condition, Expression result) {}

  /** A call of a function that works on one row. */
  record FunctionCall(ScalarFunction function, List<Expression> arguments) implements Expression {}

  /** A call of an aggregating function. {@code count(*)} is COUNT with no arguments. */
  record Aggregate(AggregateFunction function, boolean distinct, List<Expression> arguments)
      implements Expression {}

  /** {@code [variable IN list WHERE filter | result]}. A missing result becomes the variable. */
  record ListComprehension(
      String variable, Expression list, @Nullable Expression filter, Expression result)
      implements Expression {}

  /** {@code all(variable IN list WHERE predicate)} and its kin. */
  record Quantified(Quantifier quantifier, String variable, Expression list, Expression predicate)
      implements Expression {}

  /** {@code reduce(accumulator = initial, variable IN list | step)}. */
  record Reduce(
      String accumulator, Expression initial, String variable, Expression list, Expression step)
      implements Expression {}

  /**
   * {@code allReduce(accumulator = initial, variable IN list | step, test)}: whether the test holds
   * after every step.
   */
  record AllReduce(
      String accumulator,
      Expression initial,
      String variable,
      Expression list,
      Expression step,
      Expression test)
      implements Expression {}

  /**
   * {@code subject {.*, .name, key: value, variable}}: null if the subject is null, and otherwise
   * the entries, laid over the subject's properties if {@code allProperties} is set.
   */
  record MapProjection(Expression subject, boolean allProperties, Map<String, Expression> entries)
      implements Expression {}

  /**
   * A query that is run for each row, and sees every variable of that row throughout. A pattern
   * used as a predicate becomes EXISTS, and a pattern comprehension becomes COLLECT. The query of
   * an EXISTS or a COUNT need not end in RETURN; that of a COLLECT returns one column.
   */
  record Subquery(SubqueryKind kind, Query query) implements Expression {
    /** The one column of a pattern comprehension's query. No text can name it. */
    public static final String COMPREHENSION_COLUMN = "\0";
  }

  /** What a {@link Subquery} makes of its rows. COLLECT keeps nulls. */
  enum SubqueryKind {
    EXISTS,
    COUNT,
    COLLECT
  }
}
