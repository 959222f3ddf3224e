package keystone.acceptance.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster's data is closed to the machine's other accounts, and to web pages. */
final class PrivacyTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  @Test
  void newFoldersAreTheOwnersAlone(@TempDir Path scratch) throws IOException {
    Path export = scratch.resolve("export");
    Keystone.runProgram(
            "bash",
            "",
            "-c",
            "umask 022; \"$0\" export --dir \"$1\" --to \"$2\"",
            Keystone.HOME.resolve("keystone"),
            CLUSTER.folder(),
            export)
        .succeeded();

    try (Stream<Path> members = Files.list(CLUSTER.folder())) {
      List<Path> all = Stream.concat(members, Stream.of(export)).toList();
      assertThat(all)
          .allSatisfy(path ->
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                  .endsWith("------"));
    }
  }

  @Test
  void theBlobServiceAnswersNoWebPage() throws IOException {
    assertThat(listing("Host: 127.0.0.1")).contains(" 200 ");
    assertThat(listing("Host: other-site.example")).contains(" 421 ");
    assertThat(listing("Host: 127.0.0.1\r\nOrigin: http://other-site.example")).contains(" 421 ");
  }

  private static String listing(String headers) throws IOException {
    URI blob = URI.create("http://" + CLUSTER.addresses("blob"));
    try (Socket socket = new Socket(blob.getHost(), blob.getPort())) {
      String request = "GET /keystone?list-type=2 HTTP/1.1\r\n" + headers + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
          .readLine();
    }
  }
}
