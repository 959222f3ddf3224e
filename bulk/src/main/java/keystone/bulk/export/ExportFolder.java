package keystone.bulk.export;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keystone.bulk.BulkException;
import keystone.bulk.Folders;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Formulas;
import keystone.model.catalog.Catalog;

/** The folder that an export fills. It only ever deletes files that it named. Any thread. */
final class ExportFolder {
  private static final int MAX_NAME_CHARS = 40;
  private static final Pattern FILE_NAME =
      Pattern.compile("(?:nodes|edges)-\\w*-(\\d{1,10})\\.csv");

  private final Path folder;
  private final List<Path> created = new ArrayList<>();
  private final Map<String, Path> tableFolders = new HashMap<>();
  private final List<ExportManifest.Entry> entries = new ArrayList<>();
  private final boolean mayUseVersion4;
  private boolean usesVersion4;

  /** Takes whether the cluster's level allows version 4 of the {@link ExportManifest format}. */
  ExportFolder(Path folder, boolean mayUseVersion4) throws IOException {
    this.mayUseVersion4 = mayUseVersion4;
    if (!Folders.isUnused(folder)) {
      throw new BulkException(folder + " already exists, and is not an empty folder");
    }
    this.folder = Files.createDirectories(folder);
  }

  /** The part of a name that is safe in a file's name and in a header. */
  static String plain(String name) {
    String safe = name.replaceAll("[^A-Za-z0-9_]", "_");
    return safe.substring(0, Math.min(MAX_NAME_CHARS, safe.length()));
  }

  /** The same, with the name's token if it has had to change. No plain name has a dash. */
  static String plain(String name, int token) {
    return plain(name).equals(name) && !name.isEmpty() ? name : plain(name) + "-" + token;
  }

  /**
   * Whether these can be all the files of the export in a folder. An export numbers its files from
   * 0, so one that is not among them shows as a gap, or lies beside them.
   */
  static boolean areAll(List<String> files, Path folder) throws IOException {
    Set<String> listed = Set.copyOf(files);
    try (Stream<Path> found = Files.list(folder)) {
      return Stream.concat(files.stream(), found.map(file -> file.getFileName().toString()))
          .map(FILE_NAME::matcher)
          .filter(Matcher::matches)
          .allMatch(name ->
              listed.contains(name.group()) && Long.parseLong(name.group(1)) < listed.size());
    }
  }

  synchronized Path newFile(boolean edges, String name) {
    created.add(
        folder.resolve(
            (edges ? "edges-" : "nodes-") + plain(name) + "-" + created.size() + ".csv"));
    return created.getLast();
  }

  /** Names a Parquet file in the folder of a label or a type, which it makes if need be. */
  synchronized Path newPart(boolean edges, String name) throws IOException {
    String table = (edges ? "edges/" : "nodes/") + name;
    Path parent = tableFolders.get(table);
    if (parent == null) {
      parent = newTableFolder(table);
      tableFolders.put(table, parent);
    }
    created.add(parent.resolve("part-" + created.size() + ".parquet"));
    return created.getLast();
  }

  /** Where the file system ignores letter case, another table may have taken the name. */
  private Path newTableFolder(String table) throws IOException {
    Path free = folder.resolve(table);
    Path kind = requireNonNull(free.getParent());
    if (!Files.isDirectory(kind)) {
      created.add(Files.createDirectory(kind));
    }
    for (int number = 2; Files.exists(free); number++) {
      free = folder.resolve(table + "-" + number);
    }
    created.add(Files.createDirectory(free));
    return free;
  }

  /**
   * Notes that the export has something that a spreadsheet would run, and version 3 cannot escape.
   */
  synchronized void useVersion4(String what) {
    if (!mayUseVersion4) {
      throw new BulkException(
          "a spreadsheet would run %s as a formula, and the previous release cannot read its safe form. Run `admin finalize` first, or take a backup or a Parquet export."
              .formatted(what));
    }
    usesVersion4 = true;
  }

  synchronized void finished(ExportManifest.Entry entry) {
    entries.add(entry);
  }

  synchronized void complete(Catalog catalog) throws IOException {
    entries.sort(Comparator.comparing(ExportManifest.Entry::file));
    List<List<String>> rows = ExportManifest.rowsFor(entries, catalog);
    rows.stream()
        .flatMap(List::stream)
        .filter(Formulas::mayRun)
        .findFirst()
        .ifPresent(cell -> useVersion4(BadCell.quote(cell)));
    ExportManifest.write(folder, rows, usesVersion4);
  }

  /** Ends a Parquet export, with the empty file by which Hadoop's tools know finished output. */
  void completeWithMarker() throws IOException {
    Files.createFile(folder.resolve("_SUCCESS"));
  }

  synchronized void clear() {
    try {
      for (Path file : created.reversed()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot empty the export's folder: " + e.getMessage(), e);
    }
    created.clear();
    tableFolders.clear();
    entries.clear();
    usesVersion4 = false;
  }
}
