package keystone.bulk.mapping;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Crew;
import org.jspecify.annotations.Nullable;

/**
 * A set of ids by which edge files refer to vertices.
 *
 * <p>Usually the ids are one label's keys, or the values of one constraint. If they span labels or
 * are local to the files, a table in memory says which vertex each stands for.
 */
public final class IdSpace {
  private final String name;
  private final IdTable table;
  private final Set<Naming> namings = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Naming shared;
  private ColumnType idType;
  private boolean rowsNameLabels;
  private boolean mayNeedTable;

  IdSpace(String name, ColumnType idType, AtomicLong tableBytesLeft) {
    this.name = name;
    this.idType = idType;
    this.table = new IdTable(describe(name), tableBytesLeft);
  }

  public String name() {
    return name;
  }

  public IdTable table() {
    return table;
  }

  ColumnType idType() {
    return idType;
  }

  /** For a space that only ends name, before they are read. */
  void setIdType(ColumnType type) {
    idType = type;
  }

  /** Notes a file of this space, before any is read. Null stands for rows that name labels. */
  void addFile(@Nullable Naming naming) {
    if (naming == null) {
      rowsNameLabels = true;
    } else {
      addRows(naming);
    }
    mayNeedTable = rowsNameLabels || sharedNaming() == null;
  }

  /** Notes what the ids are to a label that a row has named. Any thread. */
  public synchronized void addRows(Naming naming) {
    namings.add(naming);
    shared = namings.size() == 1 && naming.kind() != Naming.Kind.LOCAL ? naming : null;
  }

  Set<Naming> namings() {
    return Set.copyOf(namings);
  }

  boolean rowsNameLabels() {
    return rowsNameLabels;
  }

  boolean isOnlyOf(String label) {
    return !rowsNameLabels && namings.stream().allMatch(naming -> naming.label().equals(label));
  }

  /** The one key or unique property that all ids so far are values of, or null. */
  @Nullable Naming sharedNaming() {
    return shared;
  }

  /** Once every vertex is read: whether the ids are the keys of one label. */
  public boolean holdsKeys() {
    Naming naming = sharedNaming();
    return naming != null && naming.kind() == Naming.Kind.KEY;
  }

  /** Once every vertex is read: the type that the ids turned out to have. */
  ColumnType settledType() {
    return idType instanceof InferredType inferred ? inferred.type() : idType;
  }

  /** How ends are read, so that "7" means in an edge file what it meant in the vertex file. */
  ColumnType endType() {
    return file -> {
      ColumnType settled = settledType();
      boolean exact =
          settled.equals(ScalarType.STRING)
              || idType.equals(ScalarType.LONG)
              || idType.equals(ScalarType.ENCODED);
      return (exact ? settled : ScalarType.INTEGER_OR_TEXT).newParser(file);
    };
  }

  public boolean mayNeedTable() {
    return mayNeedTable;
  }

  /** Once each member has read its vertices: tells all of them what any has found. */
  void pool(Crew crew) {
    if (mayNeedTable) {
      crew.pool(
          out -> out.writeList(namings, Naming::write),
          in -> in.readList(Naming::read).forEach(this::addRows));
      if (sharedNaming() == null) {
        table.pool(crew);
      }
    }
  }

  @Override
  public String toString() {
    return describe(name);
  }

  private static String describe(String name) {
    return name.isEmpty() ? "the default id space" : "the id space " + name;
  }
}
