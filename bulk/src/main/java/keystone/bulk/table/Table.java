package keystone.bulk.table;

import java.io.IOException;
import java.util.List;
import keystone.bulk.cell.ColumnType;
import org.jspecify.annotations.Nullable;

/** An open input file: a header, then chunks of rows that can be parsed side by side. */
public interface Table extends AutoCloseable {
  /** No header line is as long. */
  int MAX_HEADER_CHARS = 1 << 20;

  /** No text file has more columns: the CSV parser's limit. */
  int MAX_COLUMNS = 16_384;

  /** A chunk ends at about this length, or with its first row. */
  int CHUNK_CHARS = 128 << 10;

  /** A file's buffers are kept within this, unless one part of it needs more. */
  long USUAL_BUFFER_BYTES = 192 << 20;

  /** The columns' names. */
  List<String> header();

  /**
   * Cuts off the next chunk, or returns null at the end. One thread at a time calls, and none after
   * a failure, which names the file.
   */
  @Nullable Chunk next();

  /** About the most heap that it takes while it is read, beside its chunks. */
  default long bufferBytes() {
    return 0;
  }

  /** About how much of the file has been cut off. */
  double fractionRead();

  @Override
  void close() throws IOException;

  /** Rows that have been read but not parsed. Any one thread may parse them. */
  interface Chunk {
    /** Bad rows are reported and left out. There is one type for each column of the header. */
    Batch parse(List<ColumnType> types, Problems problems);

    /** About how long the rows are, as text. */
    long lengthChars();
  }
}
