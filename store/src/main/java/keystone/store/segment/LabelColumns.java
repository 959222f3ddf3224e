package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.ByteWriter;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.page.PageWriter;
import keystone.store.segment.ColumnCopies.Extent;

/**
 * Gathers one label's rows in one stretch of {@link ColumnCopies}, until it is known which to keep.
 */
final class LabelColumns {
  /** Rows that have more properties between them use their keys as data. */
  private static final int MAX_COLUMNS = 256;

  /**
   * A column that averages more than this is given up, so that it takes no room from the others.
   */
  private static final int WIDE_VALUE_BYTES = 128;

  /** What a value takes until its chunk is full, beside its own bytes; and what a column does. */
  private static final int CELL_BYTES = 20;

  private static final int COLUMN_BYTES = 600;

  /** A page may be preceded by padding of its own size. */
  private static final int PAGE_BYTES = 8 << 10;

  private final int chunkRows;
  private final ChunkEncoder encoder;
  private final RowOrder order;
  private final Column keys = new Column();
  private final Int2ObjectMap<Column> values = new Int2ObjectLinkedOpenHashMap<>();
  private boolean listsAll = true;
  private int rows;
  private long memoryBytes;

  final class Column {
    private final RowBuffer pending = new RowBuffer();
    private final List<ByteWriter> pages = new ArrayList<>();
    private long valueBytes;
    private boolean isWide;
    private boolean isChosen;

    long sizeBytes() {
      return pages.stream().mapToLong(ByteWriter::size).sum();
    }

    /** What choosing it would add to the segment. */
    long costBytes() {
      return sizeBytes() + (keys.isChosen ? 0 : keys.sizeBytes());
    }

    void choose() {
      isChosen = true;
      keys.isChosen = true;
    }

    private void fillTo(int count) {
      while (pending.rows() < count) {
        pending.addRow();
      }
    }

    private void endChunk(int number, int count) {
      if (pending.rows() > 0) {
        fillTo(count);
        if (pages.isEmpty() || pages.getLast().size() >= PAGE_BYTES) {
          pages.add(new ByteWriter());
        }
        pages.getLast().writeVarInt(number);
        encoder.measure(ListTag.ROW, pending, order.identity(count), 0, count);
        encoder.writeFramed(pages.getLast());
        pending.clear();
      }
    }

    private List<Extent> write(PageWriter out) {
      return isChosen
          ? pages.stream().map(page -> new Extent(out.append(page), page.size())).toList()
          : List.of();
    }
  }

  LabelColumns(int chunkRows, ChunkEncoder encoder, RowOrder order) {
    this.chunkRows = chunkRows;
    this.encoder = encoder;
    this.order = order;
  }

  long memoryBytes() {
    return COLUMN_BYTES * (values.size() + 1L) + memoryBytes;
  }

  /** Takes a buffer's only row. */
  void add(VertexKey vertex, RowBuffer row) {
    keys.pending.addVertex(vertex.label(), vertex.key(), vertex.text());
    rows++;
    byte[] text = vertex.utf8();
    memoryBytes += 2 * CELL_BYTES + (text == null ? 0 : text.length);
    for (int cell = 0; cell < row.cellCount(0); cell++) {
      addValue(row, cell);
    }
    if (rows % chunkRows == 0) {
      endChunk();
    }
  }

  private void addValue(RowBuffer row, int cell) {
    Column column = values.get(row.token(cell));
    if (column == null && values.size() == MAX_COLUMNS) {
      listsAll = false;
      return;
    }
    if (column == null) {
      column = new Column();
      values.put(row.token(cell), column);
    }
    column.valueBytes += row.valueBytes(cell);
    column.isWide |= column.valueBytes > (long) WIDE_VALUE_BYTES * (rows + chunkRows);
    if (!column.isWide) {
      memoryBytes += CELL_BYTES + row.valueBytes(cell);
      column.fillTo(keys.pending.rows());
      column.pending.putFrom(row, cell);
    }
  }

  private void endChunk() {
    int count = keys.pending.rows();
    int number = (rows - 1) / chunkRows;
    keys.endChunk(number, count);
    memoryBytes = keys.sizeBytes();
    for (Column column : values.values()) {
      column.endChunk(number, count);
      memoryBytes += column.sizeBytes();
    }
  }

  /** Ends the stretch, and gives the columns that are whole. */
  Stream<Column> candidates() {
    endChunk();
    return values.values().stream().filter(column -> !column.isWide);
  }

  /** Writes the chosen columns. */
  ColumnCopies.Label write(PageWriter out) {
    ColumnCopies.Label label =
        new ColumnCopies.Label(
            rows, listsAll, keys.write(out), new Int2ObjectLinkedOpenHashMap<>());
    values.forEach((property, column) -> label.values().put((int) property, column.write(out)));
    return label;
  }
}
