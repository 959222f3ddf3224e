package keystone.bulk.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import keystone.bulk.BulkException;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.table.ReadOptions;
import keystone.bulk.table.Table;
import keystone.model.PropertyMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import org.jspecify.annotations.Nullable;

/**
 * One writer's files for rows that share their id columns. A header comes before the rows that it
 * describes, so a row with a property, or a type for one, that the header lacks starts a new file.
 */
final class PartFiles {
  private record Column(int property, CellParser type) {}

  private record OpenFile(Path path, FileChannel channel, CsvWriter csv, CRC32C checksum) {}

  private final ExportFolder folder;
  private final Catalog catalog;
  private final boolean edges;
  private final String name;
  private final int idColumns;
  private final List<String> header;
  private final Map<Column, Integer> positions = new HashMap<>();
  private @Nullable OpenFile file;

  PartFiles(ExportFolder folder, Catalog catalog, boolean edges, String name, List<String> ids) {
    this.folder = folder;
    this.catalog = catalog;
    this.edges = edges;
    this.name = name;
    this.idColumns = ids.size();
    this.header = new ArrayList<>(ids);
  }

  /** Writes a row, without its hidden properties. The ids beyond the header's are ignored. */
  void write(PropertyMap properties, String... ids) throws IOException {
    if (header.size() + properties.size() > Table.MAX_COLUMNS) {
      startNewHeader();
    }
    int columnsBefore = header.size();
    @Nullable String[] row = new String[columnsBefore + properties.size()];
    System.arraycopy(ids, 0, row, 0, idColumns);
    for (int i = 0; i < properties.size(); i++) {
      if (LabelMarks.isHidden(catalog.properties().name(properties.keyAt(i)))) {
        continue;
      }
      TypedText cell = TypedText.of(Objects.requireNonNull(properties.valueAt(i)));
      Column column = new Column(properties.keyAt(i), cell.type());
      row[positions.computeIfAbsent(column, this::addColumn)] = cell.text();
    }
    if (header.size() > columnsBefore) {
      finish();
    }
    List<@Nullable String> cells = Arrays.asList(row).subList(0, header.size());
    requireShorter(cells, ReadOptions.EXPORT.maxRowChars());
    open().writeRecord(cells);
  }

  /** The current file, with its header written. */
  CsvWriter open() throws IOException {
    if (file == null) {
      if (header.size() > Table.MAX_COLUMNS) {
        throw new BulkException(
            "%s needs more than the %d columns that import reads."
                .formatted(name, Table.MAX_COLUMNS));
      }
      requireShorter(header, Table.MAX_HEADER_CHARS);
      Path path = folder.newFile(edges, name);
      FileChannel channel =
          FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      CRC32C checksum = new CRC32C();
      CsvWriter csv =
          CsvWriter.builder()
              .quoteStrategy(QuoteStrategies.EMPTY)
              .lineDelimiter(LineDelimiter.LF)
              .build(
                  new OutputStreamWriter(
                      new CheckedOutputStream(Channels.newOutputStream(channel), checksum),
                      StandardCharsets.UTF_8.newEncoder()));
      file = new OpenFile(path, channel, csv.writeRecord(header), checksum);
    }
    return file.csv;
  }

  /** Makes the current file durable, and lists it. */
  void finish() throws IOException {
    if (file != null) {
      file.csv.flush();
      file.channel.force(true);
      folder.finished(
          new ExportManifest.Entry(
              edges,
              name,
              file.path.getFileName().toString(),
              Files.size(file.path),
              file.checksum.getValue()));
      abandon();
    }
  }

  void abandon() throws IOException {
    if (file != null) {
      file.channel.close();
      file = null;
    }
  }

  /** Refuses a line that import would. Each cell may gain two quotes, and a quote is doubled. */
  private void requireShorter(List<? extends @Nullable String> cells, int maxChars) {
    long chars = 0;
    for (String cell : cells) {
      chars += cell == null ? 1 : cell.length() + 3;
    }
    if (2 * chars >= maxChars) {
      chars +=
          cells.stream()
              .filter(Objects::nonNull)
              .flatMapToInt(String::chars)
              .filter(c -> c == '"')
              .count();
    }
    if (chars >= maxChars) {
      throw new BulkException(
          "the line of %s that starts with %s would be longer than the %d characters that import reads."
              .formatted(name, BadCell.quote(String.valueOf(cells.getFirst())), maxChars));
    }
  }

  /** Forgets the columns of earlier rows, which together may be more than a file can have. */
  private void startNewHeader() throws IOException {
    finish();
    header.subList(idColumns, header.size()).clear();
    positions.clear();
  }

  private int addColumn(Column column) {
    header.add(catalog.properties().name(column.property) + ":" + column.type);
    return header.size() - 1;
  }
}
