package keystone.bulk.table;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import keystone.bulk.BulkException;
import org.jspecify.annotations.Nullable;

/** A file whose header has been read, and whose rows can be read any number of times. */
public final class InputFile {
  /** About how much larger than a compressed file its rows are. It only sizes the spill. */
  private static final int EXPANSION = 8;

  private static final int SAMPLES = 4;
  private static final int SAMPLE_BYTES = 64 << 10;

  private final Path path;
  private final ReadOptions options;
  private final CsvTable.@Nullable Format inherited;
  private final List<String> header;
  private final CsvTable.@Nullable Format format;
  private final List<String> indexNames;
  private final boolean hasUnnamedRange;
  private final List<FolderColumns.Folder> folders;
  private final long estimatedBytes;
  private final long bufferBytes;
  private @Nullable List<ParquetSpan> spans;

  private InputFile(Path path, ReadOptions options, CsvTable.@Nullable Format inherited) {
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      throw new BulkException(
          path + (Files.exists(path) ? " is not a file that can be read" : " does not exist"));
    }
    this.path = path;
    this.options = options;
    this.inherited = inherited;
    try (Table table = openWithoutFolders()) {
      this.estimatedBytes = Files.size(path) * (endsWith(".gz") || isTyped() ? EXPANSION : 1);
      this.folders = options.exported() ? List.of() : FolderColumns.above(path, table.header());
      this.header = withFolders(table).header();
      this.bufferBytes = table.bufferBytes();
      this.format = table instanceof CsvTable csv ? csv.format() : null;
      ParquetTable parquet = table instanceof ParquetTable typed ? typed : null;
      this.spans = parquet == null ? null : parquet.spans();
      this.indexNames = parquet == null ? List.of() : parquet.indexNames();
      this.hasUnnamedRange = parquet != null && parquet.implies(PandasFooter.UNNAMED_INDEX);
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  /** Reads the headers of a list. A file without one of its own takes the first file's. */
  public static List<InputFile> of(List<Path> paths, ReadOptions options) {
    List<InputFile> files = new ArrayList<>();
    for (Path path : paths) {
      files.add(new InputFile(path, options, files.isEmpty() ? null : files.getFirst().format));
    }
    return files;
  }

  public String name() {
    return path.toString();
  }

  public List<String> header() {
    return header;
  }

  /** About how many bytes its rows take as text. */
  public long estimatedBytes() {
    return estimatedBytes;
  }

  /** As {@link Table#bufferBytes}. */
  public long bufferBytes() {
    return bufferBytes;
  }

  public ReadOptions options() {
    return options;
  }

  public int maxRowChars() {
    return options.maxRowChars();
  }

  public long checksum() {
    return checksumOf(path);
  }

  /**
   * Tells files of one size apart without reading them through: by both ends, and a little between.
   */
  public long sampledChecksum() {
    CRC32C crc = new CRC32C();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] sample = new byte[(int) Math.min(SAMPLE_BYTES, file.length())];
      for (int at = 0; at < SAMPLES; at++) {
        file.seek((file.length() - sample.length) * at / (SAMPLES - 1));
        file.readFully(sample);
        crc.update(sample);
      }
    } catch (IOException e) {
      throw unreadable(path, e);
    }
    return crc.getValue();
  }

  /** What the names of its folders add to its rows. */
  public List<String> folderValues() {
    return folders.stream().map(FolderColumns.Folder::text).toList();
  }

  /** Reads a whole file, for its CRC-32C. */
  public static long checksumOf(Path path) {
    CRC32C crc = new CRC32C();
    try (InputStream in = new CheckedInputStream(Files.newInputStream(path), crc)) {
      in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw unreadable(path, e);
    }
    return crc.getValue();
  }

  /** Names the file in whatever went wrong while it was read, unless that does so already. */
  public static BulkException unreadable(Object file, Exception failure) {
    return switch (failure) {
      case BulkException explained -> explained;
      case UncheckedIOException wrapped ->
          unreadable(file, Objects.requireNonNull(wrapped.getCause()));
      case EOFException _ ->
          new BulkException("cannot read " + file + ": it is cut short", failure);
      // Such a message may be nothing but the file's name.
      case FileSystemException _ ->
          new BulkException("cannot read " + file + ": " + failure, failure);
      default ->
          new BulkException(
              "cannot read %s: %s"
                  .formatted(
                      file, Objects.requireNonNullElse(failure.getMessage(), "it is damaged")),
              failure);
    };
  }

  /** Whether its columns have types of their own. */
  public boolean isTyped() {
    return endsWith(".parquet");
  }

  /** Whether this column has. One that comes from the name of a folder has none. */
  public boolean isTyped(int column) {
    return isTyped() && !isFromFolder(column);
  }

  public boolean isFromFolder(int column) {
    return column >= header.size() - folders.size();
  }

  /** Whether the file's writer says that this column identifies the rows. */
  public boolean isIndex(String heading) {
    return indexNames.contains(heading);
  }

  /** Whether it is an index of pandas' without a name, which holds either ids or row numbers. */
  public boolean isUnnamedIndex(String heading) {
    return isTyped() && heading.equals(PandasFooter.UNNAMED_INDEX);
  }

  /** Whether it is such an index that only the footer has, as in a slice of a table. */
  public boolean isUnnamedRange(String heading) {
    return hasUnnamedRange && isUnnamedIndex(heading);
  }

  public Table open() {
    return withFolders(openWithoutFolders());
  }

  private Table withFolders(Table table) {
    return folders.isEmpty() ? table : new FolderColumns(table, name(), folders);
  }

  private Table openWithoutFolders() {
    try {
      return isTyped()
          ? new ParquetTable(path, options.nullTexts(), spans)
          : new CsvTable(path, endsWith(".gz"), options, inherited);
    } catch (IOException e) {
      throw unreadable(path, e);
    }
  }

  private boolean endsWith(String ending) {
    return name().toLowerCase(Locale.ROOT).endsWith(ending);
  }
}
