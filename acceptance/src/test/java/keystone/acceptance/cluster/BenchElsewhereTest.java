package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class BenchElsewhereTest {
  @TempDir private Path folder;

  /** A storm reads the blob service's counters and the proxies' metrics. */
  @Test
  void benchRunsWhereALocalClusterMakesItsOwnCertificates() throws IOException {
    Path launcher = folder.resolve("elsewhere");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        KEYSTONE_JAVA_OPTIONS=-Dos.name=FreeBSD exec '%s' "$@"
        """
            .formatted(Keystone.HOME.resolve("keystone")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));

    Keystone.Outcome run =
        Keystone.run(
            "bench",
            "storm",
            "--keystone=" + launcher,
            "--dir=" + folder.resolve("data"),
            "--port=" + TestCluster.freePort(),
            "--size=0.002",
            // So small a graph needs this to reach a node's least memory.
            "--memory-percent=20000",
            "--partitions=4",
            "--connections=4",
            "--rate=20",
            "--storm-rate=2",
            "--warmup=1",
            "--seconds=2");

    assertThat(run.succeeded().out()).contains("Storm: ");
    assertThat(folder.resolve("data/keystone/tls")).isDirectory();
  }
}
