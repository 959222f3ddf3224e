package keystone.bulk.export;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.export.ExportedSchema.Kind;
import keystone.bulk.export.ExportedSchema.Rule;
import keystone.bulk.export.ExportedSchema.Time;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.proxy.schema.UniqueBuilds;
import keystone.wire.directory.SessionCommand;

/**
 * Gives a cluster an export's constraints, indexes and time properties, before the rows. The import
 * then checks the constraints and orders the edges, and no kill can leave the rows without their
 * schema. What the cluster has already stays as it is, so a second run adds only what is missing.
 */
final class SchemaImport {
  private final ClusterSession session;
  private final ImportTarget target;
  private final UnaryOperator<String> renaming;
  private final Deque<SessionCommand> undoing = new ArrayDeque<>();
  private final List<String> notes = new ArrayList<>();
  private int constraints;
  private int indexes;
  private int timeProperties;

  /** The renaming gives the property that each of the export's is stored as. */
  SchemaImport(ClusterSession session, ImportTarget target, UnaryOperator<String> renaming) {
    this.session = session;
    this.target = target;
    this.renaming = renaming;
  }

  /** Returns what to tell the user once the rows are loaded too. */
  List<String> apply(ExportedSchema schema) {
    schema.rules().forEach(this::create);
    schema.times().forEach(this::declare);
    if (!undoing.isEmpty()) {
      notes.addFirst(
          "Created unique constraints: %d, indexes: %d, time properties: %d."
              .formatted(constraints, indexes, timeProperties));
    }
    return notes;
  }

  /** Removes what {@link #apply} has made. */
  void undo() {
    undoing.forEach(this::change);
  }

  private void create(Rule exported) {
    boolean onEdges = exported.kind().isOnEdges();
    List<String> subject = exported.labelsOrTypes();
    List<String> names = exported.properties().stream().map(renaming).toList();
    Catalog catalog =
        target.defineNames(onEdges ? List.of() : subject, onEdges ? subject : List.of(), names);
    Optional<Rule> equal =
        Stream.concat(
                catalog.declaredUniques().stream()
                    .map(each -> ExportedSchema.ruleOf(each, catalog)),
                catalog.declaredIndexes().stream()
                    .map(each -> ExportedSchema.ruleOf(each, catalog)))
            .filter(rule ->
                rule.equals(
                    new Rule(exported.kind(), rule.name(), exported.type(), subject, names)))
            .findAny();
    String name =
        equal
            .map(Rule::name)
            .orElseGet(() -> ClusterImportTarget.freeName(exported.name(), catalog));
    if (!name.equals(exported.name())) {
      notes.add("The export's %s is named %s in this cluster.".formatted(exported.name(), name));
    }
    if (equal.isPresent()) {
      return;
    }
    List<Integer> tokens =
        subject.stream().map((onEdges ? catalog.types() : catalog.labels())::token).toList();
    List<Integer> properties = names.stream().map(catalog.properties()::token).toList();
    if (exported.kind() == Kind.UNIQUE) {
      createUnique(new SessionCommand.DeclareUnique(name, tokens.getFirst(), properties));
    } else {
      change(new SessionCommand.CreateIndex(name, exported.type(), onEdges, tokens, properties));
      undoing.push(new SessionCommand.DropIndex(name));
      indexes++;
    }
  }

  private void createUnique(SessionCommand.DeclareUnique unique) {
    try {
      session.run(cluster -> UniqueBuilds.create(cluster, unique));
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED) {
        throw e;
      }
      throw new BulkException(
          "the cluster's own vertices break the export's constraint %s. %s. To load the rows alone, pass --skip-schema."
              .formatted(unique.name(), e.getMessage()),
          e);
    }
    Stream.ofNullable(target.catalog().unique(unique.name()))
        .forEach(made -> undoing.push(new SessionCommand.DropUnique(made.id(), true)));
    constraints++;
  }

  private void declare(Time exported) {
    String name = renaming.apply(exported.property());
    Catalog catalog = target.defineNames(List.of(), List.of(exported.type()), List.of(name));
    int type = catalog.types().token(exported.type());
    int property = catalog.properties().token(name);
    TimeProperty own = catalog.time(type);
    if (own == null) {
      change(new SessionCommand.SetTimeProperty(type, property, exported.recentWindow()));
      undoing.push(new SessionCommand.SetTimeProperty(type, Catalog.UNKNOWN));
      timeProperties++;
    } else if (own.property() != property) {
      notes.add(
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
      change(new SessionCommand.SetRetention(type, property, retention));
      undoing.push(new SessionCommand.SetRetention(type, property, null));
    }
    notes.add(
        Objects.requireNonNullElse(kept, retention).equals(retention)
            ? "The retention of %s is stopped, so nothing expires by it. To start it: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention))
            : "%s keeps the retention that it has. For the export's: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention)));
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

  private void change(SessionCommand command) {
    session.run(cluster -> cluster.change(command));
  }
}
