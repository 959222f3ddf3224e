package keystone.query.procedure;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.access.Action;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.query.batch.Columns;
import org.jspecify.annotations.Nullable;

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
              "keystone.constraints(entityType?: STRING, kind?: STRING) (id: INTEGER, name: STRING, type: STRING, entityType: STRING,"
                  + " labelsOrTypes: LIST<STRING>, properties: LIST<STRING>, isKey: BOOLEAN,"
                  + " ownedIndex: STRING OR NULL, propertyType: STRING OR NULL, createStatement: STRING)",
              "What SHOW CONSTRAINTS calls.",
              SchemaProcedures::constraints),
          Definition.of(
              Access.READ,
              "keystone.checkConstraint(name: STRING)"
                  + " (vertices: INTEGER, entries: INTEGER, missing: INTEGER, stray: INTEGER)",
              "Compares a unique constraint's entries with a scan.",
              call -> Stream.of(EntryCheck.run(call.execution(), call.name(0)))),
          Definition.action(
              Access.SCHEMA,
              "keystone.releaseKey(name: STRING)",
              "Turns a label's key into an ordinary constraint of the same name, for good.",
              call -> call.management().releaseKey(call.name(0))),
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

  /** The arguments are parts of an entity type and of a type, such as REL and UNIQUE. */
  private static Stream<List<?>> constraints(Call call) {
    Catalog catalog = call.catalog(Action.SHOW_CONSTRAINT);
    Predicate<Unique> wanted =
        each ->
            entityTypeOf(each).contains(Objects.toString(call.argument(0), ""))
                && each.type().toString().contains(Objects.toString(call.argument(1), ""));
    return Stream.<List<?>>concat(
        KeyOrder.of(catalog, call.execution())
            .map(Unique::of)
            .filter(wanted)
            .map(key -> describe(key, true, catalog)),
        catalog.uniques().stream()
            .filter(Unique::isReady)
            .filter(wanted)
            .map(other -> describe(other, false, catalog)));
  }

  /** Keys are among them. */
  static Stream<Unique> declaredConstraints(Catalog catalog) {
    return Stream.concat(
        catalog.keys().stream().map(Unique::of), catalog.declaredUniques().stream());
  }

  private static List<?> describe(Unique constraint, boolean isKey, Catalog catalog) {
    ConstraintType type = constraint.type();
    return Arrays.<@Nullable Object>asList(
        isKey ? constraint.label() : (long) NameLimits.MAX_NAMES + constraint.id(),
        constraint.name(),
        type.toString(),
        entityTypeOf(constraint),
        List.of(constraint.subject(catalog)),
        constraint.properties().stream().map(catalog.properties()::name).toList(),
        isKey,
        type.hasEntries() ? constraint.name() : null,
        type.valueTypes().isEmpty() ? null : type.valueType(),
        CreateStatements.of(constraint, catalog));
  }

  private static String entityTypeOf(Unique constraint) {
    return constraint.type().element().toUpperCase(Locale.ROOT);
  }

  private static long window(long length) {
    if (length < 0) {
      throw Columns.mismatch("an integer that is not negative", length);
    }
    return length;
  }
}
