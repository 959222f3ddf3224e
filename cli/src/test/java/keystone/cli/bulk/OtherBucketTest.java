package keystone.cli.bulk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import keystone.blob.s3.Credentials;
import keystone.blob.s3.S3Dialect;
import keystone.blob.s3.S3Settings;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A command's second bucket has the settings of its first, but for those that flags give. */
final class OtherBucketTest {
  private static final S3Settings OWN =
      new S3Settings(
          List.of(URI.create("http://localhost:1")),
          "graph",
          "eu-west-1",
          Credentials.fixed("access", "secret"),
          dialect("graph-key"));

  @Test
  void encryptionChecksumAndAddressingAreKept() {
    S3Settings expected =
        new S3Settings(OWN.endpoints(), "backups", OWN.region(), OWN.credentials(), OWN.dialect());
    assertThat(target("--to-bucket=backups")).isEqualTo(expected);
    assertThat(source("--source-bucket=backups")).isEqualTo(expected);
  }

  @Test
  void theRegionAndTheKeyCanDiffer() {
    S3Settings away = target("--to-bucket=backups", "--to-region=eu-north-1", "--to-kms-key=other");
    assertThat(away.region()).isEqualTo("eu-north-1");
    assertThat(away.dialect()).isEqualTo(dialect("other"));
    assertThat(source("--source-bucket=backups", "--source-region=eu-north-1").region())
        .isEqualTo("eu-north-1");
  }

  private static S3Dialect dialect(String key) {
    return new S3Dialect(S3Dialect.Addressing.HOST, S3Dialect.Checksum.MD5, "aws:kms", key);
  }

  private static S3Settings target(String... flags) {
    return requireNonNull(CommandLine.populateCommand(new BucketFlags(), flags).target(OWN, false));
  }

  private static S3Settings source(String... flags) {
    return CommandLine.populateCommand(new HistoryFlags(), flags).source(OWN);
  }
}
