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
import keystone.bulk.backup.Backup;
import keystone.bulk.backup.BackupSummary;
import keystone.bulk.backup.BucketBackup;
import keystone.bulk.backup.RestoreClock;
import keystone.bulk.cluster.ClusterSession;
import keystone.cli.BadFlags;
import keystone.cli.CommandFailure;
import keystone.cli.Units;
import keystone.cli.local.ClusterTarget;
import keystone.cli.role.BlobOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Adds a backup of a running cluster to a folder. */
@Command(
    name = "backup",
    description =
        "Copy one consistent version, with the schema and users, while the cluster serves.",
    sortOptions = false,
    abbreviateSynopsis = true)
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private ClusterTarget cluster;

  @Option(
      names = "--to",
      paramLabel = "FOLDER",
      description =
          "A new folder, or one of this cluster's backups: only what they lack is copied.")
  private @Nullable Path folder;

  @Mixin private BucketFlags bucket;

  // Bounds the folder's size; the saving was not measured. Off because it deletes backups. Turn it
  // on for backups that run on a timer. See journal/backup.md.
  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Afterwards, remove all but this cluster's latest N backups. Default: remove none.")
  private int keep = Integer.MAX_VALUE;

  @Mixin private BlobOptions blob;

  @Override
  public Integer call() throws IOException {
    if (keep < 1) {
      throw new BadFlags("--keep must be at least 1");
    }
    S3Settings target = bucket.target(blob.settings(cluster.blobEndpoints()), folder != null);
    return target != null ? toBucket(target) : toFolder(requireNonNull(folder));
  }

  private int toBucket(S3Settings settings) {
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    BucketBackup.Result result;

    try (progress;
        BlobStore source = CommandBlobs.forCopying(blob.settings(cluster.blobEndpoints()));
        BlobStore target = CommandBlobs.forCopying(settings);
        ClusterSession session = new ClusterSession(cluster.directory())) {
      result =
          BucketBackup.of(session, source, target, progress)
              .run(bucket.name(), bucket.share(), keep);
    } catch (BulkException e) {
      throw new CommandFailure(
          e.getMessage() + "\nAnything that has been copied stays for the next run.", e);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%s version %d (%s, of which %s copied) as '%s' in %s. It is the graph of %s.%n",
            result.missing() == 0
                ? "Backed up"
                : "Other workers have "
                    + result.missing()
                    + " objects to go. Did this one's share of",
            result.version(),
            Units.formatBytes(result.sizeBytes()),
            Units.formatBytes(result.copiedBytes()),
            result.checkpoint(),
            progress.elapsed(),
            result.time().truncatedTo(ChronoUnit.SECONDS));
    return 0;
  }

  private int toFolder(Path path) throws IOException {
    ConsoleProgress progress = new ConsoleProgress(command.commandLine().getErr());
    BackupSummary taken;
    try (progress;
        BlobStore blobs = CommandBlobs.forCopying(blob.settings(cluster.blobEndpoints()));
        ClusterSession session = new ClusterSession(cluster.directory())) {
      Instant now = RestoreClock.forBackup(Instant.now(), session);
      taken = Backup.run(session, blobs, path, keep, now, progress);
    } catch (BulkException e) {
      throw new CommandFailure(e.getMessage() + "\nNo backup was made.", e);
    }
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "Backed up version %d (%s, of which %s copied) to %s in %s.%n",
            taken.version(),
            Units.formatBytes(taken.sizeBytes()),
            Units.formatBytes(taken.copiedBytes()),
            taken.file(),
            progress.elapsed());
    return 0;
  }
}
