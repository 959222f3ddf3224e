package keystone.verify.fault;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run that is interrupted says so, and draws nothing from what it sees afterwards. */
final class LocalClusterTest {
  @TempDir Path home;

  @Test
  void aStatusCommandThatWasSignalledIsNotAClusterWithoutProcesses() throws IOException {
    LocalCluster cluster = clusterWhoseCommandsDo("kill -TERM $$");

    assertThatIOException().isThrownBy(cluster::status).withMessageContaining("status");
  }

  @Test
  void aClusterThatWasStoppedIsNotJudged() throws IOException {
    LocalCluster cluster = clusterWhoseCommandsDo("echo {}");
    cluster.close();

    assertThatIOException().isThrownBy(cluster::status).withMessageContaining("interrupted");
  }

  private LocalCluster clusterWhoseCommandsDo(String script) throws IOException {
    Path launcher = Files.writeString(home.resolve("keystone"), "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    return new LocalCluster(home, home.resolve("cluster"));
  }
}
