package keystone.query.procedure;

import static java.util.stream.Collectors.joining;

import java.util.List;
import keystone.cypher.TokenNames;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.Unique;

/** The commands that would make an index or a constraint again, as Neo4j writes them. */
final class CreateStatements {
  private CreateStatements() {}

  static String of(Unique constraint, Catalog catalog) {
    ConstraintType type = constraint.type();
    String rule =
        switch (type.kind()) {
          case UNIQUE -> "IS UNIQUE";
          case KEY -> "IS KEY";
          case EXISTENCE -> "IS NOT NULL";
          case TYPE -> "IS :: " + type.valueType();
        };
    Catalog.Key key = type.onEdges() ? null : catalog.key(constraint.label());
    boolean couldBeKey =
        type.hasEntries() && !type.onEdges() && constraint.properties().size() == 1;
    boolean isKey = key != null && key.name().equals(constraint.name());
    return "CREATE CONSTRAINT %s FOR %s REQUIRE (%s) %s%s"
        .formatted(
            TokenNames.quoted(constraint.name()),
            pattern(type.onEdges(), List.of(constraint.subject(catalog))),
            properties(type.onEdges(), constraint.properties(), catalog),
            rule,
            couldBeKey && !isKey ? " OPTIONS {key: false}" : "");
  }

  static String of(Index index, Catalog catalog) {
    IndexKind kind = index.type().kind();
    String properties = properties(index.onEdges(), index.properties(), catalog);
    String settings =
        index.type().settings().entrySet().stream()
            .map(each ->
                TokenNames.quoted(each.getKey())
                    + ": "
                    + (each.getValue() instanceof String word ? "'" + word + "'" : each.getValue()))
            .collect(joining(","));
    return "CREATE %s INDEX %s FOR %s ON %s%s"
        .formatted(
            kind,
            TokenNames.quoted(index.name()),
            pattern(index.onEdges(), catalog.subjectsOf(index)),
            kind == IndexKind.FULLTEXT ? "EACH [" + properties + "]" : "(" + properties + ")",
            settings.isEmpty() ? "" : " OPTIONS {indexConfig: {" + settings + "}}");
  }

  private static String pattern(boolean onEdges, List<String> subjects) {
    String names = subjects.stream().map(TokenNames::quoted).collect(joining("|"));
    return onEdges ? "()-[r:" + names + "]-()" : "(n:" + names + ")";
  }

  private static String properties(boolean onEdges, List<Integer> tokens, Catalog catalog) {
    return tokens.stream()
        .map(token -> (onEdges ? "r." : "n.") + TokenNames.quoted(catalog.properties().name(token)))
        .collect(joining(", "));
  }
}
