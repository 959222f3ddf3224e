package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import keystone.query.procedure.Procedures;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever changes the cluster uses up its idempotency key (W9). */
final class KeyedCommandTest {
  private static final String TAKE = "CALL keystone.checkpoint('nightly') YIELD name";
  private static final String DROP = "CALL keystone.dropCheckpoint('nightly')";
  private static final String KEPT =
      "CALL keystone.checkpoints() YIELD name WHERE name = 'nightly' RETURN count(*)";
  private static final String PROJECT = "CALL gds.graph.project('all', 'Shop', 'PAID')";

  /** In an order in which they all succeed. A comment names the procedure that a command calls. */
  private static final List<String> CHANGES =
      """
      CREATE USER ann SET PASSWORD 'first-password' // keystone.createUser
      CREATE USER ann IF NOT EXISTS SET PASSWORD 'first-password'
      ALTER USER ann SET STATUS SUSPENDED // keystone.alterUser
      ALTER USER nobody IF EXISTS SET STATUS ACTIVE
      RENAME USER ann TO anna // keystone.renameUser
      CALL keystone.setUser('anna', {team: 'sales'})
      ALTER CURRENT USER SET PASSWORD FROM 'first-password' TO 'second-password' // keystone.changePassword
      CALL keystone.setTeam('sales', {share: 2})
      CREATE ROLE clerk // keystone.createRole
      CREATE ROLE clerk IF NOT EXISTS
      GRANT ROLE clerk TO anna // keystone.assignRoles
      REVOKE ROLE clerk FROM anna
      GRANT WRITE ON GRAPH * TO clerk // keystone.setPrivileges
      DENY TRAVERSE ON GRAPH * NODES Shop TO clerk
      REVOKE WRITE ON GRAPH * FROM clerk
      RENAME ROLE clerk TO teller // keystone.renameRole
      DROP ROLE teller // keystone.dropRole
      DROP ROLE teller IF EXISTS
      CALL keystone.setUser('anna', {team: 'root'})
      CALL keystone.dropTeam('sales')
      DROP USER anna // keystone.dropUser
      DROP USER anna IF EXISTS
      MATCH (n:$(['Nothing'])) SET n.seen = true WITH count(*) AS seen CALL keystone.dropUser('anna', true)
      CALL keystone.setIdentityProvider('corp', {issuer: 'https://login.example.com', audience: 'keystone', defaultTeam: 'root'})
      CALL keystone.dropIdentityProvider('corp')
      CALL keystone.setAudit({label: 'Shop', property: 'owner'})
      CALL keystone.checkpoint('nightly')
      CALL keystone.dropCheckpoint('nightly')
      ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL' // keystone.setDatabaseOption
      ALTER DATABASE other IF EXISTS SET OPTION txLogEnrichment 'OFF'
      CALL keystone.setTimeProperty('PAID', 'ts')
      CALL keystone.expireBefore('PAID', 'ts', 1)
      CALL keystone.setRetention('SENT', 'ts', duration({days: 1}))
      CALL keystone.setRetention('OTHER', 'ts', null)
      CREATE INDEX owners FOR (s:Shop) ON (s.owner)
      DROP INDEX owners
      CREATE CONSTRAINT one FOR (s:Shop) REQUIRE s.owner IS UNIQUE
      DROP CONSTRAINT one
      DROP CONSTRAINT one IF EXISTS
      CREATE CONSTRAINT tills FOR (t:Till) REQUIRE t.id IS KEY
      CALL keystone.releaseKey('tills')
      TERMINATE TRANSACTION 'any' // keystone.terminateTransactions
      CALL gds.wcc.write('all', {writeProperty: 'part'})
      CALL gds.degree.write('all', {writeProperty: 'degree'})
      CALL gds.pageRank.write('all', {writeProperty: 'rank'})
      CALL gds.nodeSimilarity.write('all', {writeProperty: 'score', writeRelationshipType: 'LIKE'})
      CREATE (:Meter {n: 1, s: 'a', l: [1]})-[:FEEDS]->(:Pipe)
      MATCH (m:Meter) CALL apoc.atomic.add(m, 'n', 1) YIELD newValue RETURN 1
      MATCH (m:Meter) CALL apoc.atomic.subtract(m, 'n', 1) YIELD newValue RETURN 1
      MATCH (m:Meter) CALL apoc.atomic.update(m, 'n', 'n.n') YIELD newValue RETURN 1
      MATCH (m:Meter) CALL apoc.atomic.concat(m, 's', 'b') YIELD newValue RETURN 1
      MATCH (m:Meter) CALL apoc.atomic.insert(m, 'l', 0, 2) YIELD newValue RETURN 1
      MATCH (m:Meter) CALL apoc.atomic.remove(m, 'l', 0) YIELD newValue RETURN 1
      MATCH (m:Meter)-[r]->() CALL apoc.lock.nodes([m])
      MATCH (m:Meter)-[r]->() CALL apoc.lock.rels([r])
      MATCH (m:Meter)-[r]->() CALL apoc.lock.all([m], [r])
      MATCH (m:Meter)-[r]->() CALL apoc.lock.read.nodes([m])
      MATCH (m:Meter)-[r]->() CALL apoc.lock.read.rels([r])
      MATCH (s:Shop) WITH collect(s) AS shops CALL apoc.refactor.mergeNodes(shops) YIELD node RETURN 1
      """
          .lines()
          .toList();

