package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.cypher.ast.Assignment;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.LabelExpression;
import keystone.cypher.ast.PathPattern;
import keystone.cypher.ast.Projection;
import keystone.cypher.ast.Query;
import keystone.cypher.function.ScalarFunction;
import keystone.model.Strings;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CallClauseContext;

/**
 * Converts the calls by which programs such as LangChain give dynamic labels and types. Each
 * becomes a subquery with the clause that says the same.
 */
final class ApocWrites {
  private static final Expression NOTHING = new Expression.MapLiteral(Map.of());

  private final Conversion conversion;
  private final CallClauseContext call;
  private final Expression.Variable element;
  private final List<Projection.Item> boundFirst = new ArrayList<>();

  ApocWrites(Conversion conversion, CallClauseContext call) {
    this.conversion = conversion;
    this.call = call;
    this.element = new Expression.Variable(conversion.hiddenName(call));
  }

  /** Null if the name is not one of theirs. */
  @Nullable Clause convert(String name) {
    return switch (Strings.lowerAscii(name)) {
      case "apoc.merge.node" -> subquery("node", mergeNode(arguments(2, 4)));
      case "apoc.merge.relationship" -> subquery("rel", mergeRelationship(arguments(5, 6)));
      case "apoc.create.addlabels" -> subquery("node", addLabels(arguments(2, 2)));
      default -> null;
    };
  }

  private List<Clause> mergeNode(List<Expression> given) {
    if (given.get(1).equals(NOTHING)) {
      throw conversion.invalid(call, "Merging a node takes at least one identifying property");
    }
    PathPattern.Node node =
        new PathPattern.Node(
            element.name(),
            new LabelExpression.Dynamic(given.get(0), false),
            identity(given.get(1)));
    return List.of(merge(List.of(node), List.of(), given.get(2), given.get(3)));
  }

  private List<Clause> mergeRelationship(List<Expression> given) {
    List<PathPattern.Node> ends =
        Stream.of(0, 4)
            .map(at -> new PathPattern.Node(bound(given.get(at)).name(), null, null))
            .toList();
    PathPattern.Link edge =
        new PathPattern.Relationship(
            element.name(),
            new LabelExpression.Dynamic(given.get(1), false),
            identity(given.get(2)),
            PathPattern.Arrow.RIGHT,
            null);
    return List.of(merge(ends, List.of(edge), given.get(3), given.get(5)));
  }

  private List<Clause> addLabels(List<Expression> given) {
    Expression labels = bound(unlessNull(given.get(1), new Expression.ListLiteral(List.of())));
    return List.of(
        new Clause.Unwind(given.get(0), element.name()),
        new Clause.Update(List.of(new Assignment.SetDynamicLabels(element, labels, true))));
  }

  /** A variable for an argument, which gets its value before the call writes anything. */
  private Expression.Variable bound(Expression argument) {
    String name = conversion.hiddenName(List.of(call, boundFirst.size()));
    boundFirst.add(new Projection.Item(argument, name, true));
    return new Expression.Variable(name);
  }

  private static Expression unlessNull(Expression value, Expression otherwise) {
    return new Expression.FunctionCall(ScalarFunction.COALESCE, List.of(value, otherwise));
  }

  private Clause merge(
      List<PathPattern.Node> nodes,
      List<PathPattern.Link> links,
      Expression onCreate,
      Expression onMatch) {
    return new Clause.Merge(
        new PathPattern(null, PathPattern.Selector.ALL, nodes, links),
        adding(onCreate),
        adding(onMatch));
  }

  private List<Assignment> adding(Expression properties) {
    return properties.equals(NOTHING)
        ? List.of()
        : List.of(
            new Assignment.SetProperties(element, bound(unlessNull(properties, NOTHING)), false));
  }

  private Expression identity(Expression properties) {
    if (properties instanceof Expression.MapLiteral) {
      return properties;
    }
    throw conversion.unsupported(
        call, "Merging on properties that are not written out, as in {id: row.id},");
  }

  /** Those that are left out are empty maps. */
  private List<Expression> arguments(int least, int most) {
    if (call.procedureArgument().size() < least || call.procedureArgument().size() > most) {
      throw conversion.invalid(
          call, "Wrong number of arguments for procedure " + call.procedureName().getText());
    }
    return Stream.concat(
            call.procedureArgument().stream()
                .map(given -> conversion.expression(given.expression())),
            Stream.generate(() -> NOTHING))
        .limit(most)
        .toList();
  }

  private Clause subquery(String column, List<Clause> body) {
    List<Clause.Yield> yields =
        call.procedureResultItem().stream()
            .map(item -> new CallConverter(conversion).yielded(item.variable()))
            .toList();
    if (yields.size() != 1 || !yields.getFirst().column().equals(column)) {
      throw conversion.invalid(call, "This procedure must be followed by YIELD " + column);
    }
    String name = yields.getFirst().variable();
    List<Clause> clauses = new ArrayList<>(body);
    if (!boundFirst.isEmpty()) {
      clauses.addFirst(new Clause.With(Projection.of(false, List.copyOf(boundFirst)), null));
    }
    clauses.add(
        new Clause.With(
            Projection.of(false, List.of(new Projection.Item(element, name, true))),
            conversion.clauses().where(call.whereClause())));
    clauses.add(new Clause.Return(Projection.of(List.of(name))));
    return new Clause.CallSubquery(
        call.OPTIONAL() != null,
        Clause.Importing.EVERYTHING,
        List.of(),
        new Query.Single(clauses),
        null);
  }
}
