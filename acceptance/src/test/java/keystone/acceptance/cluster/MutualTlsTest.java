package keystone.acceptance.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Http;
import keystone.acceptance.monitor.Patience;
import keystone.wire.Address;
import keystone.wire.netty.Security;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.Neo4jException;

/** A cluster with certificates serves, and lets only the right peers in at each of its ports. */
final class MutualTlsTest {
  private static final String PASSWORD = "correct horse";

  @AutoClose private static final TestCluster cluster = TestCluster.start(8);
  private static final Path own = cluster.folder().resolve("tls");
  private static final Path foreign = cluster.folder().resolveSibling("foreign");

  @BeforeAll
  static void restartWithCertificates() {
    cluster.query("CREATE (:Note {text: 'kept'})");
    cluster.run("down").succeeded();
    Keystone.run("certificates", "--out", own, "--proxy-hosts", "127.0.0.1,localhost").succeeded();
    Keystone.run("certificates", "--out", foreign).succeeded();
    assertThat(cluster.run("up").succeeded().out()).contains("neo4j+s://");
    assertThat(cluster.run("query", "MATCH (n:Note) RETURN n.text").succeeded().out())
        .contains("kept");
    cluster
        .run(
            "query", "CALL keystone.setUser('root', {password: '" + PASSWORD + "', role: 'admin'})")
        .succeeded();
  }

  @Test
  void theBenchmarkAndTheCheckerAttachAsAUser() {
    String attach = "--attach=127.0.0.1:" + cluster.port();

    assertThat(
            asRoot(
                    "bench",
                    "fraud",
                    attach,
                    "--certificates=" + own,
                    "--no-check",
                    "--size=0.002",
                    "--rate=20",
                    "--warmup=1",
                    "--seconds=1",
                    "--connections=4")
                .succeeded()
                .out())
        .containsPattern("keystone fraud: [1-9]\\d* traversals/s");
    assertThat(
            asRoot(
                    "verify",
                    attach,
                    "--trust=" + own.resolve("authority.pem"),
                    "--seconds=2",
                    "--rate=20",
                    "--dir=" + own.resolveSibling("verify"))
                .out())
        .containsPattern("DURABLE .*: ok [1-9]");
  }

  private static Keystone.Outcome asRoot(String... words) {
    List<Object> command =
        new ArrayList<>(
            List.of("KEYSTONE_PASSWORD=" + PASSWORD, Keystone.HOME.resolve("keystone")));
    command.addAll(List.of(words));
    command.add("--user=root");
    return Keystone.runProgram("env", "", command.toArray());
  }

  @Test
  void certificatesAreNeverOverwritten() {
    assertThat(Keystone.run("certificates", "--out", own).err()).contains("never overwritten");
  }

  @Test
  void theDirectoryAndStorageNodesRefuseAPeerWithoutTheClustersCertificate() throws IOException {
    assertThat(ports("directory|storage"))
        .hasSize(9)
        .allSatisfy(port -> answersOnlyMembers(port, "KSTN\2\0\0", 'K'));
  }

  @Test
  void soDoesTheBlobService() throws IOException {
    assertThat(ports("blob"))
        .hasSize(1)
        .allSatisfy(port -> answersOnlyMembers(port, "GET /_stats HTTP/1.1\r\n\r\n", 'H'));
  }

  @Test
  void portsForMonitoringGiveOthersOnlyTheVerdictsOfProbes() throws IOException {
    SocketFactory member = sockets(own, Security.CERTIFICATE_FILE, Security.KEY_FILE);
    SocketFactory anonymous = sockets(client());
    List<SocketFactory> impostors = impostors();
    assertThat(cluster.status().findValuesAsText("monitor"))
        .hasSize(8)
        .allSatisfy(address -> {
          int port = Address.parse(address).port();
          assertThat(new Http(member, port).get("/metrics").body()).contains("keystone_");
          Patience.await(() -> new Http(anonymous, port).get("/ready").status() == 200);
          assertThat(new Http(anonymous, port).get("/health").body().strip()).isEqualTo("OK");
          assertThat(new Http(anonymous, port).get("/metrics").status()).isEqualTo(403);
          assertThat(impostors)
              .allSatisfy(impostor ->
                  assertThat(new Http(impostor, port).get("/metrics").status())
                      .isEqualTo(Http.Response.NONE));
        });
  }

  @Test
  void theStatusPageTakesOnlyTlsAndThenAPassword() throws IOException {
    URI page = URI.create(cluster.status().at("/pages/0").asText());
    Http https = new Http(sockets(client()), page.getPort());
    String json = "Content-Type: application/json";
    assertThat(page).hasScheme("https");
    assertThat(https.send("POST", "/status", "", json, Http.basic("root", PASSWORD)).body())
        .contains("storage-0");
    assertThat(https.send("POST", "/status", "", json).status()).isEqualTo(401);
    assertThat(new Http(SocketFactory.getDefault(), page.getPort()).get("/").status())
        .isEqualTo(Http.Response.NONE);
  }

