package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Beyond loopback, with only {@code --insecure}, nobody gets in before there is a user. */
@Timeout(300)
final class ExposedProxyTest {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);

  private final int bolt = TestCluster.freePort();
  private final int page = TestCluster.freePort();

  @Test
  void throughBolt() throws Exception {
    Process proxy = start("0.0.0.0", "127.0.0.1");
    try {
      askPage();
      assertThat(Keystone.run("query", "--address", "127.0.0.1:" + bolt, "RETURN 1").err())
          .contains("Sign in");
    } finally {
      proxy.destroyForcibly();
    }
  }

  @Test
  void throughTheStatusPage() throws Exception {
    Process proxy = start("127.0.0.1", "0.0.0.0");
    try {
      assertThat(askPage()).contains("Unauthorized");
    } finally {
      proxy.destroyForcibly();
    }
  }

  private Process start(String boltHost, String pageHost) throws IOException {
    String directory = CLUSTER.addresses("directory");
    return Keystone.start(
        "proxy",
        "--insecure",
        "--threads=1",
        "--listen=" + boltHost + ":" + bolt,
        "--advertise=127.0.0.1:" + bolt,
        "--page=" + pageHost + ":" + page,
        "--directory=" + directory);
  }

  /** Waits for it to listen. */
  private String askPage() throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + page + "/query"))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"statement\": \"RETURN 1\"}"))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      while (true) {
        try {
          return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
        } catch (ConnectException _) {
          Thread.sleep(100);
        }
      }
    }
  }
}
