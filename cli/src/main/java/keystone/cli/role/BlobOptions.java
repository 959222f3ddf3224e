package keystone.cli.role;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import keystone.blob.s3.CredentialSource;
import keystone.blob.s3.Credentials;
import keystone.blob.s3.S3Dialect;
import keystone.blob.s3.S3Settings;
import keystone.cli.BadFlags;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say where the cluster's objects are. */
public final class BlobOptions {
  @Option(
      names = "--blob-endpoint",
      paramLabel = "URL",
      split = ",",
      description = "The S3 servers. Give every process the same ones, in the same order.")
  private @Nullable List<String> endpoints;

  @Option(
      names = "--blob-bucket",
      paramLabel = "NAME",
      defaultValue = S3Settings.LOCAL_BUCKET,
      description = "A bucket for this cluster alone. Default: ${DEFAULT-VALUE}.")
  private String bucket;

  @Option(
      names = "--blob-region",
      paramLabel = "NAME",
      defaultValue = S3Settings.LOCAL_REGION,
      description = "Default: ${DEFAULT-VALUE}.")
  private String region;

  @Option(
      names = "--blob-credentials",
      paramLabel = "FILE",
      description = CredentialsFile.DESCRIPTION)
  private @Nullable Path credentialsFile;

  @Option(
      names = "--blob-credentials-from",
      paramLabel = "SOURCE",
      description =
          "Instead, take temporary ones from: environment, profile, web_identity, container or instance.")
  private @Nullable CredentialSource source;

  @Option(
      names = "--blob-profile",
      paramLabel = "NAME",
      description = "The profile to take from that file, or from the source 'profile'.")
  private @Nullable String profile;

  @Option(
      names = "--blob-addressing",
      paramLabel = "STYLE",
      description = "Whether URLs name the bucket in the path (the default) or in the host.")
  private S3Dialect.Addressing addressing = S3Dialect.USUAL.addressing();

  @Option(
      names = "--blob-checksum",
      paramLabel = "KIND",
      description = "crc32 (the default), or md5 for a store that refuses that.")
  private S3Dialect.Checksum checksum = S3Dialect.USUAL.checksum();

  @Option(
      names = "--blob-encryption",
      paramLabel = "KIND",
      description = "AES256, aws:kms or aws:kms:dsse, if the bucket's policy wants uploads to ask.")
  private @Nullable String encryption;

  @Option(names = "--blob-kms-key", paramLabel = "ID", description = "The key for aws:kms.")
  private @Nullable String kmsKey;

  public S3Settings settings() {
    return settings(List.of());
  }

  /** Uses the given endpoints unless the flags name some. */
  public S3Settings settings(List<String> defaultEndpoints) {
    List<String> chosen = endpoints == null ? defaultEndpoints : endpoints;
    if (chosen.isEmpty()) {
      throw new BadFlags("name the blob store with --blob-endpoint");
    }
    Credentials credentials = credentials();
    return BadFlags.checking(() ->
        new S3Settings(
            chosen.stream().map(URI::create).toList(),
            bucket,
            region,
            credentials,
            new S3Dialect(addressing, checksum, encryption, kmsKey)));
  }

  private Credentials credentials() {
    if (credentialsFile != null && source != null) {
      throw new BadFlags("give either --blob-credentials or --blob-credentials-from");
    }
    if (credentialsFile != null) {
      CredentialsFile file = new CredentialsFile(credentialsFile, profile);
      var _ = file.read();
      return new Credentials(file::read);
    }
    if (profile != null && source != CredentialSource.PROFILE) {
      throw new BadFlags(
          "--blob-profile needs --blob-credentials FILE, or --blob-credentials-from profile");
    }
    return source != null
        ? source.open(region, profile)
        : Credentials.fixed(S3Settings.LOCAL_CREDENTIAL, S3Settings.LOCAL_CREDENTIAL);
  }
}
