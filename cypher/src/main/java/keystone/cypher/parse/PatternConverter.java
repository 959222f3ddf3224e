package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keystone.cypher.ast.BinaryOperator;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expressions;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.PathPattern.Arrow;
import keystone.cypher.ast.PathPattern.Group;
import keystone.cypher.ast.PathPattern.Link;
import keystone.cypher.ast.PathPattern.Node;
import keystone.cypher.ast.PathPattern.Relationship;
import keystone.cypher.ast.PathPattern.Repeat;
import keystone.cypher.ast.PathPattern.Selector;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Lexer;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AllPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AllShortestPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AnonymousPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NodePatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NonNegativeIntegerSpecificationContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParenthesizedPathContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PathModeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PathPatternPrefixContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertiesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.QuantifierContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RelationshipPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestGroupContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShortestPathPatternContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.VariableContext;

/** Converts the patterns of one clause, and gathers the predicates written inside them. */
final class PatternConverter {
  private final Conversion conversion;
  private final boolean matching;
  private final List<Expression> predicates = new ArrayList<>();

  /** With {@code matching} false, the patterns are for CREATE or MERGE, and take no predicate. */
  PatternConverter(Conversion conversion, boolean matching) {
    this.conversion = conversion;
    this.matching = matching;
  }

  /** The predicates met so far, and then the clause's own. */
  @Nullable Expression where(@Nullable Expression own) {
    List<Expression> all = new ArrayList<>(predicates);
    if (own != null) {
      all.add(own);
    }
    return all.isEmpty() ? null : Expressions.join(BinaryOperator.AND, all);
  }

  List<PathPattern> patterns(PatternListContext context) {
    List<PathPattern> patterns = context.pattern().stream().map(this::pattern).toList();
    if (patterns.size() > 1
        && patterns.stream().anyMatch(path -> path.selector().form() == Selector.Form.PREFIX)) {
      throw conversion.invalid(
          context, "A pattern with a path selector must be the only one in its MATCH");
    }
    return patterns;
  }

  PathPattern pattern(PatternContext context) {
    PathPatternPrefixContext prefix = context.pathPatternPrefix();
    if (prefix == null) {
      return unprefixed(context);
    }
    if (!matching) {
      throw conversion.invalid(prefix, "A path selector cannot be used to CREATE or MERGE");
    }
    PathModeContext mode = prefix.getRuleContext(PathModeContext.class, 0);
    if (prefix instanceof AllPathContext) {
      return inMode(context, mode);
    }
    PatternConverter inner = new PatternConverter(conversion, true);
    PathPattern path = inner.inMode(context, mode);
    if (!path.selector().keepsAll() || context.getParent() instanceof ParenthesizedPathContext) {
      throw conversion.invalid(prefix, "A path selector must stand alone, before a whole pattern");
    }
    // ANY may give any paths, so it gives the shortest.
    Selector selector =
        new Selector(
            Selector.Form.PREFIX,
            pathCount(prefix.getRuleContext(NonNegativeIntegerSpecificationContext.class, 0)),
            prefix instanceof AllShortestPathContext || prefix instanceof ShortestGroupContext,
            inner.where(null));
    return conversion.at(
        context, new PathPattern(path.variable(), selector, path.nodes(), path.links()));
  }

  /** A MATCH never repeats an edge, so a WALK is a TRAIL. */
  private PathPattern inMode(PatternContext context, @Nullable PathModeContext mode) {
    PathPattern path = unprefixed(context);
    if (mode == null || mode.ACYCLIC() == null) {
      return path;
    }
    String name =
        Objects.requireNonNullElseGet(path.variable(), () -> conversion.hiddenName(context));
    predicates.add(PathPattern.isAcyclic(name));
    return conversion.at(
        context, new PathPattern(name, path.selector(), path.nodes(), path.links()));
  }

  private Expression pathCount(@Nullable NonNegativeIntegerSpecificationContext context) {
    if (context != null && context.parameter() != null) {
      return new AtomConverter(conversion).convert(context.parameter());
    }
    long count = context == null ? 1 : Literals.bound(conversion, context);
    if (context != null && count == 0) {
      throw conversion.invalid(context, "The path count needs to be greater than 0");
    }
    return new Expression.Literal(count);
  }

