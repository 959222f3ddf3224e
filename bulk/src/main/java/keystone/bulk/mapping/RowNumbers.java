package keystone.bulk.mapping;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out a first column without a heading, or an index without a name, in which pandas and R
 * number the rows. It refuses numbers that do not count up by ones from 0 or 1, since those may be
 * ids. The files of one label or type share it, since a table that is written in parts goes on
 * counting.
 */
public final class RowNumbers implements ColumnType {
  private final String refusal;

  /** The first number of each chunk, and where it stands. */
  private final Map<Long, String> firsts = new ConcurrentSkipListMap<>();

  private final Set<Long> lasts = ConcurrentHashMap.newKeySet();

  /** Takes what flags call the column. */
  RowNumbers(String column) {
    refusal =
        "the header gives this column no name, and it holds no row number. Name it with --rename %1$s=NAME, or leave it out with --type %1$s=ignore"
            .formatted(column);
  }

  @Override
  public CellParser newParser(String file) {
    return new ChunkParser(file);
  }

  public void writeChunks(ByteWriter out) {
    out.writeList(
        List.copyOf(firsts.entrySet()),
        (first, to) -> {
          to.writeLong(first.getKey());
          to.writeString(first.getValue());
        });
    out.writeList(lasts, (last, to) -> to.writeLong(last));
  }

  /** Those that another member of the crew has parsed. */
  public void addChunks(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      firsts.putIfAbsent(in.readLong(), in.readString());
    }
    lasts.addAll(in.readList(ByteReader::readLong));
  }

  /** Throws unless each chunk starts the count, or goes on from another. */
  public void requireNoJump() {
    firsts.forEach((first, place) -> {
      if (!isStart(first) && !lasts.contains(first - 1)) {
        throw new BulkException("%s, column 1 (%d): %s".formatted(place, first, refusal));
      }
    });
  }

  private static boolean isStart(long number) {
    return number == 0 || number == 1;
  }

  private final class ChunkParser implements CellParser {
    private final String file;
    private @Nullable Long previous;
    private long previousLine;

    ChunkParser(String file) {
      this.file = file;
    }

    @Override
    public void parse(Cell cell, long line, ValueColumn column) {
      if (!cell.isBlank()) {
        Long number = cell.plainInteger();
        // Where files were joined, the count starts again under a header, which is no row.
        boolean counts =
            number != null
                && (previous == null
                    || number == previous + 1
                    || (line > previousLine + 1 && isStart(number)));
        if (number != null && previous == null) {
          firsts.putIfAbsent(number, file + ", line " + line);
        }
        previous = number;
        previousLine = line;
        if (!counts) {
          throw new BadCell(refusal);
        }
      }
      column.addNull();
    }

    @Override
    public boolean finish() {
      if (previous != null) {
        lasts.add(previous);
      }
      return true;
    }
  }
}
