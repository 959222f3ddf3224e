package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.bulk.BulkException;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.backup.BackupFile.Source;
import keystone.bulk.backup.Series.Entry;

/**
 * One reading of a folder of backups.
 *
 * @param series in the order of {@link BackupFolder#backups}
 * @param copies the copies that they name, by object
 * @param vetted those that a {@link BackupFile#vetted} backup names
 */
record FolderContents(
    BackupFolder folder, Series<Path> series, Map<String, Copy> copies, Map<String, Copy> vetted) {
  static FolderContents read(BackupFolder folder) throws IOException {
    Series<Path> series = new Series<>(new ArrayList<>(), new ArrayList<>());
    Map<String, Copy> copies = new HashMap<>();
    Map<String, Copy> vetted = new HashMap<>();
    for (Path file : folder.backups()) {
      try {
        BackupFile backup = BackupFile.read(file);
        Set<String> objects = backup.copies().stream().map(Copy::name).collect(Collectors.toSet());
        series
            .entries()
            .add(
                new Entry<>(
                    file,
                    backup.source(),
                    backup.graph().version(),
                    backup.mark(),
                    objects,
                    objects.stream().map(folder::fileOf).allMatch(Files::exists),
                    !BackupFolder.isNumbered(file)));
        backup.copies().forEach(copy -> (backup.vetted() ? vetted : copies).put(copy.name(), copy));
      } catch (BulkException e) {
        series.unreadable().add(String.valueOf(e.getMessage()));
      }
    }
    copies.putAll(vetted);
    return new FolderContents(folder, series, copies, vetted);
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
    Series<Path> series = read(folder).series();
    series.entries().forEach(entry -> latest.put(entry.source(), entry.place()));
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
    List<Path> read = series.entries().stream().map(Entry::place).toList();
    for (Path file : backups) {
      if (backups.size() > 1 && !BackupFolder.isNumbered(file) && !read.contains(file)) {
        throw new BulkException(
            file + " cannot be read, and may be the latest backup. Name the one to use.");
      }
    }
    return latest(series.entries(), backups.getLast());
  }

  /** The last in the folder, unless a later one has been renamed. Damage is not passed over. */
  private static Path latest(List<Entry<Path>> entries, Path last) {
    Entry<Path> latest = entries.isEmpty() ? null : entries.getLast();
    if (latest == null || !latest.place().equals(last)) {
      return last;
    }
    for (Entry<Path> entry : entries) {
      if (entry.renamed()
          && entry.source().equals(latest.source())
          && entry.version() > latest.version()) {
        latest = entry;
      }
    }
    return latest.place();
  }

  /** Throws unless the folder is this cluster's, or nobody's yet. */
  void requireOpenTo(Source source) {
    List<Entry<Path>> named =
        series.entries().stream().filter(entry -> !entry.source().equals(Source.UNKNOWN)).toList();
    if (!named.isEmpty() && named.getLast().source().clusterId() != source.clusterId()) {
      throw new BulkException(
          "%s holds the backups of another cluster, such as %s. Give this cluster a folder of its own."
              .formatted(folder.root(), named.getLast().place().getFileName()));
    }
  }
}
