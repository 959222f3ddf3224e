package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What others do with the label Device does not shut out a user who may read only devices. */
final class SecondLabelRightsTest {
  private static final String MARK = "MATCH (a:Account {id: 1}) SET a:Device";
  private static final List<String> FINDING_ONE =
      List.of(
          "MATCH (d:Device {id: 1}) RETURN count(d)",
          "MATCH (:Device)-[:NEAR]->(d:Device) RETURN count(d)",
          "MATCH (:Device)-[e:NEAR {m: 3}]->(:Device) RETURN count(e)",
          "MATCH (d:Device {id: 1}) RETURN COUNT { (d)-[:NEAR]-(:Device) }",
          "MERGE (d:Device {id: 1}) RETURN count(d)",
          "CALL () { MATCH (d:Device {id: 1}) SET d.seen = 1 RETURN d } IN TRANSACTIONS RETURN count(d)");

  private final CalmCluster cluster = new CalmCluster(4);
  private Identity root = Identity.ANONYMOUS;

  @BeforeEach
  void load() {
    run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS UNIQUE");
    run("CREATE (:Account {id: 1})<-[:NEAR {m: 3}]-(:Device {id: 1})-[:NEAR {m: 3}]->(:Device)");
    run("CALL keystone.setUser('root', {password: 'root-secret', role: 'admin'})");
    root = cluster.identityOf("root");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MARK,
        "CREATE (:Account:Device {id: 2})",
        "CREATE (:Phone)",
        "MATCH (a:Account) CREATE (a)-[:OWNS]->(a)"
      })
  void aRefusedWriteMakesNoName(String write) {
    Identity ana = writer("ana", "Account");
    Catalog before = cluster.catalog();
    assertThatThrownBy(() -> cluster.run(0, ana, write)).hasMessageContaining("may not");
    assertThat(cluster.catalog().version()).isEqualTo(before.version());
  }

  @Test
  void aSecondLabelDoesNotWidenAUsersOwnLimits() {
    Identity bob = writer("bob", "Device");
    run(MARK);
    assertFindsDevices(bob);
    run("CALL keystone.setUser('bob', {labels: ['Device', 'Account']})");
    assertThat(cluster.run(1, bob, "MATCH (d:Device) RETURN count(d)")).isEqualTo("[3]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aForbiddenWriteDoesNotTellWhetherAUniqueValueIsInUse(int id) {
    run("CREATE CONSTRAINT FOR (d:Device) REQUIRE d.id IS UNIQUE");
    OpenTransaction open = new OpenTransaction(cluster, 1, writer("ana", "Account"));
    open.run("RETURN 1");
    assertThat(open.run("CREATE (:Device {id: " + id + "})")).startsWith("FORBIDDEN");
  }

  /**
   * The simulator has one thread, and what that allocates does not depend on the machine's load.
   */
  @Test
  void aStatementCostsNoMoreLateInALongTransaction() {
    run("CREATE CONSTRAINT FOR (a:Account) REQUIRE a.email IS UNIQUE");
    OpenTransaction open = new OpenTransaction(cluster, 1, writer("ana", "Account"));
    // The first statements load classes.
    var _ = bytesToCreate(open, 10);
    long early = bytesToCreate(open, 100);
    assertThat(
            open.run(
                "UNWIND range(1001, 21000) AS i CREATE (:Account {id: i, email: i}) RETURN count(*)"))
        .isEqualTo("[20000]");
    assertThat(bytesToCreate(open, 200)).isLessThan(2 * early);
  }

  private static long bytesToCreate(OpenTransaction open, int firstId) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int id = firstId; id < firstId + 50; id++) {
      assertThat(open.run("CREATE (:Account {id: %1$d, email: %1$d}) RETURN 1".formatted(id)))
          .isEqualTo("[1]");
    }
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private void assertFindsDevices(Identity user) {
    FINDING_ONE.forEach(
        query -> assertThat(cluster.run(1, user, query)).as(query).isEqualTo("[1]"));
  }

  private Identity writer(String name, String label) {
    run(
        "CALL keystone.setUser('%s', {password: 'a password', role: 'write', labels: ['%s'], types: ['NEAR']})"
            .formatted(name, label));
    return cluster.identityOf(name);
  }

  private String run(String statement) {
    return cluster.run(0, root, statement);
  }
}
