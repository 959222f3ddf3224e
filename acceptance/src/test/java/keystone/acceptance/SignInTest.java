package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keystone.proxy.ProxyServer;
import keystone.proxy.ProxySettings;
import keystone.proxy.transaction.TransactionLimits;
import keystone.wire.Address;
import keystone.wire.netty.Security;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.AuthenticationException;
import org.neo4j.driver.exceptions.Neo4jException;

/** Users and their rights, at the Bolt port. */
class SignInTest {
  private static final String PASSWORD = "correct horse";

  @AutoClose private static final TestCluster cluster = TestCluster.start(16);

  @BeforeAll
  static void createTheGraphAndItsFirstUser() {
    cluster.query("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    cluster.query(
        "CREATE (a:Account {id: 1})-[:PAID]->(:Account {id: 2}), (a)-[:PAID]->(:Secret), (a)-[:OWES]->(a)");
    assertThat(user("set", "early", "--password").err())
        .contains("first user must have the role admin");
    user("set", "root", "--password", "--role", "admin").succeeded();
  }

  @Test
  void onlyTheRightPasswordSignsIn() {
    for (AuthToken wrong :
        List.of(
            AuthTokens.none(),
            AuthTokens.basic("root", "wrong"),
            AuthTokens.basic("nobody", PASSWORD))) {
      try (Driver driver = GraphDatabase.driver(cluster.uri(), wrong)) {
        assertThatThrownBy(driver::verifyConnectivity).isInstanceOf(AuthenticationException.class);
      }
    }
    assertThatThrownBy(() -> cluster.query("MATCH (n) RETURN n"))
        .as("a connection from before the first user")
        .isInstanceOf(Neo4jException.class);
    assertThat(cluster.run("query", "RETURN 1").err()).contains("Sign in");
    assertThat(outcome("root", "MATCH (s:Secret) RETURN count(s)")).isEqualTo("[1]");
  }

  @Test
  void aQueryFindsOnlyWhatItsUserMaySee() {
    user("set", "analyst", "--password", "--labels", "Account", "--types", "PAID").succeeded();
    assertThat(outcome("analyst", "MATCH (:Account {id: 1})-[:PAID]->(b:Account) RETURN b.id"))
        .isEqualTo("[2]");
    assertThat(
            Stream.of(
                    "MATCH (:Account {id: 1})-[:PAID]->(b:!Account) RETURN count(b)",
                    "MATCH (:Account {id: 1})-[:PAID]->(b:Secret) RETURN count(*)",
                    "MATCH (:Account {id: 1})-[e:!PAID]->(:Account) RETURN count(e)",
                    "MATCH (a:Account {id: 1}) RETURN COUNT { (a)-[:OWES]->() }",
                    "MATCH (n:!Account) RETURN count(n)")
                .map(query -> outcome("analyst", query)))
        .containsOnly("[0]");
    assertThat(
            Stream.of(
                    "CREATE (:Account {id: 3})",
                    "CREATE INDEX FOR (a:Account) ON (a.risk)",
                    "CALL keystone.setUser('analyst', {role: 'admin'})",
                    "CALL keystone.dropUser('root')")
                .map(query -> outcome("analyst", query)))
        .containsOnly("Forbidden");
    assertThat(outcome("analyst", "MATCH (n) WHERE elementId(n) = 'v:999:1' RETURN n"))
        .isEqualTo("[]");
    assertThat(outcome("analyst", "CALL keystone.users() YIELD user RETURN user"))
        .isEqualTo("[\"analyst\"]");
  }

  @Test
  void writesAreLimitedToo() {
    setUser("clerk", Map.of("password", PASSWORD, "role", "write", "labels", List.of("Note")));
    assertThat(outcome("clerk", "CREATE (:Note), (:Secret)")).isEqualTo("Forbidden");
    assertThat(outcome("clerk", "CREATE (:Note) RETURN 1")).isEqualTo("[1]");
    assertThat(outcome("clerk", "MATCH (n:Note) RETURN count(n)")).isEqualTo("[1]");
  }

  @Test
  void aDroppedUsersOpenTransactionCannotCommit() {
    setUser("leaver", Map.of("password", PASSWORD, "role", "write"));
    try (Driver driver = signIn("leaver");
        Session session = driver.session()) {
      Transaction open = session.beginTransaction();
      open.run("CREATE (:Farewell)").consume();
      user("drop", "leaver").succeeded();
      assertThatThrownBy(open::commit).hasMessageContaining("users have changed");
    }
    assertThat(outcome("leaver", "RETURN 1")).isEqualTo("Unauthorized");
    assertThat(outcome("root", "MATCH (f:Farewell) RETURN count(f)")).isEqualTo("[0]");
  }

  @Test
  void aDroppedUsersRunningStatementIsStopped() {
    setUser("idler", Map.of("password", PASSWORD));
    String endless =
        "UNWIND range(1, 1000000) AS i UNWIND range(1, 1000000) AS j RETURN sum(i % j)";
    CompletableFuture<String> running =
        CompletableFuture.supplyAsync(() -> outcome("idler", endless));
    String watching = "SHOW TRANSACTIONS YIELD username WHERE username = 'idler' RETURN count(*)";
    String seen;
    do {
      seen = outcome("root", watching);
    } while (!running.isDone() && !seen.equals("[1]"));
    user("drop", "idler").succeeded();
    assertThat(running.join()).isEqualTo("AuthorizationExpired");
  }

