package keystone.sim.workload;

import static keystone.sim.workload.SecuredCluster.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rights are today's, and belong to a user and not to its name. */
final class RightsFollowUsersTest {
  private static final String READS = "GRANT MATCH {*} ON GRAPH *";
  private static final String GRAPHS = "CALL gds.graph.list() YIELD graphName";
  private static final String GATEWAY =
      "SHOW ROLE gateway PRIVILEGES YIELD access, segment RETURN access + segment ORDER BY access, segment";

  private final SecuredCluster db = new SecuredCluster();

  @Test
  void privilegesOnAUserFollowItsRenameAndItsGrantsEndWithIt() {
    Stream.of("cfo", "sam", "bo").forEach(db::user);
    db.user(
        "gateway", "GRANT IMPERSONATE (sam, bo, gone) ON DBMS", "DENY IMPERSONATE (cfo) ON DBMS");

    db.root(
        "RENAME USER cfo TO gone",
        "DROP USER sam",
        "CREATE OR REPLACE USER bo SET PASSWORD " + PASSWORD);

    assertThat(db.root(GATEWAY)).isEqualTo("[DENIEDUSER(gone)]");
  }

  @Test
  void aRenameDoesNotSlipPastANewDenial() {
    db.user("cfo");
    OpenTransaction open = db.begin("root");
    open.run("RENAME USER cfo TO other");

    db.root("DENY IMPERSONATE (cfo) ON DBMS TO PUBLIC");

    assertThat(open.commit()).startsWith("CONFLICT");
  }

  @Test
  void aProjectedGraphStaysWithItsUser() {
    db.user("sam", READS);
    db.as("sam", "CALL gds.graph.project('g', '*', '*')");

    db.root(
        "ALTER USER sam SET PASSWORD 'another one' CHANGE NOT REQUIRED",
        "RENAME USER sam TO samuel",
        "CALL keystone.setUser('sam', {password: " + PASSWORD + "})");

    assertThat(db.as("sam", GRAPHS)).isEmpty();
    assertThat(db.as("samuel", GRAPHS)).isEqualTo("[g]");
  }

  @Test
  void aTransactionsMetadataStaysWithItsUser() {
    db.user("sam", "GRANT ALL ON GRAPH *");
    db.root("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    String feed =
        "CALL db.cdc.query('%s') YIELD metadata RETURN metadata.txMetadata"
            .formatted(db.root("CALL db.cdc.current()").replaceAll("^.|.$", ""));
    db.with(Map.of("case", "secret"), "sam", "CREATE (:Note)");

    db.root(
        "RENAME USER sam TO samuel", "CALL keystone.setUser('sam', {password: " + PASSWORD + "})");

    assertThat(db.as("sam", feed)).isEqualTo("[{}]");
    assertThat(db.as("samuel", feed)).isEqualTo("[{case=secret}]");
    db.root("DROP USER samuel");
    assertThat(db.as("sam", feed)).isEqualTo("[{}]");
    assertThat(db.root(feed)).isEqualTo("[{case=secret}]");
  }

  @Test
  void aDenialReachesTheProjectedGraphOfAnOpenTransaction() {
    db.root("CREATE (:Account)-[:PAID]->(:Account)");
    db.user("ana", READS, "DENY READ {ssn} ON GRAPH *");
    db.as("ana", "CALL gds.graph.project('g', 'Account', 'PAID')");
    OpenTransaction idle = db.begin("ana");
    idle.run("RETURN 1");
    OpenTransaction served = db.begin("ana");
    served.run("CALL gds.degree.stream('g')");

    db.root("DENY TRAVERSE ON GRAPH * RELATIONSHIPS PAID TO ana");

    assertThat(idle.run("CALL gds.degree.stream('g')")).startsWith("FORBIDDEN");
    assertThat(served.run("RETURN 1")).startsWith("FORBIDDEN");
  }
}
