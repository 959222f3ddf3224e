package keystone.store.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.catalog.Index;
import keystone.model.io.ByteWriter;
import keystone.model.value.ValueCodec;
import keystone.model.value.ValueHash;
import keystone.store.column.Chunk;
import keystone.store.column.ChunkCuts;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.ColumnBuffer;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.page.PageSink;
import keystone.store.page.PageWriter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/** Writes an {@link IndexObject index file} from a segment's rows, holding one run at a time. */
public final class IndexWriter implements EntryWriter {
  /** The footer repeats the values with which each page starts, so longer ones are left out. */
  private static final int MAX_VALUE_BYTES = 4096;

  /** What a value takes while its run is sorted, beside twice its bytes. */
  private static final int BOXED_BYTES = 48;

  /** What a writer takes before it has an entry. */
  private static final int FIXED_BYTES = 10 << 10;

  private final Index index;
  private final int[] properties;
  private final int pageEntries;
  private final int runEntries;
  private final long runBytes;
  private final PageWriter pages;
  private final RowBuffer entries = new RowBuffer();
  private final RowBuffer bareEntries = new RowBuffer();
  private final LongArrayList bareHashes = new LongArrayList();
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final RowOrder sorter = new RowOrder();
  private final ByteWriter page = new ByteWriter();
  private final ByteWriter runs = new ByteWriter();
  private final int[] selection = new int[Chunk.MAX_ROWS];

  // Where each property is, for the rows in hand. The column is -1 if they lack it.
  private final Chunk[] sources;
  private final int[] columns;

  private final VertexKey copiedVertex = new VertexKey();

  /** The run, while each of its entries is one integer for a vertex whose key is one too. */
  private final ColumnBuffer integers = new ColumnBuffer();

  private final int valueColumn;
  private long rowCount;
  private long entryCount;
  private long boxedBytes;
  private int runCount;

  public IndexWriter(Index index, PageSink sink, SegmentLimits limits) {
    this.index = index;
    properties = index.properties().stream().mapToInt(Integer::intValue).toArray();
    columns = new int[properties.length];
    sources = new Chunk[properties.length];
    integers.addColumn(IndexObject.LABEL, Shape.LONG);
    integers.addColumn(IndexObject.KEY, Shape.LONG);
    if (index.onEdges()) {
      integers.addColumn(Shape.EDGE_ID, Shape.LONG);
    }
    integers.addColumn(properties[0], Shape.LONG);
    valueColumn = integers.layout().columns() - 1;
    pageEntries = Math.max(1, limits.chunkRows() / 2);
    runEntries = limits.groupRows() * 4;
    runBytes = limits.bufferBytes() * 2;
    pages = new PageWriter(sink, IndexObject.MAGIC, IndexObject.FORMAT_VERSION);
  }

  @Override
  public void add(VertexKey vertex, Chunk rows) {
    for (int i = 0; i < properties.length; i++) {
      sources[i] = rows;
      columns[i] = rows.shape().find(properties[i]);
    }
    int count = selectWithFirstProperty(rows);
    if (vertex.text() == null && takesIntegers()) {
      int first = addIntegers(count);
      Arrays.fill(integers.values(Chunk.FAR_LABEL_COLUMN), first, first + count, vertex.label());
      Arrays.fill(integers.values(Chunk.FAR_KEY_COLUMN), first, first + count, vertex.key());
      if (index.onEdges()) {
        rows.gather(Chunk.ID_COLUMN, selection, count, integers.values(Chunk.ID_COLUMN), first);
      }
      endRunIfFull();
      return;
    }
    for (int i = 0; i < count; i++) {
      add(vertex, selection[i]);
    }
  }

