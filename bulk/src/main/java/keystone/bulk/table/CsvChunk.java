package keystone.bulk.table;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.CharArrayReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/** A piece of a CSV file. Its fields go from the parser's buffer straight into typed columns. */
record CsvChunk(String file, CsvTable.Format format, ReadOptions options, RecordCutter.Piece piece)
    implements Table.Chunk {

  @Override
  public Batch parse(List<ColumnType> types, Problems problems) {
    Rows rows = new Rows(types, problems);
    try {
      CsvReader.builder()
          .fieldSeparator(format.delimiter())
          .quoteCharacter(options.quote())
          .maxBufferSize(2 * options.maxRowChars())
          .trimWhitespacesAroundQuotes(format.padded())
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .build(rows, new CharArrayReader(piece.chars(), 0, piece.length()))
          .forEach(_ -> {});
    } catch (CsvParseException e) {
      problems.add(
          file,
          rows.line,
          rows.columnName(rows.fields),
          causeOf(e) + (hasEscapedQuote() ? ". " + BackslashEscapes.ADVICE : ""));
    }
    return rows.toBatch();
  }

  @Override
  public long lengthChars() {
    return piece.chars().length;
  }

  private boolean hasEscapedQuote() {
    return BackslashEscapes.mayBeIn(piece.chars(), piece.length(), options);
  }

  static String causeOf(CsvParseException failure) {
    Throwable cause = failure.getCause() instanceof CsvParseException inner ? inner : failure;
    return String.valueOf(cause.getMessage());
  }

  private static boolean hasLineBreak(char[] chars, int offset, int length) {
    for (int at = offset; at < offset + length; at++) {
      if (chars[at] == '\n' || chars[at] == '\r') {
        return true;
      }
    }
    return false;
  }

  private final class Rows extends CsvCallbackHandler<Rows> {
    private final List<String> header = format.header();
    private final char delimiter = format.delimiter();
    private final Problems problems;
    private final CellParser[] parsers;
    private final ValueColumn[] columns;
    private final LongArrayList lines;
    private final Cell cell = new Cell(options.numbers(), delimiter);

    private final RepeatedHeaders repeats;
    private final ObjIntConsumer<Cell> parser = this::parse;

    private SpanningCells spanning = SpanningCells.NONE;

    // The row being read.
    private int spanningInRow;
    private long line;
    private int fields;
    private int fieldsThroughLastValue;
    private @Nullable BadCell badCell;
    private int badColumn;

    Rows(List<ColumnType> types, Problems problems) {
      this.problems = problems;
      repeats = new RepeatedHeaders(file, format, problems);
      parsers = types.stream().map(type -> type.newParser(file)).toArray(CellParser[]::new);
      int expectedRows = piece.length() / (8 * parsers.length);
      columns = new ValueColumn[parsers.length];
      Arrays.setAll(columns, _ -> new ValueColumn(expectedRows));
      lines = new LongArrayList(expectedRows);
    }

    @Override
    protected void beginRecord(long lineInPiece) {
      line = piece.firstLine() + lineInPiece - 1;
      fields = 0;
      spanningInRow = 0;
      if (!options.exported()) {
        repeats.beginRow();
      }
      fieldsThroughLastValue = 0;
      badCell = null;
    }

    @Override
    protected void addField(char[] buffer, int offset, int length, boolean quoted) {
      int column = fields++;
      if (!cell.set(buffer, offset, length, quoted).isBlank()) {
        fieldsThroughLastValue = fields;
      }
      if (quoted && piece.hasRowOfSeveralLines() && hasLineBreak(buffer, offset, length)) {
        spanningInRow++;
      }
      if (format.padded() && !quoted) {
        cell.trim();
      }
      if (column < columns.length && !repeats.holds(cell, parser)) {
        parse(cell, column);
      }
    }

    private void parse(Cell cell, int column) {
      try {
        parsers[column].parse(cell, line, columns[column]);
      } catch (BadCell e) {
        if (badCell == null) {
          badCell = e;
          badColumn = column;
        }
      }
    }

    @Override
    protected Rows buildRecord() {
      if (repeats.endRow(line, parser)) {
        return this;
      }
      boolean rightWidth = fields >= columns.length && fieldsThroughLastValue <= columns.length;
      if (fieldsThroughLastValue > 0 && rightWidth && badCell == null) {
        lines.add(line);
        if (spanningInRow > 0) {
          spanning = spanning.plus(new SpanningCells(spanningInRow, file, line));
        }
        return this;
      }
      if (fieldsThroughLastValue > 0 && !rightWidth) {
        problems.add(file, line, columnName(Math.min(fields, columns.length)), wrongWidth());
      } else if (fieldsThroughLastValue > 0 && badCell != null) {
        problems.add(file, line, columnName(badColumn), String.valueOf(badCell.getMessage()));
      }
      for (ValueColumn column : columns) {
        column.truncate(lines.size());
      }
      return this;
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return fields;
    }

    @Override
    protected void setComment(char[] buffer, int offset, int length) {}

    @Override
    protected void setEmpty() {}

    private String wrongWidth() {
      boolean titled = fields > columns.length && header.stream().skip(1).allMatch(String::isEmpty);
      return "the row has %s fields, but the header has %s (the delimiter is '%s')"
              .formatted(fields, columns.length, delimiter == '\t' ? "\\t" : delimiter)
          + (titled ? ". If the file starts with a title, pass --skip-lines" : "");
    }

    String columnName(int column) {
      return Problems.columnName(header, column);
    }

    Batch toBatch() {
      repeats.finish();
      return Batch.finish(parsers, columns, lines.elements(), lines.size(), spanning);
    }
  }
}
