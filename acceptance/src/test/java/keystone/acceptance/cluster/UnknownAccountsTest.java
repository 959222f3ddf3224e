package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process without TLS is told that its system is not Linux, which alone tells accounts apart. */
@Timeout(600)
final class UnknownAccountsTest {
  @TempDir private Path folder;
  private final String own = freeAddress();
  private final String peers = freeAddress() + "," + freeAddress();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "blob --dir=FOLDER --listen=OWN",
        "directory --dir=FOLDER --listen=OWN --members=OWN,PEERS",
        "proxy --listen=OWN --directory=PEERS"
      })
  void itRefusesToStart(String command) {
    Stream<String> words =
        Stream.of(command.split(" "))
            .map(word -> word.replace("OWN", own).replace("PEERS", peers))
            .map(word -> word.replace("FOLDER", folder.toString()));
    Keystone.Outcome outcome = runElsewhere(words.toArray());

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.out() + outcome.err()).contains("cannot tell which account", "--tls");
  }

  @Test
  void aLocalClusterMakesItsOwnCertificates() throws IOException {
    try (TestCluster cluster = TestCluster.start(2)) {
      cluster.query("CREATE (:Kept)");
      assertThat(runElsewhere("up", "--dir", cluster.folder()).err()).contains("run 'down'");
      cluster.run("down").succeeded();

      runElsewhere("up", "--dir", cluster.folder()).succeeded();

      assertThat(cluster.query("MATCH (k:Kept) RETURN k")).hasSize(1);
      runElsewhere("status", "--dir", cluster.folder()).succeeded();
      assertThat(Files.getPosixFilePermissions(cluster.folder().resolve("tls")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      assertThat(Keystone.run("status", "--directory", cluster.addresses("directory")).exitCode())
          .as("without them")
          .isNotZero();
    }
  }

  private static Keystone.Outcome runElsewhere(Object... words) {
    Stream<Object> launch =
        Stream.of(
            200,
            "env",
            "KEYSTONE_JAVA_OPTIONS=-Dos.name=FreeBSD",
            Keystone.HOME.resolve("keystone"));
    return Keystone.runProgram("timeout", "", Stream.concat(launch, Stream.of(words)).toArray());
  }

  private static String freeAddress() {
    return "127.0.0.1:" + TestCluster.freePort();
  }
}
