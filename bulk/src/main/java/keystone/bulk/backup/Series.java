package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keystone.bulk.BulkException;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.backup.BackupFile.Source;
import keystone.wire.directory.Mark;
import org.jspecify.annotations.Nullable;

/**
 * What a folder's backups are, and whose. A backup may replace only earlier ones of its own
 * cluster: those of another may be all that is left of it.
 *
 * @param entries the backups that could be read, in the order of {@link BackupFolder#backups}
 * @param copies the copies that they name, by object
 * @param vetted those that a {@link BackupFile#vetted} backup names
 * @param unreadable why each of the others could not be read
 */
record Series(
    BackupFolder folder,
    List<Entry> entries,
    Map<String, Copy> copies,
    Map<String, Copy> vetted,
    List<String> unreadable) {
  private static final Comparator<Entry> AGE = Comparator.comparingLong(Entry::version);

  record Entry(Path file, Source source, long version, @Nullable Mark mark) {}

  static Series read(BackupFolder folder) throws IOException {
    Series series =
        new Series(folder, new ArrayList<>(), new HashMap<>(), new HashMap<>(), new ArrayList<>());
    for (Path file : folder.backups()) {
      try {
        BackupFile backup = BackupFile.read(file);
        series.entries.add(
            new Entry(file, backup.source(), backup.graph().version(), backup.mark()));
        backup.copies().forEach(copy -> series.copies.put(copy.name(), copy));
        if (backup.vetted()) {
          backup.copies().forEach(copy -> series.vetted.put(copy.name(), copy));
        }
      } catch (BulkException e) {
        series.unreadable.add(String.valueOf(e.getMessage()));
      }
    }
    series.copies.putAll(series.vetted);
    return series;
  }

  /** The backup that a path means: itself, or the latest in a folder that has only one source. */
  static Path find(Path path) throws IOException {
    if (Files.isRegularFile(path)) {
      return path;
    }
    BackupFolder folder = new BackupFolder(path);
    List<Path> backups = Files.isDirectory(path) ? folder.backups() : List.of();
    if (backups.isEmpty()) {
      throw new BulkException("there is no finished backup in " + path + ".");
    }
    Map<Source, Path> latest = new LinkedHashMap<>();
    Series series = read(folder);
    series.entries.forEach(entry -> latest.put(entry.source, entry.file));
    // Release 0.1.0 let any cluster add to a folder. An empty backup of its names no cluster.
    Path ofNoCluster = latest.get(Source.UNKNOWN);
    if (ofNoCluster != null && !ofNoCluster.equals(backups.getLast())) {
      latest.remove(Source.UNKNOWN);
    }
    // Nothing in a backup tells a copy that has replaced its original from one that runs beside it.
    if (latest.size() > 1) {
      throw new BulkException(
          "%s may hold backups of several clusters, or of several copies of one. Name the one to use. The latest of each are %s."
              .formatted(path, latest.values()));
    }
    List<Path> read = series.entries.stream().map(Entry::file).toList();
    for (Path file : backups) {
      if (backups.size() > 1 && !BackupFolder.isNumbered(file) && !read.contains(file)) {
        throw new BulkException(
            file + " cannot be read, and may be the latest backup. Name the one to use.");
      }
    }
    return series.latest(backups.getLast());
  }

  /** The last in the folder, unless a later one has been renamed. Damage is not passed over. */
  private Path latest(Path last) {
    Entry latest = entries.isEmpty() ? null : entries.getLast();
    if (latest == null || !latest.file.equals(last)) {
      return last;
    }
    for (Entry entry : entries) {
      if (!BackupFolder.isNumbered(entry.file)
          && entry.source.equals(latest.source)
          && AGE.compare(entry, latest) > 0) {
        latest = entry;
      }
    }
    return latest.file;
  }

  /** Throws unless the folder is this cluster's, or nobody's yet. */
  void requireOpenTo(Source source) {
    List<Entry> named =
        entries.stream().filter(entry -> !entry.source.equals(Source.UNKNOWN)).toList();
    if (!named.isEmpty() && named.getLast().source.clusterId() != source.clusterId()) {
      throw new BulkException(
          "%s holds the backups of another cluster, such as %s. Give this cluster a folder of its own."
              .formatted(folder.root(), named.getLast().file.getFileName()));
    }
  }

  /** Throws if the cluster has gone back to before one of its own backups. */
  void requireBefore(Source source, long version) {
    for (Entry entry : entries) {
      if (entry.source.equals(source) && entry.version > version) {
        throw new BulkException(
            "the cluster is at version %d, which is before its backup %s. Give it a new folder."
                .formatted(version, entry.file));
      }
    }
  }

  /**
   * Throws if the backups of this owner epoch are a sibling's, or are of a history that was
   * abandoned. Each was held to the one before, so the latest stands for all.
   */
  void requireAncestorsOf(Source source, Predicate<Mark> isInHistory) {
    Entry latest =
        entries.stream()
            .filter(entry -> entry.source.equals(source) && entry.mark != null)
            .max(AGE)
            .orElse(null);
    if (latest != null && latest.mark != null && !isInHistory.test(latest.mark)) {
      throw new BulkException(
          "%s is the backup of a copy of this cluster that has gone another way. Give this cluster a folder of its own."
              .formatted(latest.file));
    }
  }

  /** The numbered backups of this cluster, but for the latest few. */
  List<Path> surplus(Source source, int keep) {
    List<Path> own =
        entries.stream()
            .filter(entry -> entry.source.equals(source))
            .map(Entry::file)
            .filter(BackupFolder::isNumbered)
            .toList();
    return own.subList(0, Math.max(0, own.size() - keep));
  }
}
