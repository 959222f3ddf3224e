package keystone.store.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.store.column.Bits;
import keystone.store.column.Chunk;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.Shape;
import keystone.store.column.Shapes;
import keystone.store.segment.ListTag;

/** Turns changes into pending {@link Entry entries}. Each writing thread has one. */
public final class EntryEncoder {
  private static final int[] FIRST_ROW = {0};

  private final Shapes shapes;
  private final ByteWriter out = new ByteWriter();
  private final RowBuffer row = new RowBuffer();
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final Shape widened = new Shape();
  private int lastNumber = Shapes.NONE;

  public EntryEncoder(Shapes shapes) {
    this.shapes = shapes;
  }

  /** Appends a change's entries. An attached segment has none. */
  public void append(MemoryTable table, TransactionId id, Change change) {
    VertexId vertex = change.vertex();
    switch (change) {
      case Change.PutVertex put -> {
        start(id, vertex, Entry.PUT, -1);
        put.properties().write(out);
      }
      case Change.PatchVertex patch -> {
        start(id, vertex, patch.shared() ? Entry.SHARED_PATCH : Entry.PATCH, mask(patch.patch()));
        patch.patch().write(out);
      }
      case Change.DeleteVertex _ -> start(id, vertex, Entry.DELETE, -1);
      case Change.AddEdge add -> writeEdge(id, Entry.ADD_EDGE, add, add.properties());
      case Change.ReplaceEdge replace -> {
        writeEdge(id, Entry.REPLACE_EDGE, replace, replace.properties());
        finish(table);
        startHold(id, Holds.ofEdge(replace));
      }
      case Change.DeleteEdge delete -> {
        start(id, vertex, Entry.DELETE_EDGE, ListTag.of(delete.type(), delete.direction()));
        out.writeLong(delete.edgeId());
        finish(table);
        startHold(id, Holds.ofEdge(delete));
      }
      case Change.HoldPair pair -> startHold(id, Holds.ofPair(pair, pair.shared()));
      case Change.HoldName name -> startHold(id, Holds.ofName(name));
      case Change.AttachSegment _, Change.Capture _ -> {
        return;
      }
    }
    finish(table);
  }

  private void startHold(TransactionId id, long digest) {
    start(id, VertexId.of(0, digest), Entry.HOLD, 0);
  }

  private void start(TransactionId id, VertexId vertex, int kind, int tag) {
    String text = vertex.text();

    out.writeInt(Entry.PENDING | (text == null ? kind : kind | Entry.TEXT_FLAG) << 8);
    out.writeInt(Entry.NONE);
    out.writeLong(0);
    out.writeLong(vertex.key());
    out.writeInt(vertex.label());
    out.writeInt(tag);
    out.writeInt(0);
    out.writeLong(id.session());
    out.writeLong(id.sequence());
    if (text != null) {
      byte[] utf8 = text.getBytes(UTF_8);
      out.writeInt(utf8.length);
      out.writeRaw(utf8, 0, utf8.length);
    }
  }

  private void finish(MemoryTable table) {
    out.setInt(Entry.SIZE, out.size());
    table.append(out.array(), 0, out.size());
    out.clear();
    row.clear();
  }

  private void writeEdge(
      TransactionId id, int kind, Change.EdgeChange edge, PropertyMap properties) {
    start(id, edge.vertex(), kind, ListTag.of(edge.type(), edge.direction()));
    row.addEdge(edge.far().label(), edge.far().key(), edge.far().text(), edge.edgeId());
    row.putAll(properties);
    int number = numberOf(widen(encoder.measure(0, row, FIRST_ROW, 0, 1)));
    out.array()[Entry.SHAPE] = (byte) number;
    out.array()[Entry.SHAPE + 1] = (byte) (number >> 8);
    if (number == Shapes.NONE) {
      encoder.writeFramed(out);
    } else {
      encoder.write(widened, out);
    }
  }

  /** Most edges have the shape of the one before, and comparing is cheaper than hashing. */
  private int numberOf(Shape shape) {
    if (lastNumber == Shapes.NONE || !shapes.get(lastNumber).equals(shape)) {
      lastNumber = shapes.number(shape);
    }
    return lastNumber;
  }

  /** Rounds each column up to 32, 48 or 64 bits, so that a few shapes serve all rows. */
  private Shape widen(Shape exact) {
    widened.reset(0);
    for (int column = 0; column < exact.columns(); column++) {
      int token = exact.token(column);
      int kind = exact.kind(column);
      long value = exact.min(column);
      if (column == Chunk.FAR_LABEL_COLUMN) {
        widened.add(token, kind, value, value);
      } else if (kind == Shape.DOUBLE || Bits.width(value) > 48) {
        widened.add(token, kind, Long.MIN_VALUE, Long.MAX_VALUE);
      } else {
        widened.add(token, kind, 0, Bits.mask(Bits.width(value) > 32 ? 48 : 32));
      }
    }
    return widened;
  }

  private static int mask(PropertyMap patch) {
    int mask = 0;
    for (int i = 0; i < patch.size(); i++) {
      mask |= Entry.maskOf(patch.keyAt(i));
    }
    return mask;
  }
}
