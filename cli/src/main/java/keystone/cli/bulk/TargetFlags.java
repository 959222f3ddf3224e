package keystone.cli.bulk;

import java.net.URI;
import java.util.List;
import keystone.blob.s3.S3Settings;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that name a second bucket, by how it differs from the cluster's. */
final class TargetFlags {
  @Option(
      names = "--to-bucket",
      paramLabel = "NAME",
      description = "Copy to this bucket, which the same credentials reach.")
  private @Nullable String bucket;

  @Option(
      names = "--to-endpoint",
      paramLabel = "URL",
      split = ",",
      description = "That bucket's S3 servers, if not the cluster's.")
  private @Nullable List<URI> endpoints;

  @Option(
      names = "--to-region",
      paramLabel = "NAME",
      description = "Its region, if not the cluster's.")
  private @Nullable String region;

  @Option(
      names = "--to-kms-key",
      paramLabel = "ID",
      description = "Its key for aws:kms, if not the cluster's.")
  private @Nullable String kmsKey;

  boolean namesBucket() {
    return bucket != null || endpoints != null;
  }

  boolean hasAny() {
    return namesBucket() || region != null || kmsKey != null;
  }

  S3Settings beside(S3Settings own) {
    return BadFlags.checking(() -> own.elsewhere(endpoints, bucket, region, kmsKey));
  }
}
