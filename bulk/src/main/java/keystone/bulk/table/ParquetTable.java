package keystone.bulk.table;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keystone.bulk.BulkException;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Its columns have types of their own, and its rows count as lines from 1. */
final class ParquetTable implements Table {
  private static final int CELLS_PER_CHUNK = 16_384;

  private final String name;
  private final ParquetFileReader file;
  private final List<String> header = new ArrayList<>();
  private final List<String> indexNames;
  private final ParquetValues[] values;
  private final List<ImpliedColumn> implied = new ArrayList<>();
  private final List<ParquetSpan> spans;
  private int nextSpan;
  private @Nullable RowReader rows;
  private long rowsRead;

  /** Measuring a file goes through all its pages, so the spans of an earlier opening are reused. */
  ParquetTable(Path path, Set<String> nullTexts, @Nullable List<ParquetSpan> known) {
    name = path.toString();
    try {
      BoundedParquetFile bytes = new BoundedParquetFile(dev.hardwood.InputFile.of(path));
      file = ParquetFileReader.open(bytes);
      // The library fails on a group without rows, as Arrow writes for an empty batch.
      file.getFileMetaData().rowGroups().removeIf(group -> group.numRows() == 0);
      spans =
          known != null
              ? known
              : ParquetSpan.of(file.getFileMetaData().rowGroups(), file.getFileSchema(), bytes);
      FileMetaData footer = file.getFileMetaData();
      PandasFooter pandas = new PandasFooter(footer.keyValueMetadata());
      indexNames = pandas.indexNames();
      file.getFileSchema()
          .getRootNode()
          .children()
          .forEach(column -> header.add(Objects.requireNonNull(column.name())));
      values = valuesOf(footer, pandas, nullTexts);
      pandas.ranges(footer.numRows()).forEach(this::addUnlessStored);
    } catch (IOException | RuntimeException e) {
      throw unreadable(name, e);
    }
  }

  private ParquetValues[] valuesOf(
      FileMetaData footer, PandasFooter pandas, Set<String> nullTexts) {
    Map<String, ColumnNote> notes = ArrowFooter.notes(footer.keyValueMetadata());
    notes.putAll(pandas.notes());
    ParquetValues[] stored = new ParquetValues[header.size()];
    Arrays.fill(stored, ParquetValues.of(null, null, footer, nullTexts));
    for (ColumnSchema column : file.getFileSchema().getColumns()) {
      String heading = column.fieldPath().elements().getFirst();
      stored[header.indexOf(heading)] =
          ParquetValues.of(column, notes.get(heading), footer, nullTexts);
    }
    return stored;
  }

  private void addUnlessStored(ImpliedColumn column) {
    if (!header.contains(column.name())) {
      header.add(column.name());
      implied.add(column);
    }
  }

  @Override
  public List<String> header() {
    return header;
  }

  List<String> indexNames() {
    return indexNames;
  }

  boolean implies(String heading) {
    return implied.stream().anyMatch(column -> column.name().equals(heading));
  }

  List<ParquetSpan> spans() {
    return spans;
  }

  @Override
  public @Nullable Chunk next() {
    List<@Nullable Object> cells = new ArrayList<>(CELLS_PER_CHUNK + header.size());
    long firstRow = rowsRead + 1;
    long lengthChars = 0;
    try {
      RowReader reader = readerWithRows();
      for (;
          cells.size() < CELLS_PER_CHUNK && lengthChars < CHUNK_CHARS && reader.hasNext();
          rowsRead++) {
        reader.next();
        for (int column = 0; column < header.size(); column++) {
          int at = column;
          cells.add(
              at < values.length
                  ? values[at].detach(() -> reader.getValue(at), () -> reader.getRawValue(at))
                  : implied.get(at - values.length).values().apply(rowsRead));
          lengthChars += lengthOf(cells.getLast());
        }
      }
    } catch (RuntimeException e) {
      throw unreadable(name, e);
    }
    return cells.isEmpty() ? null : new ParquetChunk(name, header, firstRow, cells, lengthChars);
  }

  @Override
  public long bufferBytes() {
    return spans.stream().mapToLong(ParquetSpan::bufferBytes).max().orElseThrow();
  }

  /** The reader of the span that the next row is in, or the last if there is no next row. */
  private RowReader readerWithRows() {
    while (rows == null || (nextSpan < spans.size() && !rows.hasNext())) {
      if (rows != null) {
        rows.close();
      }
      ParquetSpan span = spans.get(nextSpan++);
      if (span.firstRow() != rowsRead) {
        throw new IllegalStateException("a row group has fewer rows than its footer says");
      }
      ParquetFileReader.RowReaderBuilder rest = file.buildRowReader().skip(rowsRead);
      rows = (nextSpan < spans.size() ? rest.head(span.rows()) : rest).build();
    }
    return rows;
  }

  private static long lengthOf(@Nullable Object cell) {
    if (cell instanceof List<?> items) {
      return items.stream().mapToLong(ParquetTable::lengthOf).sum();
    }
    return cell instanceof String text
        ? text.length()
        : cell instanceof byte[] bytes ? bytes.length : 4;
  }

  @Override
  public double fractionRead() {
    return (double) rowsRead / Math.max(1, file.getFileMetaData().numRows());
  }

  @Override
  public void close() throws IOException {
    if (rows != null) {
      rows.close();
    }
    file.close();
  }

  private static BulkException unreadable(String name, Exception cause) {
    return new BulkException(
        "cannot read "
            + name
            + " as Parquet: "
            + Objects.requireNonNullElse(cause.getMessage(), "it is damaged"),
        cause);
  }
}
