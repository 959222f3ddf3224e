package keystone.bulk.export;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import keystone.bulk.BulkException;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.LabelColumn;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.InputFile;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;

/**
 * The list of an export's files. It is written last, and its own last row vouches for the others,
 * so a folder that was copied in part or damaged is not taken for the export.
 *
 * <pre>
 * keystone-export,2,,,
 * nodes,LABEL,FILE,BYTES,CRC32C
 * edges,TYPE,FILE,BYTES,CRC32C
 * end,,,,CRC32C of the cells above, each as UTF-8 and then a zero byte
 * </pre>
 *
 * Version 1 has neither the last column nor the last row.
 */
public record ExportManifest(List<VertexFiles> vertices, List<EdgeFiles> edges) {
  private static final String FILE_NAME = "manifest.csv";
  private static final List<String> FORMAT_1 = List.of("keystone-export", "1", "", "");
  private static final List<String> FORMAT = List.of("keystone-export", "2", "", "", "");
  private static final String IF_EDITED =
      " To load edited files, name them with --nodes and --edges.";

  /** One finished file, of vertices with a label or edges with a type. */
  record Entry(boolean edges, String name, String file, long sizeBytes, long checksum) {}

  /** Reads every file through, unless the export has no checksums. */
  public static ExportManifest read(Path folder) {
    Path path = folder.resolve(FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new BulkException(folder + " has no " + FILE_NAME + ", so it is not a finished export");
    }
    List<List<String>> rows = rowsOf(path);
    List<String> format = rows.isEmpty() ? List.of() : rows.getFirst();
    if (!format.equals(FORMAT) && !format.equals(FORMAT_1)) {
      throw new BulkException(path + " is not in version 1 or 2 of the export format");
    }
    boolean ended = format.equals(FORMAT);
    List<List<String>> listed = ended ? rows.subList(0, rows.size() - 1) : rows;
    if (rows.stream().anyMatch(row -> row.size() != format.size())
        || !(ended ? rows.getLast().equals(endOf(listed)) : listsAllFiles(rows, folder))) {
      throw new BulkException(path + " is cut short or has been changed." + IF_EDITED);
    }
    ExportManifest manifest = new ExportManifest(new ArrayList<>(), new ArrayList<>());
    List<List<String>> files = listed.subList(1, listed.size());
    files.parallelStream()
        .filter(row -> !isWhole(folder.resolve(row.get(2)), row))
        .findFirst()
        .ifPresent(row -> {
          throw new BulkException(
              "%s is missing, or is not the %s bytes that were exported.%s"
                  .formatted(folder.resolve(row.get(2)), row.get(3), IF_EDITED));
        });
    files.forEach(row -> manifest.add(row.get(0), row.get(1), folder.resolve(row.get(2))));
    return manifest;
  }

  static void write(Path folder, List<Entry> entries) throws IOException {
    List<List<String>> rows = new ArrayList<>(List.of(FORMAT));
    for (Entry entry : entries) {
      rows.add(
          List.of(
              entry.edges ? "edges" : "nodes",
              entry.name,
              entry.file,
              Long.toString(entry.sizeBytes),
              Long.toString(entry.checksum)));
    }
    rows.add(endOf(rows));
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      rows.forEach(csv::writeRecord);
    }
    Disk disk = new FileDisk(folder);
    try (Disk.File file = disk.open(FILE_NAME + ".part")) {
      file.write(0, ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.UTF_8)));
      file.force();
    }
    disk.rename(FILE_NAME + ".part", FILE_NAME);
  }

  private static List<List<String>> rowsOf(Path path) {
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(path)) {
      return reader.stream().map(CsvRecord::getFields).toList();
    } catch (IOException | UncheckedIOException | CsvParseException e) {
      throw InputFile.unreadable(path, e);
    }
  }

  private static List<String> endOf(List<List<String>> rows) {
    CRC32C crc = new CRC32C();
    rows.forEach(
        row -> row.forEach(cell -> crc.update((cell + '\0').getBytes(StandardCharsets.UTF_8))));
    return List.of("end", "", "", "", Long.toString(crc.getValue()));
  }

  private static boolean listsAllFiles(List<List<String>> rows, Path folder) {
    try {
      return ExportFolder.areAll(rows.stream().skip(1).map(row -> row.get(2)).toList(), folder);
    } catch (IOException e) {
      throw InputFile.unreadable(folder, e);
    }
  }

  private static boolean isWhole(Path file, List<String> row) {
    try {
      return Files.isRegularFile(file)
          && Long.toString(Files.size(file)).equals(row.get(3))
          && (row.size() == FORMAT_1.size()
              || Long.toString(InputFile.checksumOf(file)).equals(row.get(4)));
    } catch (IOException e) {
      throw InputFile.unreadable(file, e);
    }
  }

  private void add(String kind, String name, Path file) {
    if (kind.equals("edges")) {
      edges.add(new EdgeFiles(name, null, null, List.of(file)));
    } else {
      vertices.add(
          new VertexFiles(
              name.isEmpty() ? null : new LabelColumn(name, null), List.of(), List.of(file)));
    }
  }
}
