package keystone.bulk.export;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import keystone.bulk.BulkException;
import keystone.bulk.cell.Formulas;
import keystone.bulk.mapping.EdgeFiles;
import keystone.bulk.mapping.LabelColumn;
import keystone.bulk.mapping.VertexFiles;
import keystone.bulk.table.InputFile;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.NameLimits;
import keystone.model.catalog.Team;
import keystone.runtime.Disk;
import keystone.runtime.FileDisk;

/**
 * The list of an export's files, and its schema. It is written last, and its own last row vouches
 * for the others, so a folder that was copied in part or damaged is not taken for the export.
 *
 * <pre>
 * keystone-export,3,,,
 * nodes,LABEL,FILE,BYTES,CRC32C
 * edges,TYPE,FILE,BYTES,CRC32C
 * the rows of an {@link ExportedSchema}
 * omitted,TEXT
 * exceeds-name-limits
 * end,,,,CRC32C of the cells above, each as UTF-8 and then a zero byte
 * </pre>
 *
 * Version 4 is written only where a key, a name or a cell of this file is one that a spreadsheet
 * would run. It has {@code encoded} ids, more {@link NameEscapes}, and here writes a cell that
 * would run or that starts with an apostrophe as an apostrophe and its URL encoding. Version 2 has
 * only rows of files, and no {@link NameEscapes}. Version 1 also lacks the last column and the last
 * row.
 */
public final class ExportManifest {
  private static final String FILE_NAME = "manifest.csv";
  private static final List<String> FORMAT_1 = List.of("keystone-export", "1", "", "");
  private static final List<String> FORMAT_2 = List.of("keystone-export", "2", "", "", "");
  private static final List<String> FORMAT_3 = List.of("keystone-export", "3", "", "", "");
  private static final List<String> FORMAT_4 = List.of("keystone-export", "4", "", "", "");
  private static final String ESCAPE = "'";
  private static final List<String> EXCEEDS_NAME_LIMITS = List.of("exceeds-name-limits");
  private static final String IF_EDITED =
      " To load edited files, name them with --nodes and --edges.";

  /** One finished file, of vertices with a label or edges with a type. */
  record Entry(boolean edges, String name, String file, long sizeBytes, long checksum) {}

  private final Path folder;
  private final List<List<String>> rows;

  private ExportManifest(Path folder, List<List<String>> rows) {
    this.folder = folder;
    this.rows = rows;
  }

  /**
   * Reads every file through, unless the export has no checksums.
   *
   * @param allowUnverified whether to take one of version 1, which may have lost its last files
   */
  public static ExportManifest read(Path folder, boolean allowUnverified) {
    Path path = folder.resolve(FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new BulkException(folder + " has no " + FILE_NAME + ", so it is not a finished export");
    }
    List<List<String>> rows = rowsOf(path);
    List<String> format = rows.isEmpty() ? List.of() : rows.getFirst();
    if (!List.of(FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4).contains(format)) {
      throw new BulkException(path + " is not in one of the versions 1 to 4 of the export format");
    }
    boolean ended = !format.equals(FORMAT_1);
    if (!(ended
        ? rows.getLast().equals(endOf(rows.subList(0, rows.size() - 1)))
        : listsAllFiles(rows, folder))) {
      throw new BulkException(path + " is cut short or has been changed." + IF_EDITED);
    }
    ExportManifest manifest =
        new ExportManifest(
            folder, format.equals(FORMAT_4) ? respelled(rows, ExportManifest::unescape) : rows);
    List<List<String>> files =
        Stream.concat(manifest.rowsOfKind("nodes"), manifest.rowsOfKind("edges")).toList();
    files.parallelStream()
        .filter(row -> !isWhole(folder.resolve(row.get(2)), row))
        .findFirst()
        .ifPresent(row -> {
          throw new BulkException(
              "%s is missing, or is not the %s bytes that were exported.%s"
                  .formatted(folder.resolve(row.get(2)), row.get(3), IF_EDITED));
        });
    if (!ended && !allowUnverified) {
      throw new BulkException(
          folder
              + " was exported by release 0.2.0 or earlier, which left nothing to show that an export is whole."
              + " Export again with this release. Or pass --allow-unverified, and compare the counts"
              + " with those that the export printed.");
    }
    return manifest;
  }

