package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import keystone.blob.BlobStore;
import keystone.blob.schedule.BlobScheduler;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.cluster.ClusterSession;
import keystone.model.catalog.Catalog;
import keystone.store.manifest.SegmentRef;

/**
 * Loads a backup into a new cluster, by an {@link Adoption}. Every object is checked as it is
 * uploaded.
 */
public final class Restore {
  private final Path file;
  private final BackupFile backup;
  private final Copies copies;
  private final List<Copy> all;
  private final Progress progress;

  /** Reads the description of a backup, or of a folder's latest. */
  public Restore(Path path, Progress progress) throws IOException {
    file = FolderContents.find(path);
    backup = BackupFile.read(file);
    copies = new Copies(BackupFolder.holding(file));
    // A later backup may have replaced a copy that was corrupt when this one took it.
    Map<String, Copy> mended =
        backup.vetted() ? Map.of() : FolderContents.read(copies.folder()).vetted();
    all = backup.copies().stream().map(copy -> mended.getOrDefault(copy.name(), copy)).toList();
    this.progress = progress;
  }

  /** As the constructor, for a cluster that an earlier run may have left loaded and closed. */
  public static Restore readFor(
      ClusterSession session, BlobStore blobs, Path path, Progress progress) throws IOException {
    try {
      return new Restore(path, progress);
    } catch (BulkException e) {
      throw EarlierRun.openIfLoaded(session, blobs, progress, e);
    }
  }

  /** Reads every byte of the backup, and throws unless it is whole and holds a graph. */
  public BackupSummary check() {
    if (all.isEmpty()) {
      throw new BulkException(
          file + " holds no vertex and no edge. If the graph had any, this is not its backup.");
    }
    new Workers(Copies.WORKERS, progress)
        .forEach("Checking", all.size(), (_, at) -> copies.requireWhole(all.get(at), _ -> {}));
    return backup.summary(file, 0);
  }

  public BackupSummary into(
      ClusterSession session, BlobStore blobs, Instant now, boolean ignoreBackupTime) {
    PinnedGraph graph = backup.graph();
    if (new EarlierRun(session, blobs, backup.source().clusterId(), progress)
        .finish(graph.version(), () -> {})) {
      return backup.summary(file, 0);
    }
    int count =
        Adoption.requireFit(session, "the backup", backup.level(), graph.manifests().size());
    Adoption adoption =
        new Adoption(session, blobs, now, ignoreBackupTime ? now : backup.taken(), progress);
    Map<String, Copy> byName = all.stream().collect(Collectors.toMap(Copy::name, copy -> copy));
    LongAdder uploadedBytes = new LongAdder();
    Staging staging = adoption.staging();
    List<List<SegmentRef>> segments =
        staging.copy(
            Adoption.segmentsOf(graph.manifests(), graph.catalog()),
            name -> name + " " + Objects.requireNonNull(byName.get(name)).checksum(),
            "Uploading",
            (name, sizeBytes, newName) -> {
              copies.upload(Objects.requireNonNull(byName.get(name)), blobs, newName);
              uploadedBytes.add(sizeBytes);
            });
    if (count > segments.size()) {
      try (RestoreLoops loops = new RestoreLoops()) {
        segments =
            loops.split(
                segments,
                count,
                graph.catalog(),
                BlobScheduler.forFixedNames(blobs, loops.all().getFirst()),
                staging);
      }
    }
    adoption.publish(
        new Adoption.Graph(
            backup.source().clusterId(),
            graph.version(),
            false,
            catalog(),
            graph.nextId(),
            segments),
        () -> {},
        () -> {});
    return backup.summary(file, uploadedBytes.sum());
  }

  /** An earlier release's common value may be a user's text, which erasure could not reach. */
  Catalog catalog() {
    return backup.graph().catalog().withoutCommonValues();
  }
}
