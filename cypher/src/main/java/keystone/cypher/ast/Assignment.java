package keystone.cypher.ast;

import java.util.List;

/** One item of a SET or a REMOVE. A null target is skipped. */
public sealed interface Assignment {

  /** The vertex or edge that changes. */
  Expression target();

  /** What is assigned. */
  Expression value();

  /** {@code SET target.key = value}. Null removes the property. */
  record SetProperty(Expression target, String key, Expression value) implements Assignment {}

  /** A value that a neighbouring item replaces. It must be storable, but is not stored. */
  record Overwritten(Expression target, Expression value) implements Assignment {}

  /** {@code SET target[key] = value}. */
  record SetComputed(Expression target, Expression key, Expression value) implements Assignment {}

  /**
   * {@code SET target = value} if {@code replace} is set, and otherwise {@code SET target +=
   * value}. The value is a map, a vertex or an edge.
   */
  record SetProperties(Expression target, Expression value, boolean replace)
      implements Assignment {}

  /** {@code SET target:A:B} if {@code present} is set, and otherwise {@code REMOVE target:A:B}. */
  record SetLabels(Expression target, List<String> labels, boolean present) implements Assignment {
    @Override
    public Expression value() {
      return new Expression.Literal(present);
    }
  }

  /**
   * As {@link SetLabels}, for {@code SET target:$(value)}. The value is a string or a list of them.
   */
  record SetDynamicLabels(Expression target, Expression value, boolean present)
      implements Assignment {}
}