  @Override
  public void add(Chunk keys, IntFunction<@Nullable Chunk> values) {
    for (int i = 0; i < properties.length; i++) {
      Chunk found = values.apply(properties[i]);
      sources[i] = found == null ? keys : found;
      columns[i] = found == null ? -1 : 0;
    }
    int count = selectWithFirstProperty(sources[0]);
    if (!keys.shape().hasHeap() && takesIntegers()) {
      int first = addIntegers(count);
      for (int column = 0; column < valueColumn; column++) {
        keys.gather(column, selection, count, integers.values(column), first);
      }
      endRunIfFull();
      return;
    }
    for (int i = 0; i < count; i++) {
      add(IndexObject.vertexOf(keys, selection[i], copiedVertex), selection[i]);
    }
  }

  @Override
  public void noteAllRows(long count) {
    rowCount = count;
  }

  @Override
  public long memoryBytes() {
    return FIXED_BYTES
        + 2 * integers.memoryBytes()
        + entries.memoryBytes()
        + bareEntries.memoryBytes()
        + boxedBytes
        + runs.size()
        + Math.min(SINK_BYTES, pages.sizeBytes());
  }

  @Override
  public IndexFile finish() {
    boolean everyRowHasEntry = entryCount == rowCount;
    if (integers.rows() + entries.rows() > 0) {
      endRun();
    }
    if (bareEntries.rows() > 0) {
      endBareRun();
    }
    if (runCount == 0 && everyRowHasEntry) {
      return IndexFile.of(index, "", 0, 0);
    }
    ByteWriter footer = pages.startFooter();
    footer.writeBoolean(everyRowHasEntry);
    footer.writeVarInt(runCount);
    footer.writeRaw(runs.array(), 0, runs.size());
    pages.finish(footer);
    return IndexFile.of(index, pages.objectName(), pages.sizeBytes(), pages.footerBytes());
  }

  private int selectWithFirstProperty(Chunk rows) {
    rowCount += rows.rows();
    int count = columns[0] < 0 ? 0 : rows.selectAll(selection);
    return count > 0 && rows.shape().kind(columns[0]) == Shape.VALUE
        ? rows.keepBetween(columns[0], 1, Long.MAX_VALUE, selection, count)
        : count;
  }

  private boolean takesIntegers() {
    return hasOneInteger() && properties[0] >= 0 && entries.rows() == 0;
  }

  private boolean hasOneInteger() {
    return columns.length == 1
        && columns[0] >= 0
        && sources[0].shape().kind(columns[0]) == Shape.LONG;
  }

  /**
   * Adds the selected values, and returns the first entry, from which the caller says whose they
   * are.
   */
  private int addIntegers(int count) {
    int first = integers.addRows(count);
    sources[0].gather(columns[0], selection, count, integers.values(valueColumn), first);
    entryCount += count;
    return first;
  }

  private void add(VertexKey vertex, int row) {
    for (int earlier = 0; earlier < integers.rows(); earlier++) {
      integers.copyRow(earlier, entries);
    }
    integers.clear();
    entryCount++;
    addAny(vertex, row);
    endRunIfFull();
  }

  private void endRunIfFull() {
    if (integers.rows() + entries.rows() >= runEntries
        || entries.memoryBytes() + boxedBytes > runBytes) {
      endRun();
    }
    if (bareEntries.memoryBytes() > runBytes / 8) {
      endBareRun();
    }
  }