  public List<VertexFiles> vertices() {
    return rowsOfKind("nodes")
        .map(row ->
            new VertexFiles(
                row.get(1).isEmpty() ? null : new LabelColumn(row.get(1), null),
                List.of(),
                List.of(folder.resolve(row.get(2)))))
        .toList();
  }

  public List<EdgeFiles> edges() {
    return rowsOfKind("edges")
        .map(row -> new EdgeFiles(row.get(1), null, null, List.of(folder.resolve(row.get(2)))))
        .toList();
  }

  /** Only an export that has a schema escapes its names. */
  boolean hasSchema() {
    return List.of(FORMAT_3, FORMAT_4).contains(rows.getFirst());
  }

  NameEscapes escapes() {
    return rows.getFirst().equals(FORMAT_4) ? NameEscapes.VERSION_4 : NameEscapes.VERSION_3;
  }

  ExportedSchema schema() {
    return ExportedSchema.read(rows);
  }

  /** What the exported cluster had, or may have had, that the export lacks. */
  List<String> omissions() {
    return hasSchema()
        ? rowsOfKind("omitted").map(row -> row.get(1)).toList()
        : List.of(
            "unique constraints, indexes, time properties and retentions, which an earlier release did not export");
  }

  /** Whether the graph has longer names, or more, than may be made now. Release 0.1.0 made such. */
  boolean exceedsNameLimits() {
    return rows.contains(EXCEEDS_NAME_LIMITS);
  }

  /** Those between the first and the last. */
  static List<List<String>> rowsFor(List<Entry> entries, Catalog catalog) {
    List<List<String>> rows = new ArrayList<>();
    for (Entry entry : entries) {
      rows.add(
          List.of(
              entry.edges ? "edges" : "nodes",
              entry.name,
              entry.file,
              Long.toString(entry.sizeBytes),
              Long.toString(entry.checksum)));
    }
    rows.addAll(ExportedSchema.of(NameEscapes.VERSION_4.escaped(catalog)).rows());
    Omissions.of(catalog).forEach(text -> rows.add(List.of("omitted", text)));
    if (!isWithinNameLimits(catalog)) {
      rows.add(EXCEEDS_NAME_LIMITS);
    }
    return rows;
  }

  static void write(Path folder, List<List<String>> body, boolean version4) throws IOException {
    List<List<String>> rows = new ArrayList<>(List.of(version4 ? FORMAT_4 : FORMAT_3));
    rows.addAll(version4 ? respelled(body, ExportManifest::escape) : body);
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

  private static List<List<String>> respelled(List<List<String>> rows, UnaryOperator<String> cell) {
    return rows.stream().map(row -> row.stream().map(cell).toList()).toList();
  }

  private static String escape(String cell) {
    return cell.startsWith(ESCAPE) || Formulas.mayRun(cell)
        ? ESCAPE + URLEncoder.encode(cell, StandardCharsets.UTF_8)
        : cell;
  }

  private static String unescape(String cell) {
    return cell.startsWith(ESCAPE)
        ? URLDecoder.decode(cell.substring(1), StandardCharsets.UTF_8)
        : cell;
  }

  private Stream<List<String>> rowsOfKind(String kind) {
    return rows.stream().filter(row -> row.getFirst().equals(kind));
  }

  private static boolean isWithinNameLimits(Catalog catalog) {
    try {
      NameLimits.admit(
          Catalog.EMPTY,
          Team.NOBODY,
          catalog.labels().names(),
          catalog.types().names(),
          catalog.properties().names(),
          false);
      return true;
    } catch (KeystoneException _) {
      return false;
    }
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
      return rows.stream().allMatch(row -> row.size() == FORMAT_1.size())
          && ExportFolder.areAll(rows.stream().skip(1).map(row -> row.get(2)).toList(), folder);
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
}
