package keystone.bulk.export;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keystone.bulk.BulkException;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.LabelColumn;
import keystone.bulk.mapping.VertexFiles;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;

/**
 * The list of an export's files. It is written last, so a folder that has one is complete.
 *
 * <pre>
 * keystone-export,1,,
 * nodes,LABEL,FILE,BYTES
 * edges,TYPE,FILE,BYTES
 * </pre>
 */
public record ExportManifest(List<VertexFiles> vertices, List<EdgeFiles> edges) {
  private static final String FILE_NAME = "manifest.csv";
  private static final List<String> FORMAT = List.of("keystone-export", "1", "", "");

  /** One finished file, of vertices with a label or edges with a type. */
  record Entry(boolean edges, String name, String file, long sizeBytes) {}

  public static ExportManifest read(Path folder) throws IOException {
    Path path = folder.resolve(FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new BulkException(folder + " has no " + FILE_NAME + ", so it is not a finished export");
    }
    List<List<String>> rows;
    try (CsvReader<CsvRecord> reader =
        CsvReader.builder()
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(path)) {
      rows = reader.stream().map(CsvRecord::getFields).toList();
    }
    if (rows.isEmpty()
        || !rows.getFirst().equals(FORMAT)
        || rows.stream().anyMatch(row -> row.size() != FORMAT.size())) {
      throw new BulkException(path + " is not in version 1 of the export format");
    }
    ExportManifest manifest = new ExportManifest(new ArrayList<>(), new ArrayList<>());
    for (List<String> row : rows.subList(1, rows.size())) {
      manifest.add(row.get(0), row.get(1), folder.resolve(row.get(2)), row.get(3));
    }
    return manifest;
  }

  static void write(Path folder, List<Entry> entries) throws IOException {
    StringWriter text = new StringWriter();
    try (CsvWriter csv = CsvWriter.builder().build(text)) {
      csv.writeRecord(FORMAT);
      for (Entry entry : entries) {
        csv.writeRecord(
            entry.edges ? "edges" : "nodes",
            entry.name,
            entry.file,
            Long.toString(entry.sizeBytes));
      }
    }
    Disk disk = new FileDisk(folder);
    try (Disk.File file = disk.open(FILE_NAME + ".part")) {
      file.write(0, ByteBuffer.wrap(text.toString().getBytes(StandardCharsets.UTF_8)));
      file.force();
    }
    disk.rename(FILE_NAME + ".part", FILE_NAME);
  }

  private void add(String kind, String name, Path file, String sizeBytes) throws IOException {
    if (!Files.isRegularFile(file) || !Long.toString(Files.size(file)).equals(sizeBytes)) {
      throw new BulkException(
          file
              + " is missing, or is not the "
              + sizeBytes
              + " bytes that were exported. To load"
              + " edited files, name them with --nodes and --edges.");
    }
    if (kind.equals("edges")) {
      edges.add(new EdgeFiles(name, null, null, List.of(file)));
    } else {
      vertices.add(
          new VertexFiles(
              name.isEmpty() ? null : new LabelColumn(name, null), List.of(), List.of(file)));
    }
  }
}
