package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed names a vertex as the graph does, while keys are declared and released (D6, C5). */
final class KeysInFeedTest {
  private static final String UNSEAL = "MATCH (c:Case {id: 1}) REMOVE c:Sealed";

  private final SecuredCluster db = new SecuredCluster();
  private final CalmCluster cluster = db.cluster;

  @BeforeEach
  void declare() {
    db.user(
        "ana",
        "GRANT MATCH {*} ON GRAPH *",
        "DENY TRAVERSE ON GRAPH * NODES Sealed",
        "DENY READ {ssn} ON GRAPH * NODES Person",
        "DENY READ {mail} ON GRAPH * NODES Vip");
    db.root(
        "CREATE CONSTRAINT FOR (c:Case) REQUIRE c.id IS KEY",
        "CREATE CONSTRAINT mails FOR (c:Client) REQUIRE c.mail IS UNIQUE",
        "CREATE CONSTRAINT names FOR (s:Shop) REQUIRE s.name IS UNIQUE",
        "CREATE (:Case:Sealed {id: 1})-[:NAMES]->(:Shop {name: 'old'})",
        "CREATE (:Client:Vip {mail: 'vip', n: 0})",
        "UNWIND range(1, 200) AS i CREATE (:Client {mail: 'm' + i, n: i})",
        "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
  }

  @Test
  void aKeyThatIsHiddenOnSomeVerticesStaysHiddenOnAllThroughItsRelease() {
    String cursor = cursor();
    var release =
        cluster.start(
            1,
            cluster.identityOf("root"),
            TransactionOptions.DEFAULT,
            one -> CalmCluster.autoCommit(one, "CALL keystone.releaseKey('mails')", Map.of()));
    for (int i = 1; !release.isDone(); i++) {
      db.root(
          "CREATE (:Client {mail: 'new%d', n: 0})".formatted(i),
          "MATCH (c:Client {mail: 'm%d'}) SET c.n = -1".formatted(i));
      assertThat(db.as("ana", "MATCH (c:Client) RETURN DISTINCT keys(c)")).isEqualTo("[[n]]");
    }
    cluster.await(release);

    assertThat(db.as("ana", "MATCH (c:Client) RETURN count(c.mail)")).isEqualTo("[0]");
    assertThat(
            events(cursor, "DISTINCT left(event.elementId, 2), keys(event.state.after.properties)"))
        .isEqualTo("[o:, [n]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'078-05-1120'", "78051120"})
  void aRelabellingKnowsAKeyThatWasDeclaredWhileItWasOpen(String ssn) {
    OpenTransaction open = unsealing();
    db.root(
        "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.ssn IS KEY",
        "MATCH (c:Case {id: 1}) CREATE (c)-[:ACCUSES]->(:Person {ssn: " + ssn + "})");
    String cursor = cursor();
    assertThat(open.commit()).isEqualTo("ok");

    assertThat(events(cursor, "event.end.elementId", "event.type = 'ACCUSES'"))
        .isEqualTo(db.as("ana", "MATCH (p:Person) RETURN elementId(p)"));
  }

  @Test
  void andOneThatWasReleased() {
    OpenTransaction open = unsealing();
    db.root("MATCH (s:Shop {name: 'old'}) SET s.name = 'new'");
    String cursor = cursor();
    assertThat(open.commit()).isEqualTo("ok");

    assertThat(events(cursor, "event.end.keys", "event.type = 'NAMES'"))
        .isEqualTo("[{Shop=[{name=new}]}]");
  }

  /** Its names exist already, so that only the keys change. */
  private OpenTransaction unsealing() {
    db.root("CREATE (p:Person {ssn: 0})-[a:ACCUSES]->(p) DELETE a, p");
    OpenTransaction open = db.begin("root");
    open.run("RETURN 1");
    assertThat(open.run(UNSEAL)).isEmpty();
    return open;
  }

  private String cursor() {
    return db.as("ana", "CALL db.cdc.current()").replaceAll("[\\[\\]]", "");
  }

  private String events(String cursor, String columns) {
    return events(cursor, columns, "true");
  }

  private String events(String cursor, String columns, String test) {
    return db.as(
        "ana",
        "CALL db.cdc.query('%s') YIELD event WHERE %s RETURN %s".formatted(cursor, test, columns));
  }
}
