package keystone.query.procedure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.query.batch.Columns;

/** The procedures about the graph's names, its constraints and the order of its edges. */
final class SchemaProcedures {
  private static final String PROPERTY_COLUMNS =
      "propertyName: STRING OR NULL, propertyTypes: LIST<STRING> OR NULL, mandatory: BOOLEAN)";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "db.labels() (label: STRING)",
              "Every label that was ever written.",
              call -> names(labels(call.catalog()), call.visibility()::listsLabel)),
          Definition.of(
              Access.READ,
              "db.relationshipTypes() (relationshipType: STRING)",
              "Every type of edge that was ever written.",
              call ->
                  names(
                      call.catalog().types(),
                      type -> call.visibility().showsEdges(call.catalog().types().token(type)))),
          Definition.of(
              Access.READ,
              "db.propertyKeys() (propertyKey: STRING)",
              "Every property's name that was ever written.",
              SchemaProcedures::propertyKeys),
          Definition.of(
              Access.READ,
              "db.schema.nodeTypeProperties() (nodeType: STRING, nodeLabels: LIST<STRING>, "
                  + PROPERTY_COLUMNS,
              "The properties that vertices have, by label.",
              call -> SchemaSurvey.ofVertices(call.execution()).stream()),
          Definition.of(
              Access.READ,
              "db.schema.relTypeProperties() (relType: STRING, " + PROPERTY_COLUMNS,
              "The properties that edges have, by type.",
              call -> SchemaSurvey.ofEdges(call.execution()).stream()),
          Definition.of(
              Access.READ,
              "keystone.constraints() (id: INTEGER, name: STRING, type: STRING, entityType: STRING,"
                  + " labelsOrTypes: LIST<STRING>, properties: LIST<STRING>, isKey: BOOLEAN)",
              "What SHOW CONSTRAINTS calls.",
              call -> constraints(call.catalog(Action.SHOW_CONSTRAINT)).stream()),
          Definition.of(
              Access.READ,
              "keystone.checkConstraint(name: STRING)"
                  + " (vertices: INTEGER, entries: INTEGER, missing: INTEGER, stray: INTEGER)",
              "Compares a unique constraint's entries with a scan.",
              call -> Stream.of(EntryCheck.run(call.execution(), call.name(0)))),
          Definition.action(
              Access.SCHEMA,
              "keystone.setTimeProperty(type: STRING, property: STRING, recentWindow?: INTEGER)",
              "Keeps a type's edges in order of a property. The window is in that property's unit.",
              call ->
                  call.management()
                      .setTimeProperty(call.name(0), call.name(1), window(call.integer(2, 0)))),
          Definition.of(
              Access.READ,
              "keystone.timeProperties()"
                  + " (relationshipType: STRING, property: STRING, recentWindow: INTEGER)",
              "The types whose edges are kept in order of time.",
              call -> timeProperties(call.catalog())));

  private SchemaProcedures() {}

  static Stream<List<String>> propertyKeys(Call call) {
    Tokens all = call.catalog().properties();
    return names(all, name -> call.visibility().listsProperty(all.token(name)));
  }

  private static Tokens labels(Catalog catalog) {
    return catalog
        .labels()
        .with(
            LabelMarks.all(catalog.labels(), catalog.properties()).stream()
                .map(LabelMarks.Mark::label)
                .toList());
  }

  /** No mark, nor the empty name that stands for "no label". */
  private static Stream<List<String>> names(Tokens tokens, Predicate<String> listed) {
    return tokens.names().stream()
        .filter(name -> !name.isEmpty() && !LabelMarks.isHidden(name) && listed.test(name))
        .map(List::of);
  }

  private static Stream<List<?>> timeProperties(Catalog catalog) {
    return catalog.timeProperties().stream()
        .map(time ->
            List.of(
                catalog.types().name(time.type()),
                catalog.properties().name(time.property()),
                time.recentWindow()));
  }

  private static List<List<?>> constraints(Catalog catalog) {
    List<List<?>> all = new ArrayList<>();
    for (Catalog.Key key : catalog.keys()) {
      all.add(
          List.of(
              (long) key.label(),
              key.name(),
              key.saysKey() ? "NODE_KEY" : "UNIQUENESS",
              "NODE",
              List.of(catalog.labels().name(key.label())),
              List.of(catalog.properties().name(key.property())),
              true));
    }
    for (Unique unique : catalog.uniques()) {
      if (unique.isReady()) {
        // A key's id is its label's token.
        all.add(
            List.of(
                (long) NameLimits.MAX_NAMES + unique.id(),
                unique.name(),
                "UNIQUENESS",
                "NODE",
                List.of(catalog.labels().name(unique.label())),
                unique.properties().stream().map(catalog.properties()::name).toList(),
                false));
      }
    }
    return all;
  }

  private static long window(long length) {
    if (length < 0) {
      throw Columns.mismatch("an integer that is not negative", length);
    }
    return length;
  }
}
