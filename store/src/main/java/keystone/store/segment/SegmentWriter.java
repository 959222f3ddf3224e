package keystone.store.segment;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexHash;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.value.RowLimit;
import keystone.store.column.Chunk;
import keystone.store.column.ChunkCuts;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.ColumnBuffer;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.Subjects;
import keystone.store.page.PageSink;
import keystone.store.page.PageWriter;
import org.jspecify.annotations.Nullable;

/**
 * Streams a segment to a sink. It holds one group of one list at a time, 4 MB of {@link
 * ColumnCopies} and of string keys, up to 16 bytes for each vertex, and up to 16 MB for {@link
 * PairFilters}. For one thread.
 *
 * <p>Give the vertices in {@link VertexKey#ORDER}. For each, give its row first, if it has one
 * here; then its edges, with those of one direction and type together, in ascending order of id.
 * The {@code put} methods set a property of the last row or edge.
 */
public final class SegmentWriter {
  private static final int NO_LIST = -1;

  /** A chunk's frame is smaller than so many rows of whole words. */
  private static final int FRAME_ROWS = 4;

  private final Catalog catalog;
  private final SegmentLimits limits;
  private final SegmentRef.Age age;
  private final PageWriter pages;
  private final BlockWriter blocks;
  private final LongListWriter longList;
  private final ShapeDictionary dictionary;
  private final ColumnCopier copier;
  private final ByteWriter told = new ByteWriter();
  private final Chunk toldChunk = new Chunk();
  private @Nullable Listener listener;
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final PairFilters.Writer pairs = new PairFilters.Writer();
  private final RowOrder sorter = new RowOrder();
  private final RowBuffer rows = new RowBuffer();
  private final ByteWriter directory = new ByteWriter();
  private final ByteWriter payloads = new ByteWriter();
  private final IntArrayList tagsOfVertex = new IntArrayList();
  private final TimeSamples times = new TimeSamples();
  private VertexKey vertex = new VertexKey();
  private VertexKey previous = new VertexKey();
  private boolean started;
  private long firstHash;
  private int tag = NO_LIST;
  private int timeToken;
  private int largestRowBytes;
  private long rowCount;
  private long tombstoneCount;

  /** Is given rows as they are written, each once, in the order of their vertices. */
  public interface Listener {
    boolean wants(int label, int tag);

    void add(VertexKey vertex, int tag, Chunk rows);
  }

  public SegmentWriter(PageSink sink, Catalog catalog) {
    this(sink, catalog, SegmentLimits.DEFAULT);
  }

  public SegmentWriter(PageSink sink, Catalog catalog, SegmentLimits limits) {
    this(sink, catalog, limits, SegmentRef.Age.ANY);
  }

  /** A writer of a segment that holds edges of a known age. */
  public SegmentWriter(PageSink sink, Catalog catalog, SegmentLimits limits, SegmentRef.Age age) {
    this.age = age;
    dictionary = new ShapeDictionary(age == SegmentRef.Age.FRESH);
    this.catalog = catalog;
    this.limits = limits;
    pages = new PageWriter(sink, SegmentFooter.MAGIC, SegmentFooter.FORMAT_VERSION);
    blocks = new BlockWriter(pages, limits);
    longList = new LongListWriter(pages, limits);
    copier = new ColumnCopier(pages, limits);
  }

  /** Call it before the first vertex. */
  public void tell(Listener rowListener) {
    listener = rowListener;
  }

  /** Starts the next vertex. If it is given no row and no edge, nothing is stored for it. */
  public void vertex(int label, long key, @Nullable String text) {
    endVertex();
    VertexKey next = previous.set(label, key, text);
    if (started && next.compareTo(vertex) <= 0) {
      throw new IllegalArgumentException(next.toId() + " cannot follow " + vertex.toId());
    }
    if (started && next.hash() != vertex.hash()) {
      copier.between(vertex.hash(), next.hash());
    }
    firstHash = started ? firstHash : next.hash();
    previous = vertex;
    vertex = next;
    started = true;
  }

  /** Says that the vertex exists, and starts its properties. */
  public void row() {
    nextRowOf(ListTag.ROW).addRow();
  }

  /** Hides the vertex's row in older segments. */
  public void rowTombstone() {
    nextRowOf(ListTag.ROW_TOMBSTONE).addRow();
  }

  /** Starts an edge half. */
  public void edge(
      Direction direction,
      int type,
      int farLabel,
      long farKey,
      @Nullable String farText,
      long edgeId) {
    nextRowOf(ListTag.of(type, direction)).addEdge(farLabel, farKey, farText, edgeId);
  }

