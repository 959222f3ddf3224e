package keystone.acceptance.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jwt.PlainJWT;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import keystone.acceptance.TestCluster;
import keystone.acceptance.monitor.Http;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokenManagers;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.exceptions.Neo4jException;

/** Single sign-on, impersonation and the audit log, through a real driver and HTTP. */
final class SharedGraphTest {
  private static final String PASSWORD = "correct horse";
  private static final AuthToken ROOT = AuthTokens.basic("root", PASSWORD);

  @AutoClose private static final TestCluster cluster = TestCluster.start(4);

  private static final Http api =
      new Http(URI.create(cluster.status().at("/pages/0").asText()).getPort());

  @BeforeAll
  static void createTheGraphAndItsUsers() {
    cluster.query("CREATE (:Customer {name: 'Ann', ssn: '078-05-1120'})<-[:OF]-(:Order)");
    cluster.query("CALL keystone.setUser('root', {password: '" + PASSWORD + "', role: 'admin'})");
    root(
        "CREATE ROLE support AS COPY OF reader",
        "DENY READ {ssn} ON GRAPH * NODES Customer TO support");
  }

  @Test
  void aTokenGivesItsTeamAndRolesWhileItsKeyIsPublished() throws Exception {
    try (TestProvider provider = trusted("corp")) {
      String first = provider.sign(provider.claims());
      assertThat(outcome(AuthTokens.bearer(first), "SHOW CURRENT USER"))
          .isEqualTo("[[\"corp/eve\", [\"support\"]]]");
      assertThat(outcome(AuthTokens.bearer(first), "CALL keystone.teams() YIELD team RETURN team"))
          .isEqualTo("[[\"care\"]]");
      assertThat(post("Authorization: Bearer " + first, "").body())
          .contains("Ann")
          .doesNotContain("078-05");

      provider.key =
          new ECKeyGenerator(Curve.P_256).keyID("second").algorithm(JWSAlgorithm.ES256).generate();
      try (Driver driver =
          GraphDatabase.driver(
              cluster.uri(), AuthTokens.bearer(provider.sign(provider.claims())))) {
        assertThat(outcome(driver, SessionConfig.defaultConfig(), "CREATE (:Note)"))
            .isEqualTo("Forbidden");
        root("CALL keystone.setIdentityProvider('corp', {roles: {viewer: ['support', 'editor']}})");
        assertThat(outcome(driver, SessionConfig.defaultConfig(), "CREATE (:Note)"))
            .isEqualTo("[]");
        // It is the second if the provider has only just been asked for its keys.
        assertThat(outcome(AuthTokens.bearer(first), "RETURN 1"))
            .isIn("Unauthorized", "DatabaseUnavailable");
        root("CALL keystone.dropIdentityProvider('corp')");
        assertThat(outcome(driver, SessionConfig.defaultConfig(), "RETURN 1"))
            .isIn("AuthorizationExpired", "Unauthorized");
      }
    }
  }

  @Test
  void onlyAValidTokenSignsIn() throws Exception {
    try (TestProvider provider = trusted("strict")) {
      long now = Instant.now().getEpochSecond();
      for (String wrong :
          List.of(
              "not a token",
              new PlainJWT(provider.claims().build()).serialize(),
              TestProvider.sign(provider.claims(), TestProvider.newKey("first")),
              TestProvider.sign(
                  provider.claims(),
                  new OctetSequenceKeyGenerator(256)
                      .keyID("first")
                      .algorithm(JWSAlgorithm.HS256)
                      .generate()),
              provider.sign(provider.claims().audience("mail")),
              provider.sign(provider.claims().issuer("another")),
              provider.sign(provider.claims().claim("exp", null)),
              provider.sign(provider.claims().claim("nbf", now + 1_800)),
              provider.sign(provider.claims().claim("exp", -9_300_000_000_000_000L)),
              provider.sign(provider.claims().claim("nbf", 9_300_000_000_000_000L)),
              provider.sign(provider.claims().subject(null)),
              provider.sign(provider.claims().claim("groups", "strangers")))) {
        assertThat(outcome(AuthTokens.bearer(wrong), "RETURN 1"))
            .as(wrong)
            .isEqualTo("Unauthorized");
        assertThat(post("Authorization: Bearer " + wrong, "").status()).isEqualTo(401);
      }
      for (long past : List.of(now - 1, now - 3_600)) {
        assertThat(
                outcome(
                    AuthTokens.bearer(provider.sign(provider.claims().claim("exp", past))),
                    "RETURN 1"))
            .isEqualTo("TokenExpired");
      }
    }
  }