  private void addAny(VertexKey vertex, int row) {
    long valueBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      valueBytes += columns[i] < 0 ? 0 : sources[i].heapBytes(columns[i], row);
    }
    RowBuffer target = valueBytes > MAX_VALUE_BYTES ? bareEntries : entries;
    target.addVertex(vertex.label(), vertex.key(), vertex.text());
    if (index.onEdges()) {
      target.putFrom(sources[0], Chunk.ID_COLUMN, row);
    }
    if (valueBytes > MAX_VALUE_BYTES) {
      addHashes(i -> columns[i] < 0 ? null : sources[i].value(columns[i], row), bareHashes);
      return;
    }
    for (int i = 0; i < columns.length; i++) {
      if (columns[i] >= 0) {
        entries.putFrom(sources[i], columns[i], row);
      }
    }
    boxedBytes += hasOneInteger() ? 0 : (long) BOXED_BYTES * columns.length + 2 * valueBytes;
  }

  private void endIntegerRun() {
    int count = integers.rows();
    long[] values = integers.values(valueColumn);
    int[] order = sorter.sortedBy(values, count);
    ByteWriter listed = new ByteWriter();
    for (int from = 0; from < count; from += pageEntries) {
      encoder.measure(0, integers, order, from, Math.min(count, from + pageEntries));
      writeMeasured(listed);
      ValueCodec.write(listed, values[order[from]]);
    }
    ValueCodec.write(listed, values[order[count - 1]]);
    listRun(Math.ceilDiv(count, pageEntries), listed, hashesOf(values, order, count));
    integers.clear();
  }

  private static LongArrayList hashesOf(long[] values, int[] order, int count) {
    LongArrayList hashes = new LongArrayList();
    for (int i = 0; i < count; i++) {
      if (i == 0 || values[order[i]] != values[order[i - 1]]) {
        hashes.add(ValueHash.ofLong(values[order[i]]));
      }
    }
    return hashes;
  }

  private void endRun() {
    if (integers.rows() > 0) {
      endIntegerRun();
      return;
    }
    int count = entries.rows();
    LongArrayList hashes = new LongArrayList();
    int[] order;
    long[] numbers = properties.length == 1 ? entries.longs(properties[0], 0, count) : null;
    if (numbers != null) {
      order = sorter.sortedBy(numbers, count);
      hashes = hashesOf(numbers, order, count);
    } else {
      @Nullable Object[][] values = new Object[properties.length][count];
      for (int column = 0; column < values.length; column++) {
        int token = properties[column];
        Arrays.setAll(values[column], row -> entries.value(row, token));
      }
      order = EntryOrder.of(values);
      for (int i = 0; i < count; i++) {
        int row = i;
        addHashes(column -> values[column][row], hashes);
      }
    }
    writeRun(entries, order, hashes);
    boxedBytes = 0;
  }

  private void endBareRun() {
    writeRun(bareEntries, sorter.identity(bareEntries.rows()), bareHashes);
    bareHashes.clear();
  }

  private void writeRun(RowBuffer rows, int[] order, LongArrayList hashes) {
    int count = rows.rows();
    ByteWriter listed = new ByteWriter();
    int pageCount = 0;
    for (int from = 0, to; from < count; from = to, pageCount++) {
      to = ChunkCuts.end(rows, order, from, count, pageEntries);
      encoder.measure(0, rows, order, from, to);
      writeMeasured(listed);
      writeFence(rows, order[from], listed);
    }
    writeFence(rows, order[count - 1], listed);
    listRun(pageCount, listed, hashes);
    rows.clear();
  }

  private void writeMeasured(ByteWriter listed) {
    page.truncate(0);
    encoder.writeFramed(page);
    listed.writeVarLong(pages.append(page));
    listed.writeVarInt(page.size());
  }

  private void listRun(int pageCount, ByteWriter listed, LongArrayList hashes) {
    runs.writeVarInt(pageCount);
    runs.writeRaw(listed.array(), 0, listed.size());
    RunFilter.write(hashes, runs);
    runCount++;
  }

  private void writeFence(RowBuffer rows, int row, ByteWriter out) {
    for (int token : properties) {
      ValueCodec.write(out, rows.value(row, token));
    }
  }

  /** A run's filter holds each first value and, for a composite index, each whole entry. */
  private void addHashes(IntFunction<@Nullable Object> values, LongArrayList hashes) {
    hashes.add(ValueHash.of(values.apply(0)));
    if (properties.length > 1) {
      hashes.add(
          ValueHash.ofAll(
              IntStream.range(0, properties.length).<@Nullable Object>mapToObj(values).toList()));
    }
  }
}
