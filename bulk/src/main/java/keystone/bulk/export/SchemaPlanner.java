package keystone.bulk.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.export.ExportedSchema.Rule;
import keystone.bulk.export.ExportedSchema.Time;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Unique;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import keystone.wire.directory.UniqueCommand;

/**
 * Works out what a cluster lacks of an export's schema. What it has already stays as it is.
 * Catalogs are in the export's spelling.
 *
 * @param renaming gives the property that each of the export's is stored as
 */
record SchemaPlanner(ExportedSchema schema, UnaryOperator<String> renaming) {
  /**
   * What is to be added.
   *
   * @param settings of time properties and retentions
   * @param notes what to tell the user once it has been
   */
  record Plan(
      List<UniqueCommand.DeclareUnique> constraints,
      List<SessionCommand> indexes,
      List<SessionCommand> settings,
      List<String> notes) {
    boolean hasLike(Unique other) {
      return nameOfLike(other).isPresent();
    }

    Optional<String> nameOfLike(Unique other) {
      return constraints.stream()
          .filter(each -> other.isLike(each.type(), each.label(), each.properties()))
          .map(UniqueCommand.DeclareUnique::name)
          .findFirst();
    }
  }

  /** Gives every name in the schema a token, which {@link #plan} needs. */
  void defineNames(ImportTarget target) {
    schema
        .constraints()
        .forEach(each ->
            define(target, each.type().onEdges(), List.of(each.labelOrType()), each.properties()));
    schema
        .rules()
        .forEach(each ->
            define(target, each.kind().isOnEdges(), each.labelsOrTypes(), each.properties()));
    schema
        .times()
        .forEach(each -> define(target, true, List.of(each.type()), List.of(each.property())));
  }

