package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.TransactionOptions;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A commit publishes exactly its last prepare, whatever else it waits for (W12). */
final class OwnedPrepareTest {
  private static final String RETAIN = "CALL keystone.setRetention('SENT', 'ts', duration('P1D'))";
  private static final String MERGE = "MERGE (:Person {id: 3})";
  private static final String LINK =
      "MATCH (a:Person {id: 1}), (b:Person {id: 2}) CREATE (a)-[:KNOWS]->(b)";
  private static final String STATE =
      "CALL keystone.retentions() YIELD property WITH count(property) AS types RETURN types, COUNT { (:Person) }, COUNT { ()-->() }";

  private final CalmCluster cluster = new CalmCluster(4);

  @BeforeEach
  void load() {
    cluster.run(0, "CREATE CONSTRAINT FOR (p:Person) REQUIRE p.id IS UNIQUE");
    cluster.run(0, "CREATE (:Person {id: 1}), (:Person {id: 2})");
  }

  @Test
  void anEarlyPrepareOfWritesThatHaveCancelledOutIsNotPublishedWithACutoff() {
    assertThat(begin(LINK).commit()).isEqualTo("ok");
    String unlink = "MATCH ()-[e:KNOWS]->() DELETE e";
    cluster.run(1, unlink);
    assertThat(begin(LINK, unlink, "CALL keystone.expireBefore('SENT', 'ts', 1)").commit())
        .isEqualTo("ok");
    assertThat(cluster.run(0, STATE)).isEqualTo("[1, 2, 0]");
  }

  @Test
  void anEarlyPrepareUsesUpAKeyOnlyIfSomeWriteStands() {
    cluster.run(0, "CREATE (:Brief {id: 0})");
    commitWithKey("MERGE (:Brief {id: 1})", "MATCH (b:Brief {id: 1}) DELETE b");
    commitWithKey("MERGE (:Brief {id: 2})", "MERGE (:Brief {id: 3})");

    assertThatThrownBy(() -> commitWithKey("CREATE (:Brief {id: 4})"))
        .hasMessageContaining("has already been applied");
    assertThat(cluster.run(0, "MATCH (b:Brief) RETURN sum(b.id)")).isEqualTo("[5]");
  }

  private void commitWithKey(String... statements) {
    TransactionOptions keyed = new TransactionOptions(false, 0, Map.of("idempotencyKey", "once"));
    cluster.await(
        cluster.start(
            1,
            keyed,
            transaction -> {
              for (String statement : statements) {
                CalmCluster.step(transaction, statement, Map.of());
              }
              transaction.commit();
              return true;
            }));
  }

  @Test
  void anEarlyPrepareDoesNotLapseWhileItsCommitJudgesARetention() {
    OpenTransaction open = begin(RETAIN, MERGE);
    cluster.simulation.runFor(Duration.ofMillis(480));
    cluster.delayMessages(Duration.ofMillis(20));
    cluster.messages.clear();
    assertThat(open.commit()).isEqualTo("ok");
    // A replay would hide the lapse.
    assertThat(cluster.messages).isNotEmpty().noneMatch(Prepare.class::isInstance);
    assertThat(cluster.run(0, STATE)).isEqualTo("[1, 3, 0]");
  }

  @Test
  void aTerminationMeanwhileIsReportedAndAppliesNothing() {
    OpenTransaction open = begin(RETAIN, MERGE);
    cluster.delayMessages(Duration.ofMillis(20));
    String outcome =
        cluster.await(
            open.start(transaction -> {
              cluster.simulation.schedule(
                  Duration.ofMillis(10).toNanos(),
                  () -> transaction.terminate(new KeystoneException(ErrorCode.TERMINATED, "stop")));
              transaction.commit();
              return "ok";
            }));
    assertThat(outcome).startsWith("TERMINATED");
    assertThat(cluster.run(0, STATE)).isEqualTo("[0, 2, 0]");
  }

  private OpenTransaction begin(String... statements) {
    return OpenTransaction.after(cluster, statements);
  }
}