  private final SecuredCluster secured = new SecuredCluster();
  private final CalmCluster cluster = secured.cluster;

  @BeforeEach
  void load() {
    secured.root("CREATE (:Shop)-[:PAID {ts: 5}]->(:Shop)<-[:PAID {ts: 6}]-(:Shop)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyChangeUsesUpItsKey(boolean autoCommit) {
    secured.root(PROJECT);
    List<String> repeated = new ArrayList<>();
    for (String change : CHANGES) {
      assertThat(keyed(change, autoCommit, change)).as(change).isEqualTo("ok");
      if (!keyed(change, autoCommit, change).equals("ALREADY_APPLIED")) {
        repeated.add(change);
      }
    }
    assertThat(repeated).isEmpty();
  }

  @Test
  void thoseAreAllOfTheProceduresThatChangeAnything() {
    String names = secured.root("SHOW PROCEDURES YIELD name");
    assertThat(
            Stream.of(names.substring(1, names.length() - 1).split("]\\["))
                .filter(name -> requireNonNull(Procedures.named(name)).administers())
                // Batches refuse a key, as LibraryCallsTest shows.
                .filter(name -> !name.equals("apoc.periodic.iterate")))
        .isNotEmpty()
        .allMatch(name -> CHANGES.stream().anyMatch(change -> change.contains(name)));
  }

  /** A projection is one proxy's copy, which a repeat through another has to make again. */
  @Test
  void readsAndProjectionsLeaveItFree() {
    for (String read :
        List.of(
            "SHOW USERS",
            "SHOW TRANSACTIONS",
            KEPT,
            "EXPLAIN " + DROP,
            PROJECT,
            "CALL gds.graph.drop('all')",
            "CREATE ()")) {
      assertThat(keyed("once", true, read)).as(read).isEqualTo("ok");
    }
  }

  @Test
  void aManagerWhoMayNotWriteCanGiveAKeyButAReaderCannot() {
    secured.user("clerk", "GRANT CREATE ROLE ON DBMS", "DENY ACCESS ON DATABASE *");
    secured.user("viewer", "GRANT MATCH {*} ON GRAPH *", "GRANT SHOW ROLE ON DBMS");
    String create = "CREATE ROLE more IF NOT EXISTS";

    assertThat(keyed("clerk", "once", true, create)).isEqualTo("ok");
    assertThat(keyed("clerk", "once", true, create)).isEqualTo("ALREADY_APPLIED");
    assertThat(keyed("clerk", "other", true, "CREATE ()")).isEqualTo("FORBIDDEN");
    assertThat(keyed("viewer", "once", true, "TERMINATE TRANSACTION 'any'")).isEqualTo("FORBIDDEN");
  }

  @Test
  void aCheckpointStillComesBeforeTheTransactionsReads() {
    OpenTransaction open = begin("once");
    open.run("MATCH (s:Shop) RETURN count(s)");
    assertThat(open.run(TAKE)).contains("before the transaction reads");
  }

  @Test
  void aRepeatThatBeganBeforeTheFirstCommittedDropsNoLaterCheckpoint() {
    secured.root(TAKE);
    OpenTransaction repeat = begin("once");
    repeat.run("RETURN 1");
    assertThat(keyed("once", true, DROP)).isEqualTo("ok");
    beginCheckpoint();

    assertThat(repeat.run(DROP) + repeat.commit()).startsWith("ALREADY_APPLIED");
    assertThat(secured.root(KEPT)).isEqualTo("[1]");
  }

  @Test
  void norIsItToldThatTheCheckpointIsMissing() {
    secured.root(TAKE);
    OpenTransaction repeat = begin("once");
    repeat.run("RETURN 1");
    assertThat(keyed("once", true, DROP)).isEqualTo("ok");

    assertThat(repeat.run(DROP)).startsWith("ALREADY_APPLIED");
    assertThat(keyed("other", true, DROP)).startsWith("ARGUMENT");
  }

  @Test
  void butAKeyThatIsFreeDropsIt() {
    OpenTransaction open = begin("once");
    open.run("RETURN 1");
    beginCheckpoint();

    assertThat(open.run(DROP) + open.commit()).isEqualTo("ok");
    assertThat(secured.root(KEPT)).isEqualTo("[0]");
  }

  @Test
  void aDropThatNeverCommitsLeavesTheCheckpointToItsRepeat() {
    secured.root(TAKE);
    OpenTransaction first = begin("once");
    assertThat(first.run(DROP) + first.run(KEPT)).isEqualTo("[0]");
    cluster.killProxy(1);
    assertThat(secured.root(KEPT)).isEqualTo("[1]");

    assertThat(keyed("once", true, DROP)).isEqualTo("ok");
    secured.root(TAKE);
    assertThat(keyed("once", true, DROP)).isEqualTo("ALREADY_APPLIED");
    assertThat(secured.root(KEPT)).isEqualTo("[1]");
  }

  @Test
  void aDropGoesWithTheRestOfARefusedCommit() {
    secured.root(TAKE);
    OpenTransaction open = begin("once");
    assertThat(open.run(DROP) + open.run("CREATE INDEX owners FOR (s:Shop) ON (s.owner)"))
        .isEmpty();
    secured.root("CREATE INDEX owners FOR (s:Shop) ON (s.name)");

    assertThat(open.commit()).isNotEqualTo("ok");
    assertThat(secured.root(KEPT)).isEqualTo("[1]");
  }

  @Test
  void aDroppedNameIsFreeOnlyAfterTheCommit() {
    secured.root(TAKE);
    assertThat(begin("once").run(DROP + " " + TAKE + " RETURN name")).contains("later transaction");
    assertThat(begin("once").run(DROP + " " + DROP)).contains("no checkpoint named");
    assertThat(secured.root(KEPT)).isEqualTo("[1]");
  }

  @Test
  void aKeyFollowsItsUserToAnotherTeamAndStaysWithTheFirst() {
    secured.user("ann", "GRANT ALL GRAPH PRIVILEGES ON GRAPH *");
    secured.user("bob", "GRANT ALL GRAPH PRIVILEGES ON GRAPH *");
    secured.root(
        "CALL keystone.setUser('ann', {team: 'sales'})",
        "CALL keystone.setUser('bob', {team: 'sales'})");
    assertThat(keyed("ann", "once", true, "CREATE (:Shop)")).isEqualTo("ok");

    secured.root("CALL keystone.setUser('ann', {team: 'root'})");

    assertThat(keyed("ann", "once", true, "CREATE (:Shop)")).isEqualTo("ALREADY_APPLIED");
    assertThat(keyed("bob", "once", true, "CREATE (:Shop)")).isEqualTo("ALREADY_APPLIED");
    assertThat(keyed("root", "once", true, "CREATE (:Shop)")).isEqualTo("ok");
  }

  /** It would be ready only a minute later, behind the open transaction. */
  private void beginCheckpoint() {
    var _ = secured.begin("root").start(one -> CalmCluster.step(one, TAKE, Map.of()));
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(secured.root(KEPT)).isEqualTo("[1]");
  }

  private OpenTransaction begin(String key) {
    return new OpenTransaction(cluster, 1, cluster.identityOf("root"), under(key));
  }

  private String keyed(String key, boolean autoCommit, String statement) {
    return keyed("root", key, autoCommit, statement);
  }

  private String keyed(String user, String key, boolean autoCommit, String statement) {
    return cluster.await(
        cluster.start(
            0,
            cluster.identityOf(user),
            under(key),
            transaction -> {
              try {
                if (autoCommit) {
                  CalmCluster.autoCommit(transaction, statement, Map.of());
                } else {
                  CalmCluster.step(transaction, statement, Map.of());
                  transaction.commit();
                }
                return "ok";
              } catch (KeystoneException e) {
                return e.code().name();
              }
            }));
  }

  private static TransactionOptions under(String key) {
    return new TransactionOptions(false, 0, Map.of("idempotencyKey", key));
  }
}
