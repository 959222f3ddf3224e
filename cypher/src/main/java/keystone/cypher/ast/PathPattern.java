package keystone.cypher.ast;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import keystone.cypher.function.ScalarFunction;
import org.jspecify.annotations.Nullable;

/**
 * A chain of vertices. Link {@code i} joins {@code nodes[i]} to {@code nodes[i + 1]}, so there is
 * always one more node than there are links.
 *
 * @param variable the path's name, as in {@code p = (a)-->(b)}
 */
public record PathPattern(
    @Nullable String variable, Selector selector, List<Node> nodes, List<Link> links) {

  /** The predicate that the mode {@code ACYCLIC} puts on a path. */
  public static Expression isAcyclic(String path) {
    return new Expression.Unary(
        UnaryOperator.ALL_DIFFERENT,
        new Expression.FunctionCall(ScalarFunction.NODES, List.of(new Expression.Variable(path))));
  }

  /** The same, with each dynamic label and type replaced. */
  public PathPattern mapDynamic(Function<LabelExpression.Dynamic, LabelExpression> f) {
    Function<@Nullable LabelExpression, @Nullable LabelExpression> mapped =
        test -> test == null ? null : test.mapDynamic(f);
    return new PathPattern(
        variable,
        selector,
        nodes.stream()
            .map(n -> new Node(n.variable, mapped.apply(n.labels), n.properties))
            .toList(),
        links.stream()
            .<Link>map(link ->
                switch (link) {
                  case Relationship r ->
                      new Relationship(
                          r.variable, mapped.apply(r.types), r.properties, r.arrow, r.repeat);
                  case Group group ->
                      new Group(group.body.mapDynamic(f), group.where, group.repeat);
                })
            .toList());
  }

  /** The expressions that give its dynamic labels and types. */
  public List<Expression> nameSources() {
    List<Expression> sources = new ArrayList<>();
    PathPattern _ =
        mapDynamic(dynamic -> {
          sources.add(dynamic.source());
          return dynamic;
        });
    return sources;
  }

  /**
   * Which of the matching paths between each pair of ends are kept.
   *
   * @param count how many of the shortest: a literal or a parameter
   * @param groups whether it counts lengths, and keeps all the paths of each
   * @param where for a {@link Form#PREFIX}, the predicates written inside the pattern
   */
  public record Selector(Form form, Expression count, boolean groups, @Nullable Expression where) {
    public static final Selector ALL =
        new Selector(Form.NONE, new Expression.Literal(1L), true, null);

    /** How it is written. */
    public enum Form {
      NONE,
      /** {@code shortestPath(...)}, of one relationship. The clause's WHERE applies before it. */
      FUNCTION,
      /** {@code SHORTEST 2} and its kin. The clause's WHERE applies after it. */
      PREFIX
    }

    public boolean keepsAll() {
      return form == Form.NONE;
    }
  }

  /** Which way a relationship points, read from left to right. */
  public enum Arrow {
    RIGHT,
    LEFT,
    EITHER
  }

  /** How often a link repeats, both ends included. */
  public record Repeat(int min, int max) {
    /** The {@code max} of a repeat with no upper bound. */
    public static final int UNBOUNDED = Integer.MAX_VALUE;
  }

  /**
   * {@code (variable:Label {key: value})}. An inline WHERE moves to the enclosing WHERE.
   *
   * @param properties a map literal; in CREATE it may also be a parameter
   */
  public record Node(
      @Nullable String variable,
      @Nullable LabelExpression labels,
      @Nullable Expression properties) {}

  /** What joins two nodes. */
  public sealed interface Link {}

  /**
   * {@code -[variable:TYPE*min..max {key: value}]->}, or {@code -[...]->{min,max}}.
   *
   * @param properties as for a node; they hold for every edge of a repeat
   * @param repeat if present, the variable is a list of edges
   */
  public record Relationship(
      @Nullable String variable,
      @Nullable LabelExpression types,
      @Nullable Expression properties,
      Arrow arrow,
      @Nullable Repeat repeat)
      implements Link {}

  /**
   * A quantified pattern, {@code ((x)-[r]->(y) WHERE r.amount > 5){1,3}}. Its first vertex is the
   * node to its left, and its last is the node to its right. The body has only single
   * relationships. Its variables are single values in {@code where}, and lists everywhere else.
   */
  public record Group(PathPattern body, @Nullable Expression where, Repeat repeat)
      implements Link {}
}