  /** Writes some of a buffer's rows, in ascending order of id, as all of one list. */
  public void edges(int listTag, ColumnBuffer source, int[] selection, int count) {
    endRow();
    endList();
    int property = catalog.timeProperty(ListTag.type(listTag));
    int timeColumn = property < 0 ? -1 : source.layout().find(property);
    if (!fitsOneChunk(source, count)
        || (timeColumn >= 0 && source.layout().kind(timeColumn) != Shape.LONG)) {
      for (int i = 0; i < count; i++) {
        source.copyRow(selection[i], nextRowOf(listTag));
      }
      return;
    }
    startList(listTag);
    rowCount += count;
    blocks.count(vertex.label(), tag, count);
    if (timeColumn >= 0) {
      times.add(ListTag.type(tag), source.values(timeColumn), selection, count);
    }
    long[] labels = source.values(Chunk.FAR_LABEL_COLUMN);
    long[] keys = source.values(Chunk.FAR_KEY_COLUMN);
    notePairs(count, i -> VertexHash.of((int) labels[selection[i]], keys[selection[i]]));
    writeChunk(encoder.measure(tag, source, selection, 0, count), count);
    if (isListenedTo()) {
      tellMeasured();
    }
    tag = NO_LIST;
  }

  /** Whether the record surely has room for them, with a frame. */
  private boolean fitsOneChunk(ColumnBuffer source, int count) {
    long mostBytes = (count + FRAME_ROWS) * (long) Long.BYTES * source.layout().columns();
    return count <= Math.min(limits.chunkRows(), limits.inlineRows())
        && payloads.size() + mostBytes <= limits.recordBytes();
  }

  /** Hides one edge half that an older segment holds in the list with this tag. */
  public void edgeTombstone(int listTag, long edgeId) {
    nextRowOf(ListTag.tombstonesOf(listTag)).addRow();
    putLong(Shape.EDGE_ID, edgeId);
  }

  public void putLong(int token, long value) {
    rows.putLong(token, value);
  }

  public void putDouble(int token, double value) {
    rows.putDouble(token, value);
  }

  public void putBoolean(int token, boolean value) {
    rows.putBoolean(token, value);
  }

  /** Refuses a value that takes its row past the {@link RowLimit}. */
  public void put(int token, @Nullable Object value) {
    rows.put(token, value);
    checkRow();
  }

  public void putAll(PropertyMap properties) {
    rows.putAll(properties);
    checkRow();
  }

  /** The buffer to which the caller adds the next row of a list. */
  public RowBuffer nextRowOf(int listTag) {
    endRow();
    if (listTag != tag) {
      endList();
      startList(listTag);
    } else if (!ListTag.isEdges(tag)) {
      throw new IllegalArgumentException("a second row for " + vertex.toId());
    } else if (rows.rows() >= limits.groupRows() || rows.memoryBytes() > limits.bufferBytes()) {
      noteRows();
      endGroup();
    }
    if (ListTag.isTombstones(tag)) {
      tombstoneCount++;
    } else {
      rowCount++;
    }
    return rows;
  }

  /** Whether nothing has been given that would be stored. */
  public boolean isEmpty() {
    return blocks.recordCount() == 0 && tagsOfVertex.isEmpty();
  }

  /** About how much has been written. */
  public long sizeBytes() {
    return pages.sizeBytes();
  }

  /** From its first vertex to its last. */
  public HashRange hashes() {
    return new HashRange(firstHash, vertex.hash());
  }

  /** Ends the segment, and returns once it is durable. */
  public SegmentRef finish() {
    endVertex();
    blocks.finish(dictionary.shapes(), pairs, copier);
    return new SegmentRef(
        pages.objectName(),
        pages.sizeBytes(),
        pages.footerBytes(),
        0,
        age,
        0,
        new SegmentRef.Contents(
            rowCount,
            tombstoneCount,
            pages.largestPageBytes(),
            largestRowBytes,
            times.notes(catalog),
            Hiding.NOTHING,
            0),
        List.of());
  }

  /** Call it once the segment has ended. */
  public Subjects subjects() {
    return blocks.subjects();
  }

  private void startList(int listTag) {
    boolean lateRow = !ListTag.isEdges(listTag) && !tagsOfVertex.isEmpty();
    if (!started || lateRow || tagsOfVertex.contains(listTag)) {
      throw new IllegalArgumentException("the parts of " + vertex.toId() + " are out of order");
    }
    tagsOfVertex.add(listTag);
    tag = listTag;
    timeToken =
        ListTag.isEdges(tag) && !ListTag.isTombstones(tag)
            ? catalog.timeProperty(ListTag.type(tag))
            : Catalog.UNKNOWN;
  }

  private void checkRow() {
    if (rows.memoryBytes() > RowLimit.BYTES && rows.heapBytes(rows.rows() - 1) > RowLimit.BYTES) {
      throw RowLimit.exceeded();
    }
  }

