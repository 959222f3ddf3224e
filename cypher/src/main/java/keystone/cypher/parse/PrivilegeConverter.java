package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.Expression;
import keystone.model.Strings;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.GraphQualifierContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.GraphQualifierTokenContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.LabelsResourceContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.NonEmptyStringListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ParameterContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PrivilegeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PropertiesResourceContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicAliasNameOrParameterContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UserQualifierContext;

/** Converts what stands between GRANT and TO into one privilege for each name and property. */
final class PrivilegeConverter {
  private static final Set<String> DATABASES = Set.of("neo4j", "keystone");

  private final Conversion conversion;
  private final List<String> words = new ArrayList<>();
  private List<Target> targets = List.of(Target.EVERYTHING);
  private List<String> names = List.of();
  private List<String> properties = List.of();
  private Action.Scope scope = Action.Scope.DBMS;
  private boolean pastOn;

  private PrivilegeConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  /** The action, targets, names and properties, as {@code keystone.setPrivileges} takes them. */
  static List<Expression> arguments(
      PrivilegeContext context, boolean denies, Conversion conversion) {
    PrivilegeConverter parts = new PrivilegeConverter(conversion);
    parts.visit(context);
    Action action = parts.action(context);
    if (denies && action == Action.MERGE) {
      throw conversion.invalid(context, "MERGE cannot be denied. Deny CREATE or SET PROPERTY");
    }
    boolean onUsers =
        action == Action.IMPERSONATE || Action.TRANSACTION_MANAGEMENT.includes(action);
    List<Target> targets = onUsers ? List.of(Target.USER) : parts.targets;
    return List.of(
        new Expression.Literal(action.name()),
        texts(targets.stream().map(Target::name).toList()),
        texts(parts.names),
        texts(parts.properties));
  }

  private static Expression texts(List<String> texts) {
    return new Expression.ListLiteral(
        texts.stream().<Expression>map(Expression.Literal::new).toList());
  }

  private void visit(ParseTree part) {
    switch (part) {
      case PropertiesResourceContext resource ->
          properties = namesIn(resource.nonEmptyStringList());
      case LabelsResourceContext resource -> {
        targets = List.of(Target.NODE);
        names = namesIn(resource.nonEmptyStringList());
      }
      case GraphQualifierContext qualifier -> qualify(qualifier);
      case UserQualifierContext users ->
          names =
              users.userNames() == null
                  ? List.of()
                  : users
                      .userNames()
                      .symbolicNameOrStringParameterList()
                      .commandNameExpression()
                      .stream()
                      .map(user -> written(user, user.parameter()))
                      .toList();
      case SymbolicAliasNameOrParameterContext database -> {
        if (!DATABASES.contains(Strings.lowerAscii(written(database, database.parameter())))) {
          throw conversion.invalid(
              database, "A cluster holds one graph, named neo4j. Write that, or *");
        }
      }
      case TerminalNode token -> note(token.getText().toUpperCase(Locale.ROOT));
      default -> {
        for (int i = 0; i < part.getChildCount(); i++) {
          visit(part.getChild(i));
        }
      }
    }
  }

  private void note(String word) {
    if (pastOn) {
      scope =
          word.startsWith("GRAPH")
              ? Action.Scope.GRAPH
              : word.startsWith("DATABASE") ? Action.Scope.DATABASE : scope;
    } else if (word.equals("ON")) {
      pastOn = true;
    } else {
      words.add(
          word.replaceAll("^(INDEX|CONSTRAINT|LABEL|TYPE|NAME|TRANSACTION|PASSWORD)E?S$", "$1"));
    }
  }

  private void qualify(GraphQualifierContext qualifier) {
    if (qualifier.FOR() != null) {
      throw conversion.unsupported(qualifier, "A privilege that depends on a property's value");
    }
    GraphQualifierTokenContext kind = qualifier.graphQualifierToken();
    targets =
        kind == null || kind.elementToken() != null
            ? List.of(Target.NODE, Target.RELATIONSHIP)
            : List.of(kind.nodeToken() != null ? Target.NODE : Target.RELATIONSHIP);
    names = namesIn(qualifier.nonEmptyStringList());
  }

  private Action action(PrivilegeContext context) {
    String written = String.join(" ", words);
    String full =
        switch (written) {
          case "ALL", "ALL PRIVILEGES" -> "ALL " + scope + " PRIVILEGES";
          case "INDEX", "CONSTRAINT", "NAME", "TRANSACTION" -> written + " MANAGEMENT";
          case "CREATE NEW LABEL" -> Action.CREATE_NEW_NODE_LABEL.words();
          case "CREATE NEW TYPE" -> Action.CREATE_NEW_RELATIONSHIP_TYPE.words();
          case "CREATE NEW NAME" -> Action.CREATE_NEW_PROPERTY_NAME.words();
          default -> written;
        };
    return Stream.of(Action.values())
        .filter(each -> each.words().equals(full) && each.scope() == scope)
        .findAny()
        .orElseThrow(
            () -> conversion.unsupported(context, "The privilege " + written + " ON " + scope));
  }

  /** None stands for all. */
  private List<String> namesIn(@Nullable NonEmptyStringListContext list) {
    return list == null
        ? List.of()
        : list.symbolicNameString().stream().map(conversion::tokenName).toList();
  }

  private String written(ParseTree name, @Nullable ParameterContext parameter) {
    if (parameter != null) {
      throw conversion.unsupported(parameter, "A parameter within a privilege");
    }
    return conversion.name(name);
  }
}
