package keystone.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keystone.acceptance.Servers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.neo4j.driver.AccessMode;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.Transaction;
import org.neo4j.driver.exceptions.Neo4jException;

/** A failure has the GQL status that Neo4j gives it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GqlStatusTest {
  private static final String FAILING =
      """
      RETURN 1 / 0
      UNWIND [0] AS z RETURN 1 % z
      UNWIND [0] AS z RETURN duration('P1D') / z
      UNWIND [1] AS z RETURN 9223372036854775807 + z
      UNWIND [-9223372036854775808] AS z RETURN abs(z)
      RETURN 9223372036854775808
      RETURN 1e999
      UNWIND [9223372036854775807] AS z RETURN duration({days: z}) + duration({days: z})
      RETURN x
      RETRUN 1
      RETURN foo(1)
      RETURN toUpper(1)
      RETURN 1 LIMIT $negative
      RETURN $missing
      CALL no.such()
      UNWIND [1, 'a'] AS z RETURN toUpper(z)
      UNWIND [1, 'a'] AS z RETURN z * 2
      UNWIND [1, 'a'] AS z RETURN sum(z)
      UNWIND [1, 'a'] AS z RETURN [1][z]
      UNWIND ['99999999999999999999'] AS z RETURN toInteger(z)
      UNWIND [0] AS z RETURN range(1, 2, z)
      RETURN range(1, 2.5)
      UNWIND [-1] AS z RETURN substring('a', z)
      UNWIND ['x'] AS z RETURN round(1.5, 1, z)
      UNWIND [2.0] AS z RETURN percentileCont(z, z)
      UNWIND ['('] AS z RETURN 'a' =~ z
      RETURN date('x')
      RETURN date('2020-13-01')
      RETURN time('25:00')
      RETURN datetime('2020-01-01T00:00[No/Where]')
      RETURN datetime('2020-01-01T00:00+05:00[Europe/Oslo]')
      RETURN datetime({year: 2020, timezone: 1})
      RETURN datetime({epochMillis: 1.5})
      RETURN date({year: 2020, YEAR: 2021})
      RETURN point({x: 1, X: 2, y: 1})
      RETURN duration('x')
      RETURN date({year: 2020, month: 13, day: 1})
      RETURN date({year: 'a'})
      RETURN duration({foo: 1})
      RETURN duration({days: 'a'})
      RETURN date.truncate('hour', date())
      RETURN date('2020-01-01').foo
      RETURN time(date())
      CREATE ({p: {a: 1}})
      CREATE (:K {id: 1})
      CREATE (:K {id: 3, u: 1})
      UNWIND [4, 1] AS id CALL (id) { CREATE (:K {id: id, u: id}) } IN TRANSACTIONS OF 1 ROW
      MATCH (n:K {id: 1}) DELETE n
      MATCH (n:K {id: 1}) DETACH DELETE n RETURN n.u
      MERGE (:Z {p: null})
      OPTIONAL MATCH (a:None) CREATE (a)-[:T]->()
      MATCH (a:K {id: 1}), (b:K {id: 1}) MATCH p = shortestPath((a)-[*]-(b)) RETURN p
      UNWIND [1] AS z CALL (z) { CREATE () } IN TRANSACTIONS OF $negative ROWS
      CREATE CONSTRAINT repeated FOR (n:K) REQUIRE n.d IS UNIQUE
      CREATE CONSTRAINT single FOR (n:K) REQUIRE n.u IS UNIQUE
      CREATE CONSTRAINT other FOR (n:K) REQUIRE n.u IS UNIQUE
      CREATE CONSTRAINT other FOR (n:K) REQUIRE n.id IS UNIQUE
      CREATE CONSTRAINT single FOR (n:K) REQUIRE n.other IS UNIQUE
      CREATE CONSTRAINT lookup FOR (n:K) REQUIRE n.other IS UNIQUE
      CREATE INDEX lookup FOR (n:K) ON (n.x)
      CREATE INDEX other FOR (n:K) ON (n.x)
      CREATE INDEX lookup FOR (n:K) ON (n.other)
      CREATE INDEX single FOR (n:K) ON (n.other)
      DROP CONSTRAINT nothing
      DROP INDEX nothing
      CALL db.awaitIndex('nothing')
      """;

  private final Servers servers = Servers.start();

  GqlStatusTest() throws IOException {}

  @BeforeAll
  void load() {
    servers.onBoth("CREATE CONSTRAINT key FOR (n:K) REQUIRE n.id IS UNIQUE");
    servers.onBoth("CREATE CONSTRAINT single FOR (n:K) REQUIRE n.u IS UNIQUE");
    servers.onBoth("CREATE INDEX lookup FOR (n:K) ON (n.x)");
    servers.onBoth("CREATE (:K {id: 1, u: 1, d: 1})-[:T]->(:K {id: 2, u: 2, d: 1})");
  }

  @AfterAll
  void stop() {
    servers.close();
  }

  static List<String> failing() {
    return FAILING.lines().toList();
  }

  @ParameterizedTest
  @MethodSource("failing")
  void ofAStatement(String statement) {
    agree(
        SessionConfig.defaultConfig(),
        session -> session.run(statement, Map.of("negative", -1)).consume());
  }

  @Test
  void ofAWriteInASessionThatReads() {
    agree(
        SessionConfig.builder().withDefaultAccessMode(AccessMode.READ).build(),
        session -> session.run("CREATE ()").consume());
  }

  @Test
  void ofAnUnknownDatabase() {
    agree(SessionConfig.forDatabase("other"), session -> session.run("RETURN 1").consume());
  }

  @Test
  void ofStatementsThatATransactionCannotHold() {
    agreeInTransaction("CREATE ()", "CREATE INDEX FOR (n:Q) ON (n.q)");
    agreeInTransaction("CALL () { CREATE () } IN TRANSACTIONS");
  }

  private void agreeInTransaction(String... statements) {
    agree(
        SessionConfig.defaultConfig(),
        session -> {
          try (Transaction transaction = session.beginTransaction()) {
            for (String statement : statements) {
              transaction.run(statement).consume();
            }
          }
        });
  }

  private void agree(SessionConfig config, Consumer<Session> work) {
    assertThat(status(servers.keystone(), config, work))
        .isEqualTo(status(servers.neo4j(), config, work));
  }

  private static String status(Driver driver, SessionConfig config, Consumer<Session> work) {
    try (Session session = driver.session(config)) {
      return catchThrowableOfType(Neo4jException.class, () -> work.accept(session)).gqlStatus();
    }
  }
}