  Plan plan(Catalog catalog) {
    Plan plan =
        new Plan(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Set<String> taken = ClusterImportTarget.takenNames(catalog);
    schema.constraints().forEach(each -> add(each, catalog, taken, plan));
    schema.keys().forEach(each -> add(each, catalog, taken, plan));
    schema.rules().forEach(each -> add(each, catalog, taken, plan));
    schema.times().forEach(each -> add(each, catalog, plan));
    return plan;
  }

  private void define(
      ImportTarget target, boolean onEdges, List<String> subjects, List<String> properties) {
    target.defineNames(
        onEdges ? List.of() : subjects,
        onEdges ? subjects : List.of(),
        properties.stream().map(renaming).toList());
  }

  private void add(
      ExportedSchema.Constraint exported, Catalog catalog, Set<String> taken, Plan plan) {
    ConstraintType type = exported.type();
    int subject =
        (type.onEdges() ? catalog.types() : catalog.labels()).token(exported.labelOrType());
    List<Integer> properties = tokensOf(exported.properties(), catalog);
    if (plan.constraints.stream()
        .anyMatch(each ->
            each.type().equals(type)
                && each.label() == subject
                && each.properties().equals(properties))) {
      // As a part of a key.
      return;
    }
    Optional<Unique> like =
        catalog.declaredUniques().stream()
            .filter(each -> each.isLike(type, subject, properties))
            .findAny();
    String name = nameFor(exported.name(), like.map(Unique::name), taken, plan);
    if (like.isEmpty()) {
      plan.constraints.add(new UniqueCommand.DeclareUnique(name, type, subject, properties, true));
    } else if (!like.get().type().valueTypes().equals(type.valueTypes())) {
      throw conflict(exported.name(), name);
    } else if (type.requiresValues() && !like.get().type().requiresValues()) {
      addPresence(exported, catalog, taken, plan);
    }
  }

  /** The load declares it, unless the cluster has a constraint in its place. */
  private void add(ExportedSchema.Key exported, Catalog catalog, Set<String> taken, Plan plan) {
    int label = catalog.labels().token(exported.label());
    List<String> names = List.of(exported.property());
    ConstraintType type = new ConstraintType(ConstraintType.Kind.KEY, false, List.of());
    if (exported.origin() == Catalog.Key.Origin.IS_KEY
        && Stream.concat(
                catalog.keys().stream().map(Unique::of), catalog.declaredUniques().stream())
            .anyMatch(each ->
                each.isLike(type, label, tokensOf(names, catalog))
                    && !each.type().requiresValues())) {
      addPresence(
          new ExportedSchema.Constraint(exported.name(), type, exported.label(), names),
          catalog,
          taken,
          plan);
    }
  }

  /** Adds what an IS KEY has beyond the cluster's IS UNIQUE. */
  private void addPresence(
      ExportedSchema.Constraint key, Catalog catalog, Set<String> taken, Plan plan) {
    ConstraintType present =
        new ConstraintType(ConstraintType.Kind.EXISTENCE, key.type().onEdges(), List.of());
    for (String property : key.properties()) {
      ExportedSchema.Constraint part =
          new ExportedSchema.Constraint(
              key.name() + "_" + property, present, key.labelOrType(), List.of(property));
      add(part, catalog, taken, plan);
    }
    plan.notes.add(
        "The cluster has IS UNIQUE where the export's %s has IS KEY, so IS NOT NULL stands for the rest."
            .formatted(key.name()));
  }

  private static BulkException conflict(String exported, String own) {
    return new BulkException(
        "the export's %s differs from the cluster's %s, on the same properties. Drop that, or pass --skip-schema to load the rows alone."
            .formatted(exported, own));
  }

  private void add(Rule exported, Catalog catalog, Set<String> taken, Plan plan) {
    boolean onEdges = exported.kind().isOnEdges();
    List<Integer> properties = tokensOf(exported.properties(), catalog);
    Optional<Index> like =
        catalog.declaredIndexes().stream()
            .filter(each ->
                each.isLike(exported.type().kind(), onEdges, properties)
                    && Set.copyOf(catalog.subjectsOf(each))
                        .equals(Set.copyOf(exported.labelsOrTypes())))
            .findAny();
    String name = nameFor(exported.name(), like.map(Index::name), taken, plan);
    if (like.isPresent() && !like.get().type().equals(exported.type())) {
      throw conflict(exported.name(), name);
    }
    if (like.isEmpty()) {
      List<Integer> subjects =
          exported.labelsOrTypes().stream()
              .map((onEdges ? catalog.types() : catalog.labels())::token)
              .toList();
      plan.indexes.add(
          new IndexCommand.CreateIndex(name, exported.type(), onEdges, subjects, properties));
    }
  }

  private void add(Time exported, Catalog catalog, Plan plan) {
    String name = renaming.apply(exported.property());
    int type = catalog.types().token(exported.type());
    int property = catalog.properties().token(name);
    TimeProperty own = catalog.time(type);
    if (own == null) {
      plan.settings.add(new TimeCommand.SetTimeProperty(type, property, exported.recentWindow()));
    } else if (own.property() != property) {
      plan.notes.add(
          "%s keeps its time property %s. The export's is %s, and that is not applied, nor any retention."
              .formatted(exported.type(), catalog.properties().name(own.property()), name));
      return;
    }
    Retention retention = exported.retention();
    if (retention == null) {
      return;
    }
    Retention kept = own == null ? null : own.retention();
    if (kept == null) {
      plan.settings.add(new TimeCommand.SetRetention(type, property, retention));
    }
    plan.notes.add(
        Objects.requireNonNullElse(kept, retention).equals(retention)
            ? "The retention of %s is stopped, so nothing expires by it. To start it: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention))
            : "%s keeps the retention that it has. For the export's: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention)));
  }

  private List<Integer> tokensOf(List<String> properties, Catalog catalog) {
    return properties.stream().map(renaming).map(catalog.properties()::token).toList();
  }

  /** Takes the name of what the cluster has that is like it, if anything. */
  private static String nameFor(
      String exported, Optional<String> equal, Set<String> taken, Plan plan) {
    String name = equal.orElseGet(() -> ClusterImportTarget.freeName(exported, taken));
    taken.add(name);
    if (!name.equals(exported)) {
      plan.notes.add("The export's %s is named %s in this cluster.".formatted(exported, name));
    }
    return name;
  }

  private static String callFor(String type, String property, Retention retention) {
    return "CALL keystone.setRetention(%s, %s, duration({seconds: %d}), {unit: '%s', dropLateEdges: %b, allowOtherTimes: %b})"
        .formatted(
            literal(type),
            literal(property),
            retention.seconds(),
            retention.unit().label(),
            retention.rules().dropsLateEdges(),
            retention.rules().allowsOtherTimes());
  }

  private static String literal(String spelling) {
    return "'" + NameEscapes.unescape(spelling).replace("\\", "\\\\").replace("'", "\\'") + "'";
  }
}