  private PathPattern unprefixed(PatternContext context) {
    String name = variable(context.variable());
    AnonymousPatternContext body = context.anonymousPattern();
    return conversion.at(
        context,
        body.shortestPathPattern() != null
            ? shortest(name, body.shortestPathPattern())
            : chain(name, body.patternElement()));
  }

  PathPattern shortest(@Nullable String name, ShortestPathPatternContext context) {
    PathPattern path = chain(name, context.patternElement());
    String function = context.start.getText() + "(...)";
    if (!matching) {
      throw conversion.invalid(context, function + " cannot be used to CREATE or MERGE");
    }
    if (path.links().size() != 1 || !(path.links().getFirst() instanceof Relationship only)) {
      throw conversion.invalid(
          context, function + " requires a pattern with a single relationship");
    }
    if (only.repeat() != null && only.repeat().min() > 1) {
      throw conversion.invalid(context, function + " requires a minimal length of 0 or 1");
    }
    Selector selector =
        new Selector(
            Selector.Form.FUNCTION,
            new Expression.Literal(1L),
            context.SHORTEST_PATH() == null,
            null);
    return conversion.at(context, new PathPattern(name, selector, path.nodes(), path.links()));
  }

  /** Converts a row of nodes, relationships and parenthesised paths. */
  PathPattern chain(@Nullable String name, ParserRuleContext context) {
    List<Node> nodes = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (int i = 0; i < context.getChildCount(); i++) {
      switch (context.getChild(i)) {
        case NodePatternContext node -> {
          if (nodes.size() > links.size()) {
            throw conversion.invalid(node, "Two nodes need a relationship between them");
          }
          nodes.add(node(node));
        }
        case RelationshipPatternContext relationship ->
            links.add(
                context.getChild(i + 1) instanceof QuantifierContext quantifier
                    ? quantified(relationship, quantifier)
                    : relationship(relationship));
        case ParenthesizedPathContext inner when inner.quantifier() == null -> {
          if (context.getChildCount() > 1 || (name != null && inner.pattern().variable() != null)) {
            throw conversion.unsupported(inner, "A parenthesised subpath without a quantifier");
          }
          PathPattern path = pattern(inner.pattern());
          predicate(inner.expression());
          return conversion.at(
              context,
              new PathPattern(
                  name == null ? path.variable() : name,
                  path.selector(),
                  path.nodes(),
                  path.links()));
        }
        case ParenthesizedPathContext inner -> {
          if (nodes.size() == links.size()) {
            nodes.add(anonymous());
          }
          links.add(group(inner));
        }
        default -> {} // A quantifier, taken with its relationship.
      }
    }
    if (nodes.size() == links.size()) {
      nodes.add(anonymous());
    }
    return conversion.at(
        context, new PathPattern(name, Selector.ALL, List.copyOf(nodes), List.copyOf(links)));
  }

  private Node node(NodePatternContext context) {
    if (matching) {
      conversion.step(context);
    }
    predicate(context.expression());
    return conversion.at(
        context,
        new Node(
            variable(context.variable()),
            labels(context.labelExpression()),
            properties(context.properties())));
  }

  private Relationship relationship(RelationshipPatternContext context) {

    if (context.pathLength() != null && context.expression() != null) {
      throw conversion.invalid(
          context.expression(), "A variable-length relationship cannot have its own WHERE");
    }
    predicate(context.expression());
    boolean left = context.leftArrow() != null;
    boolean right = context.rightArrow() != null;
    return conversion.at(
        context,
        new Relationship(
            variable(context.variable()),
            labels(context.labelExpression()),
            properties(context.properties()),
            left == right ? Arrow.EITHER : left ? Arrow.LEFT : Arrow.RIGHT,
            context.pathLength() == null ? null : repeat(context.pathLength(), 1)));
  }