  private void endRow() {
    if (timeToken >= 0 && rows.rows() > 0) {
      rows.deriveSeconds(timeToken);
      times.add(ListTag.type(tag), timeToken, rows, rows.rows() - 1);
    }
  }

  private void endVertex() {
    endRow();
    endList();
    if (directory.size() > 0) {
      blocks.addRecord(vertex, directory, payloads);
    }
    directory.truncate(0);
    payloads.clear();
    tagsOfVertex.clear();
  }

  private void endList() {
    if (tag == ListTag.ROW) {
      largestRowBytes = Math.max(largestRowBytes, Math.toIntExact(rows.memoryBytes()));
    }
    noteRows();
    if (rows.rows() > 0 && (longList.isStarted() || !writeInline())) {
      endGroup();
    }
    if (longList.isStarted()) {
      int start = payloads.size();
      LongList list = longList.finish();
      list.write(payloads);
      list.groups().forEach(group -> blocks.summarise(vertex.label(), group.summary()));
      long count = list.groups().stream().mapToLong(LongList.Group::rows).sum();
      addEntry(VertexRecord.LONG, count, start);
    }
    rows.clear();
    tag = NO_LIST;
  }

  /** Sees each buffered row once, before it is written. */
  private void noteRows() {
    int count = rows.rows();
    if (count == 0) {
      return;
    }
    blocks.count(vertex.label(), tag, count);
    notePairs(count, rows::farHash);
    if (tag == ListTag.ROW && age != SegmentRef.Age.FRESH) {
      copier.add(vertex, rows);
    }
    if (isListenedTo()) {
      int[] order = sorter.identity(count);
      for (int from = 0, to; from < count; from = to) {
        to = ChunkCuts.end(rows, order, from, count, limits.chunkRows());
        encoder.measure(tag, rows, order, from, to);
        tellMeasured();
      }
    }
  }

  /** Only old segments are sure to be cold, which is what makes the filters worth their room. */
  private void notePairs(int count, IntToLongFunction farHash) {
    if (age == SegmentRef.Age.OLD) {
      pairs.add(vertex.hash(), tag, count, farHash);
    }
  }

  private boolean isListenedTo() {
    return listener != null && listener.wants(vertex.label(), tag);
  }

  private void tellMeasured() {
    encoder.writeFramed(told);
    // Unpacking reads a word past the end.
    told.writeLong(0);
    requireNonNull(listener)
        .add(vertex, tag, toldChunk.wrapFramed(new ByteReader(told.array(), 0, told.size())));
    told.clear();
  }

  private void endGroup() {
    longList.addGroups(tag, rows, timeToken);
    rows.clear();
  }

  /** Writes the buffered list into the record, unless it is too large. */
  private boolean writeInline() {
    int count = rows.rows();
    if (count > limits.inlineRows()
        || (ListTag.isEdges(tag) && rows.memoryBytes() > limits.bufferBytes() / 8)) {
      return false;
    }
    int start = payloads.size();
    int directoryStart = directory.size();
    if (ChunkCuts.end(rows, sorter.identity(count), 0, count, limits.chunkRows()) == count) {
      writeChunk(encoder.measure(tag, rows, sorter.identity(count), 0, count), count);
    } else {
      writeChunksByTime(count);
      addEntry(VertexRecord.FRAMED, count, start);
    }
    if (payloads.size() > limits.recordBytes() && ListTag.isEdges(tag)) {
      payloads.truncate(start);
      directory.truncate(directoryStart);
      return false;
    }
    return true;
  }

  /** Writes what has just been measured as all of a list, with a shared shape if that pays. */
  private void writeChunk(Shape exact, int count) {
    blocks.summarise(vertex.label(), exact);
    int number = dictionary.choose(exact, count);
    if (number == ShapeDictionary.NONE) {
      int start = payloads.size();
      encoder.writeFramed(payloads);
      addEntry(VertexRecord.FRAMED, count, start);
      return;
    }
    encoder.write(dictionary.shapes().get(number), payloads);
    directory.writeVarInt(VertexRecord.FIRST_SHAPE + number);
    directory.writeVarInt(count);
    if (exact.hasHeap()) {
      directory.writeVarInt(encoder.heapBytes());
    }
  }

  private void writeChunksByTime(int count) {
    int[] order = sorter.sortedBy(rows, TimeOrder.tokenOf(rows, 0, count, timeToken), 0, count);
    for (int from = 0, to; from < count; from = to) {
      to = ChunkCuts.end(rows, order, from, count, limits.chunkRows());

      blocks.summarise(vertex.label(), encoder.measure(tag, rows, order, from, to));
      encoder.writeFramed(payloads);
    }
  }

  private void addEntry(int form, long count, int payloadStart) {
    directory.writeVarInt(form);
    directory.writeVarInt(tag);
    directory.writeVarLong(count);
    directory.writeVarInt(payloads.size() - payloadStart);
  }
}