  @Test
  void aStatementThatSetsAPasswordIsNotShownHoweverItIsSpelt() {
    String statement =
        "CALL keystone.set\\u0055ser('spelt', {password: 'not to be shown'})"
            + " SHOW TRANSACTIONS YIELD currentQuery RETURN collect(currentQuery)";

    assertThat(outcome("root", statement))
        .contains("(changes a user)")
        .doesNotContain("not to be shown");
  }

  @Test
  void aUserChangesItsOwnPassword() {
    setUser("careful", Map.of("password", PASSWORD));
    assertThat(outcome("careful", "CALL keystone.setUser('careful', {password: 'another one'})"))
        .isEqualTo("[]");
    assertThat(outcome("careful", "RETURN 1")).isEqualTo("Unauthorized");
  }

  @Test
  void operatorsCommandsAreAudited() throws IOException {
    cluster.run("admin pin", 3).succeeded();
    StringBuilder logs = new StringBuilder();
    for (int member = 0; member < 3; member++) {
      logs.append(Files.readString(cluster.folder().resolve("logs/directory-" + member + ".log")));
    }
    assertThat(logs).contains("ran Pin[partition=3");
  }

  @Test
  void eachTeamHasItsOwnIdempotencyKeys() {
    TransactionConfig keyed =
        TransactionConfig.builder().withMetadata(Map.of("idempotencyKey", "1")).build();
    for (String name : List.of("red", "blue")) {
      setUser(name, Map.of("password", PASSWORD, "role", "write"));
      try (Driver driver = signIn(name);
          Session session = driver.session()) {
        assertThat(session.run("CREATE (:Keyed)", keyed).consume().counters().nodesCreated())
            .isOne();
      }
    }
  }

  @Test
  void aProxyWithACertificateTakesOnlyTls(@TempDir Path scratch) {
    Path files = scratch.resolve("certificates");
    Keystone.run("certificates", "--out", files).succeeded();
    Path authority = files.resolve(Security.AUTHORITY_FILE);
    Address address = Address.loopback(TestCluster.freePort());
    List<Address> directory = cluster.addressesOf("directory");
    // Nothing is routed to it: it advertises the cluster's own proxy.
    ProxySettings settings =
        new ProxySettings(
            address,
            Address.loopback(cluster.port()),
            directory,
            1,
            TransactionLimits.DEFAULT,
            ProxySettings.DEFAULT_SILENCE_SECONDS,
            new ProxySettings.Certificate(
                files.resolve(Security.CERTIFICATE_FILE), files.resolve(Security.KEY_FILE)),
            Set.of());
    Config trusting =
        Config.builder()
            .withEncryption()
            .withTrustStrategy(
                Config.TrustStrategy.trustCustomCertificateSignedBy(authority.toFile())
                    .withoutHostnameVerification())
            .build();
    AuthToken root = AuthTokens.basic("root", PASSWORD);
    ProxyServer second = ProxyServer.start(settings);
    try (Driver encrypted = GraphDatabase.driver("bolt://" + address, root, trusting);
        Driver plain = GraphDatabase.driver("bolt://" + address, root)) {
      assertThat(encrypted.executableQuery("MATCH (s:Secret) RETURN s").execute().records())
          .hasSize(1);
      assertThatThrownBy(plain::verifyConnectivity).isInstanceOf(Neo4jException.class);
      assertThat(
              Keystone.run("query", "--address", address, "--trust", authority, "RETURN 1").err())
          .as("a certificate that names no host")
          .contains("secured connection");
    } finally {
      // A proxy that goes without a word makes the other tests' SHOW TRANSACTIONS fail for a while.
      second.handOver();
      second.close();
    }
  }

  @Test
  void changesAreAuditedWithoutTheirPasswords() throws IOException {
    assertThat(Files.readString(cluster.folder().resolve("logs/proxy-0.log")))
        .contains("anonymous set the user root")
        .doesNotContain(PASSWORD, "pbkdf2");
  }

  private static Keystone.Outcome user(String... words) {
    return cluster.runAs("root", PASSWORD, "user", words);
  }

  private static void setUser(String name, Map<String, Object> settings) {
    try (Driver driver = signIn("root");
        Session session = driver.session()) {
      session
          .run(
              "CALL keystone.setUser($name, $settings)", Map.of("name", name, "settings", settings))
          .consume();
    }
  }

  private static Driver signIn(String name) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic(name, PASSWORD));
  }

  /** The first column, or the last word of the error's code. */
  private static String outcome(String name, String query) {
    try (Driver driver = signIn(name);
        Session session = driver.session()) {
      return session.run(query).list(row -> row.get(0)).toString();
    } catch (Neo4jException e) {
      return e.code().substring(e.code().lastIndexOf('.') + 1);
    }
  }
}
