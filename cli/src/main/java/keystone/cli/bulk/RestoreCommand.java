package keystone.cli.bulk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.Callable;
import keystone.blob.BlobStore;
import keystone.blob.CommandBlobs;
import keystone.blob.s3.S3Settings;
import keystone.bulk.BulkException;
import keystone.bulk.backup.BackupSummary;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.bulk.backup.Restore;
import keystone.bulk.cluster.ClusterSession;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.admin.HandOver;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import keystone.store.history.RestorePoint;
import keystone.wire.history.ChangeFileRef;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Loads a backup into a new cluster, or only checks it. */
@Command(
    name = "restore",
    description =
        "Load a backup, or a time in the bucket's history, into a new cluster of as many partitions, or a multiple.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;

  @Option(
      names = "--from",
      paramLabel = "PATH",
      description = "A folder of backups, for its latest, or one .backup file in it.")
  private @Nullable Path path;

  @Mixin private HistoryFlags history;

  @Option(
      names = "--check",
      description =
          "Only read the backup through, or find the point in the history and its objects. Needs no cluster.")
  private boolean checkOnly;

  // Restores a backup that was dated by a fast clock; there is nothing to measure. Off because a
  // slow clock now looks the same, and would have ids used again. Use it only after checking
  // today's clocks. See journal/bugs/a14-clocks-without-a-witness.md.
  @Option(
      names = "--ignore-backup-time",
      description =
          "Go on although the backup is dated later than now, if today's clocks are right.")
  private boolean ignoreBackupTime;

  @Mixin private BlobOptions blob;

  @Override
  public Integer call() throws IOException {
    PointChoice choice = history.choice(path != null);
    return choice != null ? fromHistory(choice) : fromBackup(requireNonNull(path));
  }

  private int fromHistory(PointChoice choice) {
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    S3Settings own = blob.settings(cluster.blobEndpoints());
    RestorePoint point;
    try (progress;
        BlobStore source = CommandBlobs.forCopying(history.source(own));
        BlobStore target = CommandBlobs.forCopying(own);
        HistoryRestore restore = new HistoryRestore(source, choice, progress)) {
      point = checkOnly ? restore.check() : load(restore, source, target);
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%s the graph of %s (version %d of cluster %016x: the checkpoint '%s' and %s of changes, in %d partitions) in %s.%n",
            checkOnly ? "Found" : "Restored",
            Instant.ofEpochMilli(point.timeMillis()),
            point.version(),
            point.layout().clusterId(),
            point.checkpoint().name(),
            Units.formatBytes(point.files().stream().mapToLong(ChangeFileRef::sizeBytes).sum()),
            point.checkpoint().manifests().size(),
            progress.elapsed());
    return 0;
  }

  private RestorePoint load(HistoryRestore restore, BlobStore source, BlobStore target) {
    if (history.delaysErasure()) {
      restore.allowLateErasure();
    }
    try (ClusterSession session = new ClusterSession(cluster.directory())) {
      return history.inPlace()
          ? restore.inPlace(
              session,
              other -> HandOver.retire(other, session.ownerRecord(), source),
              history.unchecked(),
              Instant.now(),
              ignoreBackupTime)
          : restore.copyInto(session, target, Instant.now(), ignoreBackupTime);
    }
  }

  private int fromBackup(Path file) throws IOException {
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    BackupSummary backup;
    try (progress) {
      backup = checkOnly ? new Restore(file, progress).check() : load(file, progress);
    } catch (BulkException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%s %s (version %d of %s, %d partitions, %s) in %s.%n",
            checkOnly ? "Found no damage in" : "Restored",
            backup.file(),
            backup.version(),
            backup.taken().truncatedTo(ChronoUnit.SECONDS),
            backup.partitions(),
            Units.formatBytes(backup.sizeBytes()),
            progress.elapsed());
    return 0;
  }

  private BackupSummary load(Path file, ConsoleProgress progress) throws IOException {
    try (BlobStore blobs = CommandBlobs.forUploading(blob.settings(cluster.blobEndpoints()));
        ClusterSession session = new ClusterSession(cluster.directory())) {
      return Restore.readFor(session, blobs, file, progress)
          .into(session, blobs, Instant.now(), ignoreBackupTime);
    }
  }
}
