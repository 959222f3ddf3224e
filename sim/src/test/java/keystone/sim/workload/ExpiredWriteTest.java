package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Slices;
import keystone.model.catalog.Unique;
import keystone.wire.directory.UniqueCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement can still name an edge that it wrote with an expired time, and no read finds. */
final class ExpiredWriteTest {
  private static final String EXPIRE = "MATCH (a:A {id: 1})-[e {n: 1}]->() SET e.ts = 1 WITH a, e ";
  private static final String STATE =
      "MATCH (b:A {id: 2}) RETURN COUNT { (b)<--() }, COUNT { (:A) }";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:A) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:A {id: 1})-[:T {ts: 100, n: 1}]->(:A {id: 2})");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 10, {dropLateEdges: true})");
  }

  @Test
  void deletingItDoesNotStandForDeletingALiveEdge() {
    cluster.run(0, "MATCH (a:A {id: 1}), (b:A {id: 2}) CREATE (a)-[:T {ts: 100}]->(b)");
    assertThatThrownBy(() -> cluster.run(0, EXPIRE + "DELETE a WITH e DELETE e"))
        .hasMessageContaining("still has relationships");
    assertThat(cluster.run(1, STATE)).isEqualTo("[2, 2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXPIRE + "DELETE a",
        EXPIRE + "DETACH DELETE a",
        "MATCH (b:A {id: 2}) CREATE (a:A {id: 3})-[e:T {ts: 1}]->(b) WITH a, e DELETE a",
        "MATCH (b:A {id: 2}) CREATE (a:A)-[e:T {ts: 1}]->(b) SET a.id = 3 WITH a, e DELETE a"
      })
  void itCannotComeBackOnceAnEndIsDeleted(String deletion) {
    assertThatThrownBy(() -> cluster.run(0, deletion + " WITH e SET e.ts = e.ts + 200"))
        .hasMessageContaining("has been deleted");
    assertThat(cluster.run(1, STATE)).isEqualTo("[1, 2]");

    // Setting a property of a deleted edge does nothing.
    cluster.run(0, deletion + " WITH e SET e.ts = 200");
    assertThat(cluster.run(1, STATE)).isEqualTo(deletion.startsWith(EXPIRE) ? "[0, 1]" : "[1, 2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE (:A {id: 1})"})
  void norCanOneThatTheStatementsOwnCutoffHidFromTheDelete(String successor) {
    cluster.run(
        0,
        "MATCH (a:A {id: 1})-[e]->() CALL keystone.expireBefore('T', 'ts', 150) DETACH DELETE a "
            + successor
            + " SET e.ts = 200");
    assertThat(cluster.run(1, STATE)).startsWith("[0, ");
  }

  @Test
  void twoMergesLeaveOneEdgeThoughItExpiresBetweenThem() {
    String merge = "MATCH (a:A {id: 1}), (b:A {id: 2}) MERGE (a)-[e:T]->(b) SET e.ts = 200";
    OpenTransaction first = OpenTransaction.after(cluster, merge);
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 150)");
    cluster.run(0, merge);
    assertThat(first.commit()).isEqualTo("ok");
    assertThat(cluster.run(1, STATE)).isEqualTo("[1, 2]");
  }

  @Test
  void norDoesDeletingOneThatTheStatementsOwnCutoffHasExpired() {
    cluster.run(0, "MATCH (a:A {id: 1}), (b:A {id: 2}) CREATE (a)-[:T {ts: 200}]->(b)");
    String statement =
        "MATCH (a:A {id: 1})-[e {n: 1}]->() CALL keystone.expireBefore('T', 'ts', 150) DELETE a WITH e DELETE e";
    assertThatThrownBy(() -> cluster.run(0, statement))
        .hasMessageContaining("still has relationships");
    assertThat(cluster.run(1, STATE)).isEqualTo("[2, 2]");
  }

  @Test
  void anEdgeThatExpiredBeforeAConstraintsScanIsCheckedWhenItComesBack() {
    Catalog catalog =
        cluster.administer(all -> all.createTokens(List.of(), List.of(), List.of("ref")));
    cluster.run(0, "CREATE CONSTRAINT other FOR ()-[e:U]-() REQUIRE e.ref IS NOT NULL");
    Unique model = cluster.catalog().uniques().getFirst();
    cluster.administer(all ->
        all.change(
            new UniqueCommand.DeclareUnique(
                "refs", model.type(), catalog.types().token("T"), model.properties(), true)));
    OpenTransaction renewal = OpenTransaction.after(cluster, "MATCH ()-[e:T]->() SET e.ts = 200");
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 150)");
    cluster.simulation.runFor(Duration.ofSeconds(4));
    assertThat(cluster.catalog().uniques().getLast().slices()).isEqualTo(Slices.ALL_DONE);
    assertThat(renewal.commit()).startsWith("CONFLICT");
  }

  @Test
  void newTimesForTwoEdgesOfOnePairDoNotConflict() {
    cluster.run(0, "MATCH (a:A {id: 1}), (b:A {id: 2}) CREATE (a)-[:T {ts: 100, n: 2}]->(b)");
    String renew =
        "MATCH (a)-[e:T {n: %d}]->() SET e.ts = 200 WITH a MATCH (a)-[all]->() RETURN sum(all.ts)";
    OpenTransaction first = OpenTransaction.after(cluster, STATE, renew.formatted(1));
    cluster.run(0, renew.formatted(2));
    assertThat(first.commit()).isEqualTo("ok");
  }

  @Test
  void newEdgesThatAreGivenATimeDoNotConflict() {
    String add = "MATCH (a:A {id: 1}), (b:A {id: 2}) CREATE (a)-[e:T]->(b) SET e.ts = 200";
    OpenTransaction first = OpenTransaction.after(cluster, STATE, add);
    cluster.run(0, add);
    assertThat(first.commit()).isEqualTo("ok");
  }

  @Test
  void aRivalsEqualCutoffDoesNotHideItsOwn() {
    cluster.run(0, "MATCH (a:A {id: 1}), (b:A {id: 2}) CREATE (a)-[:OWNS]->(b)");
    String expire = "CALL keystone.expireBefore('T', 'ts', 150)";
    OpenTransaction open = OpenTransaction.after(cluster, STATE);
    cluster.run(0, expire);
    assertThat(open.run("CREATE (:A {id: 3, fresh: 1})")).isEmpty();

    assertThat(open.run("MATCH (a:A {id: 1})-[e:T]->() " + expire + " DELETE a DELETE e"))
        .contains("still has relationships");
  }

  @Test
  void aNewNameBringsNoLaterCutoff() {
    OpenTransaction open = OpenTransaction.after(cluster, STATE);
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 150)");
    assertThat(open.run("CREATE (:A {id: 3, fresh: 1})")).isEmpty();

    assertThat(open.run("MATCH ()-[e:T]->(b) SET e.n = 2 DELETE b DELETE e RETURN count(*)"))
        .isEqualTo("[1]");
  }

  @Test
  void twoMergesLeaveOnePathThoughOneRenewedItsEdgeBeforehand() {
    String merge =
        "MATCH (a:A {id: 1}) MERGE (a)-[e:T]->(:Device {name: 'x'}) ON CREATE SET e.ts = ";
    cluster.run(0, merge + 100);
    OpenTransaction first =
        OpenTransaction.after(cluster, "MATCH ()-[e:T]->(:Device) SET e.ts = 200", merge + 200);
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 150)");
    cluster.run(0, merge + 200);
    assertThat(first.commit()).isEqualTo("ok");
    assertThat(cluster.run(1, "RETURN COUNT { ()-->(:Device) }")).isEqualTo("[1]");
  }

  @Test
  void twoMergesLeaveOnePathThoughItsEdgeExpiresBetweenThem() {
    String merge = "MATCH (a:A {id: 1}) MERGE (a)-[e:T]->(:Device {name: 'x'}) SET e.ts = ";
    cluster.run(0, merge + 100);
    OpenTransaction first = OpenTransaction.after(cluster, merge + 200);
    cluster.run(0, "CALL keystone.expireBefore('T', 'ts', 150)");
    cluster.run(0, merge + 200);
    assertThat(first.commit()).isEqualTo("ok");
    assertThat(cluster.run(1, "RETURN COUNT { ()-->(:Device) }")).isEqualTo("[1]");
  }

  @Test
  void itHoldsItsEndsOnlyIfItHasComeBack() {
    assertThatThrownBy(() -> cluster.run(0, EXPIRE + "SET e.ts = 200 WITH a DELETE a"))
        .hasMessageContaining("still has relationships");
    cluster.run(0, EXPIRE + "DELETE a");
    assertThat(cluster.run(1, STATE)).isEqualTo("[0, 1]");
  }
}
