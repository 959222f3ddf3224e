package keystone.bulk.load;

import static keystone.bulk.load.RecordFormat.END;
import static keystone.bulk.load.RecordFormat.START;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
import keystone.bulk.spill.Spill;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.column.VertexSet;
import keystone.model.io.ByteWriter;
import keystone.store.segment.SegmentWriter;
import org.jspecify.annotations.Nullable;

/**
 * A slice of spilled records in memory, with the distinct vertices that own them. A worker loads
 * one slice after another into the same arrays, which so stay in its processor's cache.
 */
final class Records {
  /** The records of one bucket, for one worker. */
  record OfBucket(Records vertices, Records outgoing, Records incoming) {
    static OfBucket[] forWorkers(int workers) {
      OfBucket[] all = new OfBucket[workers];
      Arrays.setAll(
          all, _ -> new OfBucket(new Records(START), new Records(START), new Records(END)));
      return all;
    }
  }

  private final int ownerSide;
  private final RecordOrder order = new RecordOrder();
  private byte[] bytes = {};
  private int[] offsets = {};
  private int[] ownerOf = {};
  private VertexSet owners = new VertexSet(0);
  private int count;
  private long firstId;

  private Records(int ownerSide) {
    this.ownerSide = ownerSide;
  }

  static Records none() {
    return new Records(START);
  }

  Records load(Spill.Slice slice) throws IOException {
    bytes =
        ByteArrays.grow(bytes, Math.addExact(slice.sizeBytes(), SpilledProperties.SLACK_BYTES), 0);
    slice.read(bytes);
    owners = new VertexSet(owners.size());
    count = 0;
    int idBytes = ownerSide == END ? Long.BYTES : 0;
    for (int at = 0; at < slice.sizeBytes(); ) {
      at = index(at + idBytes);
    }
    return this;
  }

  int count() {
    return count;
  }

  VertexSet owners() {
    return owners;
  }

  /** The number, in {@link #owners}, of the record's vertex. */
  int owner(int record) {
    return ownerOf[record];
  }

  long id(int record) {
    return ownerSide == END
        ? RecordFormat.longAt(bytes, offsets[record] - Long.BYTES)
        : firstId + record;
  }

  Origin origin(int record) {
    return RecordFormat.origin(bytes, offsets[record]);
  }

  /** The {@link VertexId#hash} of the edge's other end. */
  long farHash(int record) {
    int at = offsets[record];
    int far = END - ownerSide;
    return VertexHash.of(
        RecordFormat.label(RecordFormat.tokens(bytes, at), far), RecordFormat.key(bytes, at, far));
  }

  /** Renumbers the records by owner, type and id, and otherwise as they were spilled. */
  Records sort() {
    order.begin(ownerOf, count, owners.size());
    for (int record = 0; record < count; record++) {
      int type = RecordFormat.type(RecordFormat.tokens(bytes, offsets[record]));
      order.place(ownerOf[record], type, ownerSide == END ? id(record) : 0, offsets[record]);
    }
    order.finish(offsets, ownerOf);
    return this;
  }

  /**
   * Sorts outgoing halves, and numbers them in that order. Each list's ids are then consecutive,
   * and take a few bits each in a segment instead of as many as the whole graph needs.
   */
  Records numberFrom(long first) {
    firstId = first;
    return sort();
  }

  /** Once sorted: an owner's first record. The next owner's is where its records end. */
  int start(int owner) {
    return order.start(owner);
  }

  /** Once sorted: whether an owner among vertices has a row to store. */
  boolean hasRow(int owner) {
    return RecordFormat.type(RecordFormat.tokens(bytes, offsets[start(owner)]))
        != RecordFormat.ONLY_CHECKED;
  }

  int type(int record) {
    return RecordFormat.type(RecordFormat.tokens(bytes, offsets[record]));
  }

  @Nullable Object value(int record, int property) {
    int at = offsets[record];
    int from = RecordFormat.propertiesAt(bytes, at, RecordFormat.tokens(bytes, at));
    return SpilledProperties.find(bytes, from, at + RecordFormat.length(bytes, at), property);
  }

  /** One of the two vertices of an edge. */
  VertexId vertex(int record, int side) {
    int at = offsets[record];
    long tokens = RecordFormat.tokens(bytes, at);
    int label = RecordFormat.label(tokens, side);
    String text = RecordFormat.text(bytes, at, tokens, side);
    return new VertexId(label, RecordFormat.key(bytes, at, side), text);
  }

  /** Spills an outgoing half again, with other vertices. */
  void writeBetween(int record, VertexId start, VertexId end, ByteWriter out) {
    int at = offsets[record];
    Origin origin = origin(record);
    int mark =
        RecordFormat.begin(
            out, type(record), start, end, Origin.pack(origin.file(), origin.line()));
    int from = RecordFormat.propertiesAt(bytes, at, RecordFormat.tokens(bytes, at));
    out.writeRaw(bytes, from, at + RecordFormat.length(bytes, at) - from);
    RecordFormat.end(out, mark);
  }

  /** Spills an outgoing half as an incoming one. */
  void writeIncoming(int record, ByteWriter out) {
    out.writeLong(id(record));
    out.writeRaw(bytes, offsets[record], RecordFormat.length(bytes, offsets[record]));
  }

  void writeRow(int record, SegmentWriter segment) {
    segment.row();
    copyProperties(offsets[record], segment);
  }

  void writeEdge(int record, SegmentWriter segment) {
    int at = offsets[record];
    int far = END - ownerSide;
    long tokens = RecordFormat.tokens(bytes, at);
    segment.edge(
        ownerSide == START ? Direction.OUT : Direction.IN,
        RecordFormat.type(tokens),
        RecordFormat.label(tokens, far),
        RecordFormat.key(bytes, at, far),
        RecordFormat.text(bytes, at, tokens, far),
        id(record));
    copyProperties(at, segment);
  }

  private void copyProperties(int at, SegmentWriter segment) {
    int from = RecordFormat.propertiesAt(bytes, at, RecordFormat.tokens(bytes, at));
    SpilledProperties.copy(bytes, from, at + RecordFormat.length(bytes, at), segment);
  }

  /** Takes in the record at an offset, and returns where it ends. */
  private int index(int at) {
    if (count == offsets.length) {
      offsets = IntArrays.grow(offsets, count + 1);
      ownerOf = Arrays.copyOf(ownerOf, offsets.length);
    }
    long tokens = RecordFormat.tokens(bytes, at);
    offsets[count] = at;
    ownerOf[count++] =
        owners.add(
            RecordFormat.label(tokens, ownerSide),
            RecordFormat.key(bytes, at, ownerSide),
            RecordFormat.text(bytes, at, tokens, ownerSide));
    return at + RecordFormat.length(bytes, at);
  }
}
