package keystone.proxy.access;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.access.Action;
import keystone.model.access.Privilege.Target;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.catalog.Unique;
import keystone.model.read.Filter;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Graph;

/**
 * Holds a schema command against a user's rights. One who does not administer the whole database
 * manages the indexes and constraints only of its own labels and types: those that it may create,
 * and read whole.
 */
public record SchemaRights(Clearance clearance, Graph graph) {
  public void require(SchemaCommand command) {
    Catalog catalog = graph.draftCatalog();
    switch (command) {
      case SchemaCommand.CreateIndex index ->
          requireOwn(
              Action.CREATE_INDEX, index.onEdges(), index.labelsOrTypes(), index.properties());
      case SchemaCommand.DropIndex drop -> {
        clearance.require(Action.DROP_INDEX, "change the schema");
        catalog.declaredIndexes().stream()
            .filter(index -> index.name().equals(drop.name()))
            .forEach(index ->
                requireOwn(
                    Action.DROP_INDEX, index.onEdges(), catalog.subjectsOf(index), List.of()));
      }
      case SchemaCommand.CreateConstraint constraint -> {
        requireOwn(
            Action.CREATE_CONSTRAINT,
            constraint.type().onEdges(),
            List.of(constraint.label()),
            constraint.properties());
        noteBuild(constraint);
      }
      case SchemaCommand.DropConstraint drop -> {
        clearance.require(Action.DROP_CONSTRAINT, "change the schema");
        Unique unique = catalog.unique(drop.name());
        if (unique != null) {
          requireOwn(
              Action.DROP_CONSTRAINT,
              unique.type().onEdges(),
              List.of(unique.subject(catalog)),
              List.of());
        }
        catalog.keys().stream()
            .filter(key -> key.name().equals(drop.name()))
            .forEach(key -> requireDrop(key, catalog, clearance));
      }
    }
  }

  /** Releasing a key takes this too, whatever statement does it. */
  public static void requireDrop(Catalog.Key key, Catalog catalog, Clearance clearance) {
    if (!administersAll(Action.DROP_CONSTRAINT, clearance)) {
      requireOwn(Element.vertex(catalog.labels().name(key.label())), clearance);
    }
  }

  /** Throws unless the user has the privilege at all. */
  private static boolean administersAll(Action action, Clearance clearance) {
    clearance.require(action, "change the schema");
    return clearance.uses(Action.ALL_DBMS_PRIVILEGES, "change the schema");
  }

  private static void requireOwn(Element element, Clearance clearance) {
    clearance.require(
        "change the schema of "
            + element
            + ", which takes the rights to create them and to read them whole",
        rights -> rights.allowsAll(List.of(Action.CREATE, Action.TRAVERSE, Action.READ), element));
  }

  private void requireOwn(
      Action action, boolean onEdges, List<String> names, List<String> properties) {
    if (administersAll(action, clearance)) {
      return;
    }
    for (String name : names) {
      Element element = onEdges ? Element.edge(name) : Element.vertex(name);
      requireOwn(element, clearance);
      if (action == Action.CREATE_CONSTRAINT && !seesAll(onEdges, name, properties)) {
        throw Rights.forbidden(
            "constrain " + element + ", since some of them can be hidden from it");
      }
    }
    // Here, so that they count against the team.
    Catalog catalog = graph.catalog();
    List<String> subjects = (onEdges ? catalog.types() : catalog.labels()).missing(names);
    List<String> keys = catalog.properties().missing(properties);
    if (!subjects.isEmpty() || !keys.isEmpty()) {
      graph.createTokens(onEdges ? List.of() : subjects, onEdges ? subjects : List.of(), keys);
    }
  }

  /** A constraint's build reads as the system, and tells of the elements that break it. */
  private void noteBuild(SchemaCommand.CreateConstraint constraint) {
    Catalog catalog = graph.catalog();
    Set<Integer> told = toldBy(constraint.properties()).boxed().collect(Collectors.toSet());
    if (constraint.type().onEdges()) {
      clearance.noteRead(
          Target.RELATIONSHIP, catalog.types().token(constraint.label()), told::contains, catalog);
    } else {
      carriersOf(constraint.label())
          .forEach(carrier -> clearance.noteRead(Target.NODE, carrier, told::contains, catalog));
    }
  }

  private boolean seesAll(boolean onEdges, String name, List<String> properties) {
    if (onEdges) {
      return graph.visibility().showsAllVertices(ReadSpec.ANY_LABEL, Filter.KEY);
    }
    int[] told = toldBy(properties).toArray();
    return carriersOf(name).allMatch(carrier -> graph.visibility().showsAllVertices(carrier, told));
  }

  private IntStream toldBy(List<String> properties) {
    return IntStream.concat(
        IntStream.of(Filter.KEY),
        properties.stream().mapToInt(graph.catalog().properties()::token));
  }

  private IntStream carriersOf(String label) {
    Catalog catalog = graph.catalog();
    return IntStream.concat(
        IntStream.of(catalog.labels().token(label)),
        LabelMarks.giving(label, catalog.labels(), catalog.properties()).stream()
            .mapToInt(LabelMarks.Mark::carrier));
  }
}
