package keystone.cli.bulk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.concurrent.Callable;
import keystone.blob.BlobStore;
import keystone.blob.s3.S3BlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.backup.BackupSummary;
import keystone.bulk.backup.Restore;
import keystone.bulk.cluster.ClusterSession;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Loads a backup into a new cluster, or only checks it. */
@Command(
    name = "restore",
    description =
        "Load a backup into a new cluster, of as many partitions and any number of nodes.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PATH",
      description = "A folder of backups, for its latest, or one .backup file in it.")
  private Path path;

  @Option(
      names = "--check",
      description = "Only read the backup through, and describe it. Needs no cluster.")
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
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    BackupSummary backup;
    try (progress) {
      Restore restore = new Restore(path, progress);
      backup = checkOnly ? restore.check() : load(restore);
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

  private BackupSummary load(Restore restore) {
    try (BlobStore blobs = S3BlobStore.open(blob.settings(cluster.blobEndpoints()));
        ClusterSession session = new ClusterSession(cluster.directory())) {
      return restore.into(session, blobs, Instant.now(), ignoreBackupTime);
    }
  }
}
