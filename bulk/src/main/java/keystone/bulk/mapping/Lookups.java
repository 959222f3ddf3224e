package keystone.bulk.mapping;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keystone.bulk.crew.Crew;
import keystone.model.catalog.Unique;
import org.jspecify.annotations.Nullable;

/** The import's id spaces, and one table for each constraint by which ends may be found. */
public final class Lookups {
  private final Labels labels;
  private final List<Layout.Vertices> files;
  private final List<IdSpace> spaces;
  private final List<IdSpace> ofEnds;
  private final Map<Integer, IdTable> tables = new LinkedHashMap<>();
  private final Map<IdSpace, Lookup> settled = new LinkedHashMap<>();

  Lookups(
      Labels labels,
      List<Layout.Vertices> files,
      List<IdSpace> spaces,
      List<IdSpace> ofEnds,
      AtomicLong tableBytesLeft) {
    this.labels = labels;
    this.files = files;
    this.spaces = spaces;
    this.ofEnds = ofEnds;
    ofEnds.stream()
        .flatMap(space -> possibleNamings(space).stream())
        .filter(naming -> naming.kind() == Naming.Kind.UNIQUE)
        .forEach(naming ->
            tables.computeIfAbsent(
                labels.constraintOf(naming).id(),
                _ -> new IdTable(naming.toString(), tableBytesLeft)));
  }

  /** The table that every row which the constraint binds belongs in, or null if none is kept. */
  public @Nullable IdTable tableOf(Unique constraint) {
    return tables.get(constraint.id());
  }

  /** Forgets every id, before the vertex files are read again. */
  public void clear() {
    spaces.forEach(space -> space.table().clear());
    tables.values().forEach(IdTable::clear);
  }

  /** Once every vertex is read. */
  public Lookup of(Layout.IdColumn end) {
    return Objects.requireNonNull(settled.get(end.space()));
  }

  /** Once every vertex is read: those by which ends are found. */
  public List<Unique> constraints() {
    return settled.values().stream()
        .filter(Lookup.ByValue.class::isInstance)
        .map(lookup -> ((Lookup.ByValue) lookup).constraint())
        .distinct()
        .toList();
  }

  List<IdSpace> spaces() {
    return spaces;
  }

  /** Once each member has read its vertices: tells all of them what any has found. */
  void settle(Crew crew) {
    spaces.forEach(space -> space.pool(crew));
    tables.values().forEach(table -> table.pool(crew));
    ofEnds.forEach(space -> settled.put(space, lookupIn(space)));
  }

  private Lookup lookupIn(IdSpace space) {
    if (space.namings().isEmpty()) {
      // Its files had no row to name a label, but the one that it is named like may have vertices.
      idPropertiesOf(space)
          .flatMap(property -> Stream.ofNullable(labels.namingBy(space.name(), property)))
          .forEach(space::addRows);
    }
    Naming naming = space.sharedNaming();
    if (naming == null) {
      space.table().requireWhole();
      return new Lookup.InFiles(space.table());
    }
    if (naming.kind() == Naming.Kind.KEY) {
      labels.check(naming.label(), naming.name(), space.toString());
      return new Lookup.ByKey(naming.label());
    }
    Unique constraint = labels.constraintOf(naming);
    IdTable table = Objects.requireNonNull(tableOf(constraint));
    table.requireWhole();
    return new Lookup.ByValue(constraint, table);
  }

  /** Rows that name their labels may turn out to be all of any one. */
  private List<Naming> possibleNamings(IdSpace space) {
    if (!space.rowsNameLabels() || !space.namings().isEmpty()) {
      Naming shared = space.sharedNaming();
      return shared == null ? List.of() : List.of(shared);
    }
    return idPropertiesOf(space)
        .flatMap(property -> labels.uniqueNamingsBy(property).stream())
        .toList();
  }

  private Stream<String> idPropertiesOf(IdSpace space) {
    return files.stream()
        .filter(file -> file.id() != null && file.id().space().equals(space))
        .flatMap(file -> Stream.ofNullable(file.idProperty()))
        .distinct();
  }
}
