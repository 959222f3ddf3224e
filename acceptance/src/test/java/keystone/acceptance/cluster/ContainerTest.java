package keystone.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a process meets in a container: names that change, and no folder that it may write. */
@Timeout(120)
final class ContainerTest {
  /** Well under the 30 s for which the JVM would keep the old address. */
  private static final int REDIAL_MILLIS = 20_000;

  private final int port = TestCluster.freePort();

  @TempDir private Path scratch;

  @Test
  void aPeerIsFoundAtItsNewAddress() throws IOException, InterruptedException {
    Path hosts = Files.writeString(scratch.resolve("hosts"), "127.0.0.2 member\n");
    Process proxy = startProxy("-Djdk.net.hosts.file=" + hosts, "member");
    try (ServerSocket moved = listen("127.0.0.3")) {
      try (ServerSocket first = listen("127.0.0.2")) {
        first.accept().close();
      }
      Files.writeString(hosts, "127.0.0.3 member\n");
      moved.setSoTimeout(REDIAL_MILLIS);
      try (var dialled = moved.accept()) {
        assertThat(dialled.getLocalAddress()).isEqualTo(moved.getInetAddress());
      }
    } finally {
      proxy.destroyForcibly().waitFor();
    }
  }

  @Test
  void epollNeedsNoTemporaryFolder() throws IOException, InterruptedException {
    Path noFolder = Files.createFile(scratch.resolve("file"));
    Process proxy = startProxy("-Dio.netty.native.workdir=" + noFolder, "127.0.0.1");
    try (ServerSocket member = listen("127.0.0.1")) {
      member.accept().close();
      assertThat(Path.of("/proc/" + proxy.pid() + "/maps"))
          .content()
          .contains("netty_transport_native_epoll");
    } finally {
      proxy.destroyForcibly().waitFor();
    }
  }

  @Test
  void epollIsThereForArmToo() {
    assertThat(Keystone.HOME.resolve("cli/target/native/META-INF/native"))
        .isDirectoryContaining("glob:**/libnetty_transport_native_epoll_aarch_64.so");
  }

  private ServerSocket listen(String host) throws IOException {
    ServerSocket socket = new ServerSocket(port, 1, InetAddress.ofLiteral(host));
    socket.setSoTimeout(90_000);
    return socket;
  }

  private Process startProxy(String javaOption, String memberHost) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
                Keystone.HOME.resolve("keystone").toString(),
                "proxy",
                "--listen=127.0.0.1:" + TestCluster.freePort(),
                "--directory=" + memberHost + ":" + port)
            .redirectErrorStream(true)
            .redirectOutput(scratch.resolve("log").toFile());
    command.environment().put("KEYSTONE_NO_BUILD", "1");
    command.environment().put("KEYSTONE_JAVA_OPTIONS", "-Xmx1g " + javaOption);
    return command.start();
  }
}
