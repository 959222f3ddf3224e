package keystone.query.plan;

import java.util.List;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * One link of a pattern, between two named nodes.
 *
 * @param name the variable for its edge, or for the list of its edges if it repeats
 * @param path the path that it is the whole of, if that has a name
 * @param clause which of the MATCH clauses that are planned together it is in
 */
record Link(
    String left,
    String name,
    String right,
    PathPattern.Link syntax,
    PathPattern.Selector selector,
    @Nullable String path,
    int clause) {

  static PathPattern.Arrow oriented(PathPattern.Arrow arrow, boolean reversed) {
    return switch (arrow) {
      case EITHER -> arrow;
      case RIGHT -> reversed ? PathPattern.Arrow.LEFT : arrow;
      case LEFT -> reversed ? PathPattern.Arrow.RIGHT : arrow;
    };
  }

  /** Where a walk starts: on the left, unless it is reversed. */
  String from(boolean reversed) {
    return reversed ? right : left;
  }

  String to(boolean reversed) {
    return from(!reversed);
  }

  boolean touches(String node) {
    return left.equals(node) || right.equals(node);
  }

  boolean isShortest() {
    return !selector.keepsAll();
  }

  /** Null for a single edge. */
  PathPattern.@Nullable Repeat repeat() {
    return switch (syntax) {
      case PathPattern.Relationship relationship -> relationship.repeat();
      case PathPattern.Group group -> group.repeat();
    };
  }

  /** Whether a walk follows its edges from their start to their end. */
  boolean isOutgoing(boolean reversed) {
    return syntax instanceof PathPattern.Relationship relationship
        && oriented(relationship.arrow(), reversed) == PathPattern.Arrow.RIGHT;
  }

  /** Whether each repetition crosses one edge. */
  boolean hasSingleEdges() {
    return !(syntax instanceof PathPattern.Group group) || group.body().links().size() == 1;
  }

  /** Whether the expression is the list of its edges, one for each repetition. */
  boolean isItsEdges(Expression list) {
    String edges =
        syntax instanceof PathPattern.Group group
            ? ((PathPattern.Relationship) group.body().links().getFirst()).variable()
            : name;
    return hasSingleEdges()
        && ((repeat() != null
                && list instanceof Expression.Variable(String named)
                && named.equals(edges))
            || isOfItsPath(ScalarFunction.RELATIONSHIPS, list));
  }

  /** Whether the expression is this function of the path that it is the whole of. */
  boolean isOfItsPath(ScalarFunction function, Expression call) {
    return path != null
        && call.equals(
            new Expression.FunctionCall(function, List.of(new Expression.Variable(path))));
  }

  /** Whether this node is one of its ends, and a match of it may have no edge. */
  boolean mayEndWithoutEdge(String node) {
    PathPattern.Repeat repeat = repeat();
    return touches(node) && repeat != null && repeat.min() == 0;
  }

  /** Whether any match of it shows that this node exists. */
  boolean proves(String node) {
    PathPattern.Repeat repeat = repeat();
    return touches(node) && !isShortest() && (repeat == null || repeat.min() > 0);
  }
}
