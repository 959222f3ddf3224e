package keystone.bulk.mapping;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.InferredType;
import keystone.bulk.cell.ScalarType;
import keystone.bulk.crew.Crew;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * A set of ids by which edge files refer to vertices.
 *
 * <p>Usually the ids are one label's keys, and an end needs no look-up. If they span labels, or the
 * vertices get generated keys, a table in memory says which vertex each id stands for. If they are
 * the values of a unique constraint, those that the table lacks may be in the cluster.
 */
public final class IdSpace {
  private static final long ENTRY_BYTES = 160;

  private final String name;
  private final ColumnType idType;
  private final AtomicLong tableBytesLeft;
  private final Set<String> fixedLabels = new HashSet<>();
  private final Set<String> labelsSeen = ConcurrentHashMap.newKeySet();
  private final Map<Object, VertexId> table = new ConcurrentHashMap<>();
  private @Nullable Unique constraint;
  private boolean labelsVary;
  private boolean keysGenerated;
  private volatile boolean tableOverflowed;

  IdSpace(String name, ColumnType idType, AtomicLong tableBytesLeft) {
    this.name = name;
    this.idType = idType;
    this.tableBytesLeft = tableBytesLeft;
  }

  public String name() {
    return name;
  }

  ColumnType idType() {
    return idType;
  }

  /** Notes a file of this space's vertices, before any is read. */
  void addFile(String label, boolean labelsFromRows, boolean keyed) {
    if (!labelsFromRows) {
      fixedLabels.add(label);
      labelsSeen.add(label);
    }
    labelsVary |= labelsFromRows || fixedLabels.size() > 1;
    keysGenerated |= !keyed;
  }

  /** Notes that its ids are that constraint's values, before any file is read. */
  void goBy(Unique unique) {
    constraint = unique;
  }

  /** The constraint whose values its ids are, or null. */
  public @Nullable Unique constraint() {
    return labelsVary ? null : constraint;
  }

  public boolean goesBy(Unique unique) {
    return constraint != null && constraint.id() == unique.id();
  }

  boolean isOnlyOf(String label) {
    return !labelsVary && fixedLabels.contains(label);
  }

  /** Once every vertex is read: the type that the ids turned out to have. */
  ColumnType settledType() {
    return idType instanceof InferredType inferred ? inferred.type() : idType;
  }

  /** How ends are read, so that "7" means in an edge file what it meant in the vertex file. */
  ColumnType endType() {
    return file -> {
      ColumnType settled = settledType();
      boolean exact = settled.equals(ScalarType.STRING) || idType.equals(ScalarType.LONG);
      return (exact ? settled : ScalarType.INTEGER_OR_TEXT).newParser(file);
    };
  }

  public boolean mayNeedTable() {
    return labelsVary || keysGenerated;
  }

  /** Records what an id stands for, unless it already stands for another vertex. Any thread. */
  public boolean define(Object id, String label, VertexId vertex) {
    if (!labelsSeen.contains(label)) {
      labelsSeen.add(label);
    }
    return !hasRoomFor(sizeOf(id)) || put(id, vertex);
  }

  /** Once each member has read its vertices: gives all of them the whole table, if it is needed. */
  void pool(Crew crew) {
    if (!mayNeedTable()) {
      return;
    }
    crew.pool(
        out -> {
          out.writeList(labelsSeen, (label, to) -> to.writeString(label));
          out.writeVarLong(table.keySet().stream().mapToLong(IdSpace::sizeOf).sum());
        },
        in -> {
          labelsSeen.addAll(in.readList(ByteReader::readString));
          long bytes = in.readVarLong();
          tableOverflowed |= !holdsKeys() && !hasRoomFor(bytes);
        });
    tableOverflowed = crew.numbers(tableOverflowed ? 1 : 0).sum() > 0;
    if (!holdsKeys() && !tableOverflowed) {
      crew.pool(this::writeTable, this::addTable);
    }
  }

  /** Forgets every id, before the vertex files are read again. */
  public void clear() {
    table.keySet().forEach(id -> tableBytesLeft.addAndGet(sizeOf(id)));
    table.clear();
  }

  /** Once every vertex is read: whether the ids are the keys of one label. */
  public boolean holdsKeys() {
    return !keysGenerated && labelsSeen.size() == 1;
  }

  /** Once every vertex is read: the label whose keys the ids are, or null to {@link #find}. */
  public @Nullable String keyedLabel() {
    if (holdsKeys()) {
      return labelsSeen.iterator().next();
    }
    if (tableOverflowed) {
      throw new BulkException(
          "the ids of "
              + this
              + " do not fit in memory. They are held there only because they span labels or are"
              + " not keys: give each label its own id space and a named id column, such as"
              + " id:ID(Account), or give the import more --memory.");
    }
    return null;
  }

  public @Nullable VertexId find(Object id) {
    return table.get(id);
  }

  @Override
  public String toString() {
    return name.isEmpty() ? "the default id space" : "the id space " + name;
  }

  private boolean hasRoomFor(long bytes) {
    if (!tableOverflowed && tableBytesLeft.addAndGet(-bytes) < 0) {
      tableOverflowed = true;
    }
    return !tableOverflowed;
  }

  private boolean put(Object id, VertexId vertex) {
    VertexId earlier = table.putIfAbsent(id, vertex);
    return earlier == null || earlier.equals(vertex);
  }

  private void writeTable(ByteWriter out) {
    table.forEach((id, vertex) -> {
      ValueCodec.write(out, id);
      vertex.write(out);
    });
  }

  private void addTable(ByteReader in) {
    while (in.remaining() > 0) {
      Object id = Objects.requireNonNull(ValueCodec.read(in));
      if (!put(id, VertexId.read(in))) {
        throw new BulkException(
            "the id " + BadCell.quote(id.toString()) + " is used more than once in " + this);
      }
    }
  }

  private static long sizeOf(Object id) {
    return ENTRY_BYTES + (id instanceof String text ? text.length() : 0);
  }
}