  @Test
  void aProviderThatServesNullIsUnavailable() throws Exception {
    try (TestProvider provider = trusted("odd")) {
      provider.discovery = () -> "null";

      assertThat(post("Authorization: Bearer " + provider.sign(provider.claims()), "").status())
          .isEqualTo(503);
    }
  }

  @Test
  void aDriverRenewsATokenThatExpiresOnAnOpenConnection() throws Exception {
    try (TestProvider provider = trusted("brief")) {
      long expires = Instant.now().getEpochSecond() + 3;
      Iterator<String> tokens =
          List.of(
                  provider.sign(provider.claims().claim("exp", expires)),
                  provider.sign(provider.claims()))
              .iterator();
      try (Driver driver =
          GraphDatabase.driver(
              cluster.uri(),
              AuthTokenManagers.bearer(
                  () -> AuthTokens.bearer(tokens.next()).expiringAt(Long.MAX_VALUE)))) {
        driver.executableQuery("RETURN 1").execute();
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(expires + 1)));
        assertThat(driver.executableQuery("RETURN 1").execute().records()).hasSize(1);
        assertThat(tokens).isExhausted();
      }
    }
  }

  @Test
  void impersonatingTakesThePrivilegeAndGivesTheOtherUsersRights() throws IOException {
    root("CREATE ROLE gateway", "GRANT IMPERSONATE (clerk, root) ON DBMS TO gateway");
    AuthToken app = user("app", "gateway");
    user("clerk", "support");
    user("boss", "reader");
    String read = "MATCH (c:Customer) RETURN c.name, c.ssn";
    try (Driver driver = GraphDatabase.driver(cluster.uri(), app)) {
      assertThat(outcome(driver, as("clerk"), read)).isEqualTo("[[\"Ann\", NULL]]");
      assertThat(outcome(driver, SessionConfig.defaultConfig(), read)).isEqualTo("[]");
      assertThat(
              List.of(
                  outcome(driver, as("boss"), read),
                  outcome(driver, as("nobody"), read),
                  outcome(driver, as("root"), "GRANT ROLE admin TO app"),
                  outcome(
                      driver,
                      as("clerk"),
                      "CALL keystone.setUser('clerk', {password: 'mine at last'})")))
          .containsOnly("Forbidden");
      assertThat(post(Http.basic("app", PASSWORD), ", \"impersonatedUser\": \"clerk\"").body())
          .contains("Ann")
          .doesNotContain("078-05");
      root("DENY IMPERSONATE (clerk) ON DBMS TO gateway");
      assertThat(outcome(driver, as("clerk"), read)).isEqualTo("Forbidden");
    }
    assertThat(auditOf("clerk"))
        .isNotEmpty()
        .allMatch(line -> line.path("impersonator").asText().equals("app"));
  }

  @Test
  void theAuditHasSignInsRefusalsAndChosenAccessesButNoValues() throws IOException {
    AuthToken dan = user("dan", "editor");
    root(
        "CALL keystone.setAudit({label: 'Customer', property: 'ssn'})",
        "CALL keystone.setAudit({label: 'Order', writes: false})");
    assertThat(outcome(ROOT, "CALL keystone.audits()"))
        .isEqualTo(
            "[[\"Customer\", NULL, \"ssn\", TRUE, TRUE], [\"Order\", NULL, NULL, TRUE, FALSE]]");
    outcome(AuthTokens.basic("dan", "a wrong guess"), "RETURN 1");
    for (String statement :
        List.of(
            "MATCH (c:Customer) RETURN c.name",
            "MATCH (c {ssn: '078-05-1120'}) WHERE c:Customer RETURN 1",
            "MATCH (c:Customer) RETURN c",
            "MATCH (:Customer)--(o) RETURN elementId(o)",
            "CREATE (:Order)",
            "CREATE (c:Customer {ssn: '219-09-9999'}) DELETE c",
            "DROP ROLE support")) {
      outcome(dan, statement);
    }
    List<JsonNode> lines = auditOf("dan");
    assertThat(lines.toString()).doesNotContain("078-05", "219-09", PASSWORD, "guess");
    assertThat(lines)
        .allMatch(line ->
            line.path("team").asText().equals("dan")
                && line.path("client").asText().equals("127.0.0.1"));
    assertThat(
            lines.stream()
                .map(line -> line.path("event").asText() + " " + line.path("statement").asText()))
        .containsOnly(
            "refusedSignIn ",
            "signIn ",
            "read MATCH (c {ssn: ?}) WHERE c:Customer RETURN ?",
            "read MATCH (c:Customer) RETURN c",
            "read MATCH (:Customer)--(o) RETURN elementId(o)",
            "write CREATE (c:Customer {ssn: ?}) DELETE c",
            "commit CREATE (c:Customer {ssn: ?}) DELETE c",
            "refusal DROP ROLE support");
  }

  private static TestProvider trusted(String name) throws Exception {
    TestProvider provider = new TestProvider();
    root(
        ("CALL keystone.setIdentityProvider('%s', {issuer: '%s', audience: 'graph', rolesClaim: 'realm.roles',"
                + " roles: {viewer: 'support'}, teams: {helpdesk: 'care'}})")
            .formatted(name, provider.issuer()));
    return provider;
  }

  private static AuthToken user(String name, String role) {
    root(
        "CREATE USER %s SET PASSWORD '%s' CHANGE NOT REQUIRED".formatted(name, PASSWORD),
        "GRANT ROLE %s TO %s".formatted(role, name));
    return AuthTokens.basic(name, PASSWORD);
  }

  private static List<JsonNode> auditOf(String user) throws IOException {
    List<JsonNode> found = new ArrayList<>();
    try (DirectoryStream<Path> logs =
        Files.newDirectoryStream(cluster.folder().resolve("logs"), "proxy-*.log")) {
      for (Path log : logs) {
        for (String line : Files.readAllLines(log)) {
          if (line.contains("\"logger\":\"Audit\"") && line.contains("\"user\":\"" + user + "\"")) {
            found.add(new ObjectMapper().readTree(line));
          }
        }
      }
    }
    return found;
  }

  private static Http.Response post(String authorization, String moreFields) {
    return api.send(
        "POST",
        "/db/neo4j/query/v2",
        "{\"statement\": \"MATCH (c:Customer) RETURN c\"" + moreFields + "}",
        authorization,
        "Content-Type: application/json");
  }

  private static SessionConfig as(String user) {
    return SessionConfig.builder().withImpersonatedUser(user).build();
  }

  private static void root(String... statements) {
    for (String statement : statements) {
      assertThat(outcome(ROOT, statement)).as(statement).isEqualTo("[]");
    }
  }

  private static String outcome(AuthToken user, String statement) {
    try (Driver driver = GraphDatabase.driver("bolt://127.0.0.1:" + cluster.port(), user)) {
      return outcome(driver, SessionConfig.defaultConfig(), statement);
    }
  }

  /** The rows, or the last word of the error's code. */
  private static String outcome(Driver driver, SessionConfig config, String statement) {
    try (Session session = driver.session(config)) {
      return session.run(statement).list(row -> row.values()).toString();
    } catch (Neo4jException e) {
      return e.code().substring(e.code().lastIndexOf('.') + 1);
    }
  }
}