  private Link quantified(RelationshipPatternContext context, QuantifierContext quantifier) {
    PatternConverter inner = new PatternConverter(conversion, matching);
    Relationship one = inner.relationship(context);
    PathPattern body =
        new PathPattern(null, Selector.ALL, List.of(anonymous(), anonymous()), List.of(one));
    Group group = group(context, body, inner.where(null), quantifier);
    if (group.where() != null) {
      return group;
    }
    return conversion.at(
        context,
        new Relationship(
            one.variable(), one.types(), one.properties(), one.arrow(), group.repeat()));
  }

  private Group group(ParenthesizedPathContext context) {
    PatternConverter inner = new PatternConverter(conversion, matching);
    PathPattern body = inner.pattern(context.pattern());
    inner.predicate(context.expression());
    return group(context, body, inner.where(null), context.quantifier());
  }

  private Group group(
      ParseTree context,
      PathPattern body,
      @Nullable Expression where,
      QuantifierContext quantifier) {
    boolean simple =
        body.variable() == null
            && body.selector().keepsAll()
            && !body.links().isEmpty()
            && body.links().stream()
                .allMatch(l -> l instanceof Relationship r && r.repeat() == null);
    if (!simple) {
      throw conversion.invalid(
          context, "A quantified pattern must be an unnamed chain of single relationships");
    }
    Repeat repeat =
        quantifier.PLUS() != null ? new Repeat(1, Repeat.UNBOUNDED) : repeat(quantifier, 0);
    if (repeat.max() < Math.max(1, repeat.min())) {
      throw conversion.invalid(
          quantifier,
          "A quantifier's upper bound must be at least 1, and not below its lower bound");
    }
    return conversion.at(context, new Group(body, where, repeat));
  }

  /** Reads {@code *}, {@code *2}, {@code *1..3}, <code>{2}</code>, <code>{1,}</code> and so on. */
  private Repeat repeat(ParserRuleContext context, int defaultMin) {
    int min = defaultMin;
    int max = Repeat.UNBOUNDED;
    boolean range = false;
    for (ParseTree child : context.children) {
      switch (((TerminalNode) child).getSymbol().getType()) {
        case Cypher25Lexer.DOTDOT, Cypher25Lexer.COMMA -> {
          range = true;
          max = Repeat.UNBOUNDED;
        }
        case Cypher25Lexer.UNSIGNED_DECIMAL_INTEGER -> {
          max = Literals.bound(conversion, child);
          min = range ? min : max;
        }
        default -> {}
      }
    }
    return new Repeat(min, max);
  }

  private void predicate(@Nullable ExpressionContext context) {
    if (context == null) {
      return;
    }
    if (!matching) {
      throw conversion.invalid(context, "A pattern in CREATE or MERGE cannot have a WHERE");
    }
    predicates.add(conversion.expression(context));
  }

  private static Node anonymous() {
    return new Node(null, null, null);
  }

  private @Nullable String variable(@Nullable VariableContext context) {
    return context == null ? null : conversion.name(context);
  }

  private @Nullable LabelExpression labels(@Nullable LabelExpressionContext context) {
    return context == null
        ? null
        : new LabelConverter(conversion).convert(context.labelExpression4());
  }

  private @Nullable Expression properties(@Nullable PropertiesContext context) {
    if (matching && context != null && context.map() != null) {
      context.map().propertyKeyName().forEach(conversion::step);
      return conversion.at(
          context.map(),
          new AtomConverter(conversion)
              .map(context.map(), (first, second) -> both(context, first, second)));
    }
    return context == null ? null : new AtomConverter(conversion).convert(context.getChild(0));
  }

  /** A property that is named twice must equal both values, and none equals null. */
  private Expression both(ParseTree where, Expression first, Expression second) {
    if (Expressions.size(first) > Limits.HEIGHT) {
      throw conversion.invalid(where, "A property is named too often in one pattern");
    }
    return new OperatorConverter(conversion)
        .shared(
            second,
            value ->
                new Expression.Case(
                    List.of(
                        new Expression.When(
                            new Expression.Binary(BinaryOperator.EQUAL, first, value), value)),
                    new Expression.Literal(null)));
  }
}
