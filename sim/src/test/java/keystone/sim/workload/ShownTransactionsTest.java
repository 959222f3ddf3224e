package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What SHOW TRANSACTIONS tells of a statement on the same proxy, 0, and on another. */
final class ShownTransactionsTest {
  private static final String SHOW =
      "SHOW TRANSACTIONS YIELD currentQuery AS q, parameters AS p WHERE q STARTS WITH 'UNWIND' RETURN ";
  private static final String WAITING =
      "UNWIND [1] AS i MATCH (a:Account) SET a.n = a.n + 1, a.note = ";

  private final SecuredCluster db = new SecuredCluster();

  @BeforeEach
  void declare() {
    db.root("CREATE (:Account {n: 0, note: ''})");
    db.user("all", "GRANT MATCH {*} ON GRAPH *", "GRANT SHOW TRANSACTION (*) ON DATABASE *");
    db.user("few", "GRANT MATCH {n} ON GRAPH *", "GRANT SHOW TRANSACTION (*) ON DATABASE *");
    db.begin("root").run("MATCH (a:Account) CALL apoc.lock.nodes([a])");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aParameterThatTheStatementDoesNotUseIsNotShown(int proxy) {
    start(proxy, WAITING + "$note", Map.of("note", "due", "pw", "an earlier statement's"));

    assertThat(db.as("all", SHOW + "p")).isEqualTo("[{note=due}]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLimitedUserGetsNoLiteralOfAnothersQueryEvenIfThatIsCut(int proxy) {
    start(proxy, WAITING + "'" + "hidden ".repeat(400) + "', a.is = true /* hidden */", Map.of());

    assertThat(db.as("all", SHOW + "q")).contains("hidden");
    assertThat(db.as("few", SHOW + "q")).contains("a.note = ?, a.is = ?").doesNotContain("hidden");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theDeepestParameterKeepsNobodyFromTheList(int proxy) {
    Object deep = List.of();
    for (int level = 1; level < 100; level++) {
      deep = List.of(deep);
    }
    start(proxy, WAITING + "size($deep)", Map.of("deep", deep));

    assertThat(db.as("all", SHOW + "p")).isEqualTo("[{deep=(too large to show)}]");
  }

  /** It waits for the lock. */
  private void start(int proxy, String statement, Map<String, Object> parameters) {
    CalmCluster cluster = db.cluster;
    var _ =
        cluster.start(
            proxy,
            cluster.identityOf("root"),
            TransactionOptions.DEFAULT,
            one -> CalmCluster.autoCommit(one, statement, parameters));
    cluster.simulation.runFor(Duration.ofMillis(20));
  }
}
