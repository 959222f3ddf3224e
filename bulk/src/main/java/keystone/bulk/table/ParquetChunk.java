package keystone.bulk.table;

import java.util.Arrays;
import java.util.List;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/** Some rows of a Parquet file, with their cells one row after another. */
record ParquetChunk(
    String file, List<String> header, long firstRow, List<@Nullable Object> cells, long lengthChars)
    implements Table.Chunk {

  @Override
  public Batch parse(List<ColumnType> types, Problems problems) {
    CellParser[] parsers = types.stream().map(t -> t.newParser(file)).toArray(CellParser[]::new);
    long[] lines = new long[cells.size() / parsers.length];
    ValueColumn[] columns = new ValueColumn[parsers.length];
    Arrays.setAll(columns, _ -> new ValueColumn(lines.length));
    int size = 0;
    for (int row = 0; row < lines.length; row++) {
      int column = 0;
      try {
        for (; column < parsers.length; column++) {
          Object value = cells.get(row * parsers.length + column);
          if (value == null) {
            columns[column].addNull();
          } else {
            parsers[column].take(value, firstRow + row, columns[column]);
          }
        }
        lines[size++] = firstRow + row;
      } catch (BadCell e) {
        problems.add(file, firstRow + row, header.get(column), String.valueOf(e.getMessage()));
        for (ValueColumn partial : columns) {
          partial.truncate(size);
        }
      }
    }
    return Batch.finish(parsers, columns, lines, size, SpanningCells.NONE);
  }
}
