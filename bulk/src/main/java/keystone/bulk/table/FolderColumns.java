package keystone.bulk.table;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.ColumnType;
import keystone.bulk.cell.NumberStyle;
import keystone.model.column.ValueColumn;
import org.jspecify.annotations.Nullable;

/** A table of any format, with a further column for each folder such as {@code country=DE}. */
record FolderColumns(Table table, String file, List<Folder> folders) implements Table {
  private static final Pattern PARTITION = Pattern.compile("([^=]+)=(.*)");
  private static final String NO_VALUE = "__HIVE_DEFAULT_PARTITION__";

  record Folder(String column, String text) {}

  /** Those just above a file whose columns its header lacks. */
  static List<Folder> above(Path file, List<String> header) {
    List<Folder> folders = new ArrayList<>();
    Path path = file.normalize();
    for (int at = path.getNameCount() - 2; at >= 0; at--) {
      Matcher name = PARTITION.matcher(path.getName(at).toString());
      if (!name.matches()) {
        break;
      }
      String column = unescape(name.group(1));
      if (header.stream().noneMatch(own -> own.equals(column) || own.startsWith(column + ":"))) {
        folders.addFirst(new Folder(column, unescape(name.group(2))));
      }
    }
    return folders;
  }

  @Override
  public List<String> header() {
    return Stream.concat(table.header().stream(), folders.stream().map(Folder::column)).toList();
  }

  @Override
  public @Nullable Chunk next() {
    Chunk own = table.next();
    return own == null ? null : new Widened(own, this);
  }

  @Override
  public long bufferBytes() {
    return table.bufferBytes();
  }

  @Override
  public double fractionRead() {
    return table.fractionRead();
  }

  @Override
  public void close() throws IOException {
    table.close();
  }

  private record Widened(Chunk own, FolderColumns source) implements Chunk {
    @Override
    public Batch parse(List<ColumnType> types, Problems problems) {
      int width = types.size() - source.folders.size();
      Batch rows = own.parse(types.subList(0, width), problems);
      ValueColumn[] columns = Arrays.copyOf(rows.columns(), types.size());
      boolean usable = rows.usable();
      int size = rows.size();
      for (int column = width; column < columns.length; column++) {
        Folder folder = source.folders.get(column - width);
        CellParser parser = types.get(column).newParser(source.file);
        columns[column] = new ValueColumn(size);
        try {
          fill(columns[column], folder.text, parser, rows);
        } catch (BadCell e) {
          problems.add(source.file, rows.lines()[0], folder.column, String.valueOf(e.getMessage()));
          size = 0;
        }
        usable &= parser.finish();
      }
      return new Batch(columns, rows.lines(), size, usable, rows.spanning());
    }

    @Override
    public long lengthChars() {
      return own.lengthChars();
    }
  }

  private static void fill(ValueColumn values, String text, CellParser parser, Batch rows) {
    Cell cell =
        new Cell(NumberStyle.PLAIN).set(text.toCharArray(), 0, text.length(), text.isEmpty());
    // Programs write numbers plainly there, so 5% was text.
    boolean isText = cell.isFormattedNumber();
    for (int row = 0; row < rows.size(); row++) {
      if (text.equals(NO_VALUE)) {
        values.addNull();
      } else if (isText) {
        parser.take(text, rows.lines()[row], values);
      } else {
        parser.parse(cell, rows.lines()[row], values);
      }
    }
  }

  /** A name such as {@code 5%}, which no program has escaped, stays as it is. */
  private static String unescape(String name) {
    String escaped = name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    String text = URLDecoder.decode(escaped, StandardCharsets.UTF_8);
    return text.contains("\uFFFD") ? name : text;
  }
}
