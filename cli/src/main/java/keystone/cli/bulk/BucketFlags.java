package keystone.cli.bulk;

import keystone.blob.s3.S3Settings;
import keystone.bulk.backup.BucketBackup;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code backup} that send it to another bucket. */
final class BucketFlags {
  private static final int MAX_NAME_CHARS = 100;

  @Mixin private TargetFlags target;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "Runs with one name make one backup in the bucket. Default: each starts a new one.")
  private @Nullable String name;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many processes share the copying to the bucket. Default: 1.")
  private int workers = 1;

  @Option(names = "--worker", paramLabel = "I", description = "Which of them this is, from 0.")
  private int worker;

  /** Null if the flags ask for a folder, which they must if and only if one is named. */
  @Nullable S3Settings target(S3Settings own, boolean namesFolder) {
    if (namesFolder == target.namesBucket()) {
      throw new BadFlags("give either --to, or --to-bucket or --to-endpoint");
    }
    if (workers < 1 || worker < 0 || worker >= workers) {
      throw new BadFlags("--worker must be from 0 to one less than --workers");
    }
    if (namesFolder && (name != null || workers > 1 || target.hasAny())) {
      throw new BadFlags(
          "--to-region, --to-kms-key, --name and --workers are for a backup to a bucket");
    }
    if (name == null ? workers > 1 : name.isEmpty() || name.length() > MAX_NAME_CHARS) {
      throw new BadFlags(
          "give every worker the same --name, of 1 to " + MAX_NAME_CHARS + " characters");
    }
    return namesFolder ? null : target.beside(own);
  }

  @Nullable String name() {
    return name;
  }

  BucketBackup.Share share() {
    return new BucketBackup.Share(worker, workers);
  }
}
