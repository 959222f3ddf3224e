package keystone.bulk.table;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Some row groups of a Parquet file that are read by one reader, and the heap that it takes.
 *
 * <p>The library decodes ahead by a count of rows, whatever their length, so a file of 60 KB can
 * fill any heap. It never reads past its span, though, so long rows get short spans.
 */
record ParquetSpan(long firstRow, long rows, long bufferBytes) {
  /** The library's batches when they are empty. */
  private static final long FIXED_BYTES = 48 << 20;

  /** It holds each column's values in pages, and again in batches that grow by doubling. */
  private static final int COPIES = 2;

  private static final int BATCHES_AHEAD = 4;
  private static final long LEAST_BATCH_ROWS = 16_384;
  private static final long BATCH_CELLS = 768 << 10;
  private static final long PAGES_AHEAD_BYTES = 8 << 20;

  /** Divides a file's row groups. There is always at least one span. */
  static List<ParquetSpan> of(List<RowGroup> groups, InputFile file) throws IOException {
    List<ParquetSpan> spans = new ArrayList<>();
    ParquetSpan span = new ParquetSpan(0, 0, FIXED_BYTES);
    double widestRowBytes = 0;
    for (RowGroup group : groups) {
      if (group.numRows() > 0) {
        int columns = group.columns().size();
        double rowBytes = rowBytes(group, file);
        long rows = span.rows + group.numRows();
        widestRowBytes = Math.max(widestRowBytes, rowBytes);
        if (span.rows > 0
            && bufferBytes(rows, widestRowBytes, columns)
                > Math.max(Table.USUAL_BUFFER_BYTES, span.bufferBytes)) {
          spans.add(span);
          span = new ParquetSpan(span.firstRow + span.rows, 0, 0);
          rows = group.numRows();
          widestRowBytes = rowBytes;
        }
        span = new ParquetSpan(span.firstRow, rows, bufferBytes(rows, widestRowBytes, columns));
      }
    }
    spans.add(span);
    return spans;
  }

  private static long bufferBytes(long rows, double rowBytes, int columns) {
    long rowsAhead = BATCHES_AHEAD * Math.max(LEAST_BATCH_ROWS, BATCH_CELLS / columns);
    double aheadBytes = (double) rowsAhead * rowBytes + (double) columns * PAGES_AHEAD_BYTES;
    return (long) (FIXED_BYTES + COPIES * Math.min((double) rows * rowBytes, aheadBytes));
  }

  /** The size of a row, decoded: the mean, but with the longest entry of each dictionary. */
  private static double rowBytes(RowGroup group, InputFile file) throws IOException {
    double bytes = 0;
    for (int i = 0; i < group.columns().size(); i++) {
      ColumnMetaData column = group.columns().get(i).metaData();
      double valueBytes = Long.BYTES + DictionaryPages.longestEntryBytes(column, file);
      bytes +=
          Math.max(
              (double) column.totalUncompressedSize(), (double) column.numValues() * valueBytes);
    }
    return bytes / (double) group.numRows();
  }
}
