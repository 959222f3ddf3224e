package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process without TLS is told that its system is not Linux, which alone tells accounts apart. */
@Timeout(120)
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
    Stream<String> launch =
        Stream.of(
            "60",
            "env",
            "KEYSTONE_JAVA_OPTIONS=-Dos.name=FreeBSD",
            Keystone.HOME.resolve("keystone").toString());

    Keystone.Outcome outcome =
        Keystone.runProgram("timeout", "", Stream.concat(launch, words).toArray());

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.out() + outcome.err()).contains("cannot tell which account", "--tls");
  }

  private static String freeAddress() {
    return "127.0.0.1:" + TestCluster.freePort();
  }
}
