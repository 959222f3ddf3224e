package keystone.bulk.table;

import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.BatchSizing;
import dev.hardwood.internal.reader.ColumnWorker;
import dev.hardwood.internal.schema.ProjectedSchema;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import keystone.bulk.table.ParquetPages.Weight;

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

  /** What each item of a row's list takes while the row is turned into values. */
  private static final int BOXED_ITEM_BYTES = 48;

  /** Divides row groups, none of them empty. There is always at least one span. */
  static List<ParquetSpan> of(List<RowGroup> groups, FileSchema schema, InputFile file)
      throws IOException {
    int batchRows =
        BatchSizing.computeOptimalBatchSize(ProjectedSchema.create(schema, ColumnProjection.all()));
    List<ParquetSpan> spans = new ArrayList<>();
    ParquetSpan span = new ParquetSpan(0, 0, FIXED_BYTES);
    List<Buffers> columns = new ArrayList<>();
    for (RowGroup group : groups) {
      List<ParquetPages> pages = new ArrayList<>();
      for (int i = 0; i < group.columns().size(); i++) {
        pages.add(new ParquetPages(group.columns().get(i).metaData(), schema.getColumn(i), file));
      }
      long bytes = add(pages, columns, batchRows);
      if (span.rows > 0 && bytes > Math.max(Table.USUAL_BUFFER_BYTES, span.bufferBytes)) {
        spans.add(span);
        span = new ParquetSpan(span.firstRow + span.rows, 0, 0);
        columns.clear();
        bytes = add(pages, columns, batchRows);
      }
      span = new ParquetSpan(span.firstRow, span.rows + group.numRows(), bytes);
    }
    spans.add(span);
    return spans;
  }

  /** Adds a row group to a span's columns, and returns what they then take. */
  private static long add(List<ParquetPages> group, List<Buffers> columns, int batchRows) {
    double bytes = FIXED_BYTES;
    for (int i = 0; i < group.size(); i++) {
      if (i == columns.size()) {
        columns.add(new Buffers(batchRows));
      }
      bytes += columns.get(i).add(group.get(i));
    }
    return (long) bytes;
  }

  /** One column's batches keep the size of the heaviest that they have held. */
  private static final class Buffers {
    private final Heaviest batch;
    private final Heaviest pages = new Heaviest(ColumnWorker.MAX_INFLIGHT_PAGES, _ -> 1);
    private double totalBytes;
    private long longestList;

    Buffers(int batchRows) {
      batch = new Heaviest(batchRows, Weight::rows);
    }

    double add(ParquetPages more) {
      for (Weight page : more.weights()) {
        totalBytes += page.bytes();
        batch.add(page);
        pages.add(page);
      }
      longestList = Math.max(longestList, more.longestList());
      return COPIES * Math.min(totalBytes, BATCHES_AHEAD * batch.mostBytes + pages.mostBytes)
          + (double) longestList * BOXED_ITEM_BYTES;
    }
  }

  /** The most that the pages weigh which some stretch of a given length, ending a page, touches. */
  private static final class Heaviest {
    private final long length;
    private final ToLongFunction<Weight> lengthOf;
    private final ArrayDeque<Weight> window = new ArrayDeque<>();
    private long covered;
    private double bytes;
    double mostBytes;

    Heaviest(long length, ToLongFunction<Weight> lengthOf) {
      this.length = length;
      this.lengthOf = lengthOf;
    }

    void add(Weight page) {
      window.add(page);
      covered += lengthOf.applyAsLong(page);
      bytes += page.bytes();
      while (covered - lengthOf.applyAsLong(window.getFirst()) >= length) {
        covered -= lengthOf.applyAsLong(window.getFirst());
        bytes -= window.remove().bytes();
      }
      mostBytes = Math.max(mostBytes, bytes);
    }
  }
}
