package keystone.bulk.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import keystone.bulk.BulkException;
import keystone.bulk.ImportTarget;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.export.ExportedSchema.Rule;
import keystone.bulk.export.ExportedSchema.Time;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Index;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Unique;
import keystone.proxy.schema.UniqueBuilds;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/**
 * Gives a cluster an export's constraints, indexes and time properties, before the rows. The import
 * then checks the constraints and orders the edges, and no kill can leave the rows without their
 * schema. What the cluster has already stays as it is, so a second run adds only what is missing.
 */
final class SchemaImport {
  private final ClusterSession session;
  private final ImportTarget target;
  private final UnaryOperator<String> renaming;
  private final SchemaUndo undoing = new SchemaUndo();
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
    schema.constraints().forEach(this::create);
    schema.rules().forEach(this::create);
    schema.times().forEach(this::declare);
    if (constraints + indexes + timeProperties > 0) {
      notes.addFirst(
          "Created unique constraints: %d, indexes: %d, time properties: %d."
              .formatted(constraints, indexes, timeProperties));
    }
    return notes;
  }

  /** Removes what {@link #apply} has made, and returns the names of what must stay. */
  List<String> undo() {
    return session.call(undoing::run);
  }

  private void create(ExportedSchema.Constraint exported) {
    ConstraintType type = exported.type();
    Defined own = define(type.onEdges(), List.of(exported.labelOrType()), exported.properties());
    int subject = own.subjects.getFirst();
    Optional<String> equal =
        own.catalog.declaredUniques().stream()
            .filter(each -> each.isLike(type, subject, own.properties))
            .map(Unique::name)
            .findAny();
    String name = nameFor(exported.name(), equal, own.catalog);
    if (equal.isEmpty()) {
      SchemaUndo.Subjects subjects = new SchemaUndo.Subjects(type.onEdges(), own.subjects);
      long rows = session.call(subjects::count);
      int id =
          createUnique(
              new SessionCommand.DeclareUnique(name, type, subject, own.properties, false));
      undoing.noteRule(name, subjects, rows, _ -> List.of(new SessionCommand.DropUnique(id, true)));
      constraints++;
    }
  }

  private void create(Rule exported) {
    boolean onEdges = exported.kind().isOnEdges();
    Defined own = define(onEdges, exported.labelsOrTypes(), exported.properties());
    Optional<String> equal =
        own.catalog.declaredIndexes().stream()
            .filter(each ->
                each.isLike(exported.type().kind(), onEdges, own.properties)
                    && Set.copyOf(own.catalog.subjectsOf(each))
                        .equals(Set.copyOf(exported.labelsOrTypes())))
            .map(Index::name)
            .findAny();
    String name = nameFor(exported.name(), equal, own.catalog);
    if (equal.isEmpty()) {
      SchemaUndo.Subjects subjects = new SchemaUndo.Subjects(onEdges, own.subjects);
      long rows = session.call(subjects::count);
      int level = session.level();
      int id =
          Math.toIntExact(
              change(
                  new SessionCommand.CreateIndex(
                      name, exported.type(), onEdges, own.subjects, own.properties)));
      undoing.noteRule(
          name,
          subjects,
          rows,
          now ->
              now.index(id) == null ? List.of() : SessionCommand.DropIndex.only(id, name, level));
      indexes++;
    }
  }

  /** The cluster's tokens for some labels or types, and for properties. */
  private record Defined(Catalog catalog, List<Integer> subjects, List<Integer> properties) {}

  private Defined define(boolean onEdges, List<String> subjects, List<String> properties) {
    List<String> names = properties.stream().map(renaming).toList();
    Catalog catalog =
        target.defineNames(onEdges ? List.of() : subjects, onEdges ? subjects : List.of(), names);
    return new Defined(
        catalog,
        subjects.stream().map((onEdges ? catalog.types() : catalog.labels())::token).toList(),
        names.stream().map(catalog.properties()::token).toList());
  }

  /** Takes the name of what the cluster has that is like it, if anything. */
  private String nameFor(String exported, Optional<String> equal, Catalog catalog) {
    String name = equal.orElseGet(() -> ClusterImportTarget.freeName(exported, catalog));
    if (!name.equals(exported)) {
      notes.add("The export's %s is named %s in this cluster.".formatted(exported, name));
    }
    return name;
  }

  private int createUnique(SessionCommand.DeclareUnique unique) {
    try {
      return session.call(cluster -> UniqueBuilds.create(cluster, unique));
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.CONSTRAINT_CREATION_FAILED) {
        throw e;
      }
      throw new BulkException(
          "the cluster's own %s break the export's constraint %s. %s. To load the rows alone, pass --skip-schema."
              .formatted(
                  unique.type().onEdges() ? "edges" : "vertices", unique.name(), e.getMessage()),
          e);
    }
  }

  private void declare(Time exported) {
    String name = renaming.apply(exported.property());
    Catalog catalog = target.defineNames(List.of(), List.of(exported.type()), List.of(name));
    int type = catalog.types().token(exported.type());
    int property = catalog.properties().token(name);
    SchemaUndo.Seen seen = session.call(SchemaUndo.Seen::now);
    TimeProperty own = seen.catalog().time(type);
    if (own != null && own.property() != property) {
      notes.add(
          "%s keeps its time property %s. The export's is %s, and that is not applied, nor any retention."
              .formatted(exported.type(), seen.catalog().properties().name(own.property()), name));
      return;
    }
    Retention retention = exported.retention();
    Retention kept = own == null ? null : own.retention();
    add(
        Objects.requireNonNullElse(own, new TimeProperty(type, property, exported.recentWindow())),
        kept == null ? retention : null,
        seen);
    if (retention == null) {
      return;
    }
    notes.add(
        Objects.requireNonNullElse(kept, retention).equals(retention)
            ? "The retention of %s is stopped, so nothing expires by it. To start it: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention))
            : "%s keeps the retention that it has. For the export's: %s"
                .formatted(exported.type(), callFor(exported.type(), name, retention)));
  }

  /** Declares the time property unless the type has it, and sets the retention if there is one. */
  private void add(TimeProperty time, @Nullable Retention retention, SchemaUndo.Seen seen) {
    int type = time.type();
    List<SessionCommand> settings = new ArrayList<>();
    List<SessionCommand> removal = new ArrayList<>();
    if (seen.catalog().time(type) == null) {
      settings.add(new SessionCommand.SetTimeProperty(type, time.property(), time.recentWindow()));
      removal.add(new SessionCommand.SetTimeProperty(type, Catalog.UNKNOWN));
      timeProperties++;
    }
    if (retention != null) {
      settings.add(new SessionCommand.SetRetention(type, time.property(), retention));
      removal.addFirst(new SessionCommand.SetRetention(type, time.property(), null));
    }
    if (!settings.isEmpty()) {
      change(new SessionCommand.ChangeCatalog(seen.guard(settings)));
      undoing.noteSetting(
          "the time property of " + seen.catalog().types().name(type),
          time.with(retention, time.cutoffs()),
          removal);
    }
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

  private long change(SessionCommand command) {
    return session.call(cluster -> cluster.change(command).value());
  }
}
