package keystone.bulk.mapping;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.crew.Crew;
import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Which of the import's own vertices each id stands for, where the ids are not their keys. */
public final class IdTable {
  private static final long ENTRY_BYTES = 160;

  private final String description;
  private final AtomicLong bytesLeft;
  private final Map<Object, VertexId> vertices = new ConcurrentHashMap<>();
  private volatile boolean overflowed;

  IdTable(String description, AtomicLong bytesLeft) {
    this.description = description;
    this.bytesLeft = bytesLeft;
  }

  /** Records what an id stands for, unless it already stands for another vertex. Any thread. */
  public boolean define(Object id, VertexId vertex) {
    return !hasRoomFor(sizeOf(id)) || put(id, vertex);
  }

  public @Nullable VertexId find(Object id) {
    return vertices.get(id);
  }

  /** Forgets every id, before the vertex files are read again. */
  void clear() {
    vertices.keySet().forEach(id -> bytesLeft.addAndGet(sizeOf(id)));
    vertices.clear();
  }

  /** Once each member has read its vertices: gives all of them the whole table, if it fits. */
  void pool(Crew crew) {
    crew.pool(
        out -> out.writeVarLong(vertices.keySet().stream().mapToLong(IdTable::sizeOf).sum()),
        in -> overflowed |= !hasRoomFor(in.readVarLong()));
    overflowed = crew.numbers(overflowed ? 1 : 0).sum() > 0;
    if (!overflowed) {
      crew.pool(this::write, this::addAll);
    }
  }

  void requireWhole() {
    if (overflowed) {
      throw new BulkException(
          "the ids of "
              + description
              + " do not fit in memory. They are held there only because they span labels or are"
              + " not keys: give each label its own id space and a named id column, such as"
              + " id:ID(Account), or give the import more --memory.");
    }
  }

  private boolean hasRoomFor(long bytes) {
    if (!overflowed && bytesLeft.addAndGet(-bytes) < 0) {
      overflowed = true;
    }
    return !overflowed;
  }

  private boolean put(Object id, VertexId vertex) {
    VertexId earlier = vertices.putIfAbsent(id, vertex);
    return earlier == null || earlier.equals(vertex);
  }

  private void write(ByteWriter out) {
    vertices.forEach((id, vertex) -> {
      ValueCodec.write(out, id);
      vertex.write(out);
    });
  }

  private void addAll(ByteReader in) {
    while (in.remaining() > 0) {
      Object id = Objects.requireNonNull(ValueCodec.read(in));
      if (!put(id, VertexId.read(in))) {
        throw new BulkException(
            "the id " + BadCell.quote(id.toString()) + " is used more than once in " + description);
      }
    }
  }

  private static long sizeOf(Object id) {
    return ENTRY_BYTES + (id instanceof String text ? text.length() : 0);
  }
}
