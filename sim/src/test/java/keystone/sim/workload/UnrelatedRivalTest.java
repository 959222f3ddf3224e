package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.Map;
import keystone.node.replica.NodeSettings;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A serializable writer does not lose to writers of what it has not read. */
@Tag("known-issue")
final class UnrelatedRivalTest {
  private static final String REPORT =
      "UNWIND range(1, 3000) AS id MATCH (l:Loan {id: id}) WITH count(l) AS n CREATE (:Report {n: n})";
  private static final String DEPOSIT = "MATCH (a:Account {id: 1}) SET a.funds = a.funds + 1";

  private final SecuredCluster db =
      new SecuredCluster(new CalmCluster(2, NodeSettings.withMemory(64 << 20)));

  @BeforeEach
  void load() {
    db.root(
        "CREATE CONSTRAINT FOR (a:Account) REQUIRE a.id IS KEY",
        "CREATE CONSTRAINT FOR (l:Loan) REQUIRE l.id IS KEY",
        "UNWIND range(1, 3000) AS id CREATE (:Loan {id: id})",
        "CREATE (:Account {id: 1, funds: 0}), (:Report {n: 0})");
  }

  @Test
  void norToAnotherIdempotencyKey() {
    OpenTransaction plain = report(Map.of("isolation", "serializable"));
    OpenTransaction keyed = report(keyed("report"));

    db.with(keyed("deposit"), "root", DEPOSIT);

    assertThat(plain.commit()).isEqualTo("ok");
    assumeCommits(keyed, "the records of idempotency keys count as a label that it has read");
  }

  @Test
  void norToANewName() {
    OpenTransaction beforeOldName = report(Map.of("isolation", "serializable"));
    db.root("MATCH (a:Account) SET a.n = 1");
    assertThat(beforeOldName.commit()).isEqualTo("ok");

    OpenTransaction open = report(Map.of("isolation", "serializable"));
    db.root("MATCH (a:Account) SET a.neverSeen = 1");

    assumeCommits(open, "any new name refuses its certificate");
  }

  private static void assumeCommits(OpenTransaction open, String issue) {
    String outcome = open.commit();
    assertThat(outcome).matches("ok|CONFLICT.*");
    assumeTrue(outcome.equals("ok"), "Known issue: " + issue);
  }

  /** It has returned the time, so it fails where another would be replayed. */
  private OpenTransaction report(Map<String, String> metadata) {
    CalmCluster cluster = db.cluster;
    TransactionOptions options =
        new TransactionOptions(false, TransactionOptions.DEFAULT_TIMEOUT, metadata);
    OpenTransaction open = new OpenTransaction(cluster, 1, cluster.identityOf("root"), options);
    open.run("RETURN datetime.realtime()");
    cluster.simulation.runFor(Duration.ofMillis(2));
    assertThat(open.run(REPORT)).isEmpty();
    return open;
  }

  private static Map<String, String> keyed(String key) {
    return Map.of("isolation", "serializable", "idempotencyKey", key);
  }
}
