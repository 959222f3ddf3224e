package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.Value;
import org.neo4j.driver.exceptions.ClientException;
import org.neo4j.driver.exceptions.TransientException;

/** Teams' shares and quotas, as an administrator sets them and a client meets them. */
@Timeout(600)
class TeamsTest {
  private static final String PASSWORD = "correct horse";

  @AutoClose private static final TestCluster cluster = TestCluster.start(8);

  @BeforeAll
  static void createTheFirstUser() {
    cluster.query("CALL keystone.setUser('root', {password: '" + PASSWORD + "', role: 'admin'})");
  }

  @Test
  void onlyAdministratorsChangeTeams() throws IOException {
    addUser("ana", "fraud");
    team("set", "fraud", "--share", "300", "--cpu-millis", "5000", "--memory", "64m").succeeded();
    team("set", "fraud", "--cpu-millis", "0", "--cold-reads", "70").succeeded();
    assertThat(run("ana", "CALL keystone.teams()"))
        .containsExactly(Arrays.asList("fraud", 300L, null, 70L, 64L << 20, 2000L, 0L, "snapshot"));
    assertThat(team("list").succeeded().out()).contains("fraud", "root");
    assertThatThrownBy(() -> run("ana", "CALL keystone.setTeam('fraud', {share: 999})"))
        .hasMessageContaining("may not change teams");
    for (String bad : List.of("{share: 0}", "{share: null}", "{cpuMillis: 1.5}", "{colour: 1}")) {
      assertThatThrownBy(() -> run("root", "CALL keystone.setTeam('fraud', " + bad + ")"))
          .isInstanceOf(ClientException.class);
    }
    assertThat(team("set", "froud", "--share", "1").err()).contains("no team named froud");

    assertThat(team("drop", "fraud").err()).contains("still has users");
    run("root", "CALL keystone.dropUser('ana')");
    team("drop", "fraud").succeeded();
    assertThat(team("list").succeeded().out()).doesNotContain("fraud");
    assertThat(Files.readString(cluster.folder().resolve("logs/proxy-0.log")))
        .contains("root set the team fraud (share 300", "root dropped the team fraud");
  }

  @Test
  void aMemoryQuotaBindsOneTeamUntilItIsLifted() {
    String large = "UNWIND range(1, 300000) AS i RETURN size(collect(toString(i)))";
    addUser("bo", "small");
    run("root", "CALL keystone.setTeam('small', {memoryBytes: 2000000})");
    assertThatThrownBy(() -> run("bo", large)).hasMessageContaining("its team may use");
    assertThat(run("root", large)).containsExactly(List.of(300_000L));
    run("root", "CALL keystone.setTeam('small', {memoryBytes: null})");
    assertThat(run("bo", large)).containsExactly(List.of(300_000L));
  }

  @Test
  void aProcessorQuotaRefusesOneTeamAsRetryableUntilItIsLifted() {
    addUser("cy", "slow");
    run("root", "CALL keystone.setTeam('slow', {cpuMillis: 1})");
    TransactionConfig brief =
        TransactionConfig.builder().withTimeout(Duration.ofSeconds(3)).build();
    try (Driver driver = signIn("cy");
        Session session = driver.session()) {
      // Each piece of work leaves a debt of seconds, so sooner or later one is turned away.
      assertThatThrownBy(
              () -> {
                while (true) {
                  try {
                    session.run("UNWIND range(1, 1000000) AS i RETURN sum(i % 7)", brief).consume();
                  } catch (ClientException e) {
                    assertThat(e.code()).contains("TimedOut");
                  }
                }
              })
          .isInstanceOf(TransientException.class)
          .hasMessageContainingAll("'slow'", "quota of processor time");
    }
    assertThat(run("root", "RETURN 1")).containsExactly(List.of(1L));
    run("root", "CALL keystone.setTeam('slow', {cpuMillis: null})");
    assertThat(run("cy", "RETURN 1")).containsExactly(List.of(1L));
  }

  private static void addUser(String name, String team) {
    run(
        "root",
        "CALL keystone.setUser('%s', {password: '%s', team: '%s'})"
            .formatted(name, PASSWORD, team));
  }

  private static Keystone.Outcome team(String... words) {
    return cluster.runAs("root", PASSWORD, "team", words);
  }

  private static Driver signIn(String name) {
    return GraphDatabase.driver(cluster.uri(), AuthTokens.basic(name, PASSWORD));
  }

  private static List<List<Object>> run(String name, String query) {
    try (Driver driver = signIn(name);
        Session session = driver.session()) {
      return session.run(query).list(row -> row.values().stream().map(Value::asObject).toList());
    }
  }
}
