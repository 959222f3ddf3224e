package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import keystone.acceptance.Keystone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class VerifyElsewhereTest {
  @TempDir private Path folder;

  @Test
  void verifyRunsWhereALocalClusterMakesItsOwnCertificates() {
    Keystone.Outcome run =
        Keystone.runProgram(
            "env",
            "",
            "KEYSTONE_JAVA_OPTIONS=-Dos.name=FreeBSD",
            Keystone.HOME.resolve("keystone"),
            "verify",
            "--seconds=1",
            "--rate=50",
            "--clients=2",
            "--faults=blob_trouble",
            "--dir=" + folder);

    assertThat(run.exitCode()).as(run.out() + run.err()).isZero();
    assertThat(run.out()).contains("trouble blob-0");
  }
}
