package keystone.bulk.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import keystone.blob.BlobStore;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.backup.BackupFile.Copy;
import keystone.bulk.backup.BackupFile.Source;
import keystone.bulk.cluster.ClusterSession;
import keystone.bulk.cluster.CommandLease;
import keystone.model.catalog.RestoreFence;
import keystone.proxy.system.Administration;
import keystone.runtime.FolderLock;
import keystone.wire.directory.Mark;

/**
 * Adds a backup to a folder, while the cluster serves. It fetches only the objects of which the
 * folder has no sound copy, so every backup is incremental, and each can be restored by itself.
 */
public final class Backup {
  private final BackupFolder folder;
  private final BlobStore blobs;
  private final Progress progress;
  private final LongAdder copiedBytes = new LongAdder();

  private Backup(BackupFolder folder, BlobStore blobs, Progress progress) {
    this.folder = folder;
    this.blobs = blobs;
    this.progress = progress;
  }

  /**
   * Takes the backup, and then removes all but the cluster's latest few. If it fails first, the
   * earlier ones are as they were.
   *
   * @param blobs tries failed reads again
   */
  public static BackupSummary run(
      ClusterSession session, BlobStore blobs, Path path, int keep, Instant now, Progress progress)
      throws IOException {
    CommandLease.require(session, blobs);
    Source source =
        new Source(session.call(Administration::clusterId), session.ownerRecord().ownerEpoch());
    Cluster cluster =
        new Cluster() {
          @Override
          public BackupFile pinned(BiFunction<PinnedGraph, Mark, BackupFile> work) {
            return PinnedGraph.read(
                session,
                progress,
                graph -> {
                  RestoreFence.requireLifted(graph.catalog());
                  return work.apply(graph, session.mark());
                });
          }

          @Override
          public boolean includes(Mark mark) {
            return session.includes(mark);
          }

          @Override
          public int level() {
            return session.level();
          }
        };
    return run(source, cluster, blobs, path, keep, now, progress);
  }

  /** What a backup asks of its cluster. */
  interface Cluster {
    /** Runs some work while a graph's objects stay in the bucket. */
    BackupFile pinned(BiFunction<PinnedGraph, Mark, BackupFile> work);

    boolean includes(Mark mark);

    /** The active format level. */
    int level();
  }

  static BackupSummary run(
      Source source,
      Cluster cluster,
      BlobStore blobs,
      Path path,
      int keep,
      Instant now,
      Progress progress)
      throws IOException {
    Backup backup = new Backup(BackupFolder.forWriting(path), blobs, progress);
    try (var _ = new FolderLock(path)) {
      FolderContents earlier = FolderContents.read(backup.folder);
      earlier.requireOpenTo(source);
      BackupFile taken =
          cluster.pinned((graph, mark) -> {
            earlier
                .series()
                .requireContinuedBy(source, graph.version(), cluster::includes, "folder");
            return new BackupFile(
                now, source, graph, backup.copy(graph, earlier), mark, cluster.level());
          });
      Path file = backup.folder.add(taken);
      backup.prune(source, keep, file);
      return taken.summary(file, backup.copiedBytes.sum());
    }
  }

  private List<Copy> copy(PinnedGraph graph, FolderContents earlier) {
    List<Map.Entry<String, Long>> objects = List.copyOf(graph.objectSizes().entrySet());
    Copy[] copies = new Copy[objects.size()];
    new Workers(Copies.WORKERS, progress)
        .forEach(
            "Copying",
            objects.size(),
            (_, at) ->
                copies[at] = copy(objects.get(at).getKey(), objects.get(at).getValue(), earlier));
    return List.of(copies);
  }

  private Copy copy(String name, long sizeBytes, FolderContents earlier) throws IOException {
    Copies files = new Copies(folder);
    Copy vetted = earlier.vetted().get(name);
    if (vetted != null && vetted.sizeBytes() == sizeBytes) {
      if (files.isWhole(vetted)) {
        return vetted;
      }
      progress.note("Replacing the missing or damaged " + folder.fileOf(name));
    }
    copiedBytes.add(sizeBytes);
    return files.download(blobs, name, sizeBytes, earlier.copies().get(name));
  }

  /** Also removes what a backup that failed has left. */
  private void prune(Source source, int keep, Path made) throws IOException {
    for (Series.Entry<Path> old :
        FolderContents.read(folder).series().surplus(source, keep, made)) {
      folder.remove(old.place());
    }
    Series<Path> left = FolderContents.read(folder).series();
    left.report(source, progress);
    folder.removeCopiesExcept(left.mayNeed());
  }
}