  @Test
  void membersStillReachTheBlobService(@TempDir Path scratch) throws IOException {
    Path file = Files.writeString(scratch.resolve("cards.csv"), "id:ID\n1\n2\n3\n");
    cluster.run("import", "--nodes", "Card=" + file).succeeded();
    assertThat(outcome("root", PASSWORD, "MATCH (c:Card) RETURN count(c)")).isEqualTo("3");
  }

  @Test
  void theBoltPortRefusesPlainTextAWrongPasswordAMissingRightAndADroppedUser() {
    try (Driver plain = GraphDatabase.driver(cluster.uri(), AuthTokens.basic("root", PASSWORD))) {
      assertThatThrownBy(plain::verifyConnectivity).isInstanceOf(Neo4jException.class);
    }
    outcome("root", PASSWORD, "CALL keystone.setUser('ana', {password: '" + PASSWORD + "'})");
    assertThat(outcome("ana", PASSWORD, "MATCH (n:Note) RETURN count(n)")).isEqualTo("1");
    assertThat(outcome("ana", "a guess", "RETURN 1")).endsWith("Unauthorized");
    assertThat(outcome("ana", PASSWORD, "CREATE (:Note)")).endsWith("Forbidden");
    outcome("root", PASSWORD, "CALL keystone.dropUser('ana')");
    assertThat(outcome("ana", PASSWORD, "RETURN 1")).endsWith("Unauthorized");
  }

  @Test
  void secretsStayOutOfStatusLogsAndProcessLists() throws IOException {
    StringBuilder shown = new StringBuilder(cluster.run("status").succeeded().out());
    JsonNode status = cluster.status();
    shown.append(status);
    for (JsonNode process : status.get("processes")) {
      shown.append(ProcessHandle.of(process.get("pid").asLong()).orElseThrow().info());
      shown.append(
          Files.readString(
              cluster.folder().resolve("logs/" + process.get("name").asText() + ".log")));
    }
    String keyLine = Files.readAllLines(own.resolve(Security.KEY_FILE)).get(1);
    assertThat(shown).contains("--tls=").doesNotContain(PASSWORD, "pbkdf2", keyLine);
  }

  /** The first value, or the error's code. The host's name is checked. */
  private static String outcome(String user, String password, String query) {
    Config trusting =
        Config.builder()
            .withEncryption()
            .withTrustStrategy(
                Config.TrustStrategy.trustCustomCertificateSignedBy(
                    own.resolve(Security.AUTHORITY_FILE).toFile()))
            .build();
    try (Driver driver =
            GraphDatabase.driver(cluster.uri(), AuthTokens.basic(user, password), trusting);
        Session session = driver.session()) {
      return String.join(",", session.run(query).list(row -> row.get(0).toString()));
    } catch (Neo4jException e) {
      return e.code();
    }
  }

  private static List<Integer> ports(String roles) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (JsonNode member :
        new ObjectMapper()
            .readTree(cluster.folder().resolve("cluster.json").toFile())
            .path("members")) {
      if (member.path("role").asText().matches("(?i)" + roles)) {
        member.path("ports").forEach(port -> ports.add(port.asInt()));
        // The last is for monitoring, and has a test of its own.
        ports.removeLast();
      }
    }
    return ports;
  }

  /** The clients trust the cluster, so that only the server can refuse. */
  private static void answersOnlyMembers(int port, String request, char answerStart)
      throws IOException {
    SocketFactory member = sockets(own, Security.CERTIFICATE_FILE, Security.KEY_FILE);
    assertThat(firstByte(port, member, request)).isEqualTo(answerStart);
    assertThat(strangers())
        .noneMatch(stranger -> firstByte(port, stranger, request) == answerStart);
  }

  private static List<SocketFactory> strangers() throws IOException {
    return Stream.concat(impostors().stream(), Stream.of(sockets(client()))).toList();
  }

  /** Those that show a certificate which is no member's, or speak no TLS. */
  private static List<SocketFactory> impostors() throws IOException {
    return List.of(
        sockets(foreign, Security.CERTIFICATE_FILE, Security.KEY_FILE),
        sockets(own, Security.BOLT_CERTIFICATE_FILE, Security.BOLT_KEY_FILE),
        SocketFactory.getDefault());
  }

  private static SslContextBuilder client() {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .trustManager(own.resolve(Security.AUTHORITY_FILE).toFile());
  }

  private static SocketFactory sockets(Path folder, String certificate, String key)
      throws IOException {
    return sockets(
        client().keyManager(folder.resolve(certificate).toFile(), folder.resolve(key).toFile()));
  }

  private static SocketFactory sockets(SslContextBuilder client) throws IOException {
    return ((JdkSslContext) client.build()).context().getSocketFactory();
  }

  private static int firstByte(int port, SocketFactory sockets, String request) {
    try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return socket.getInputStream().read();
    } catch (IOException refused) {
      return -1;
    }
  }
}
