package keystone.proxy.bolt;

import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.COMMIT;
import static keystone.proxy.bolt.RawClient.PULL;
import static keystone.proxy.bolt.RawClient.RESET;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Auto-commit statements as JDBC's driver sends them. */
class ImplicitTransactionTest {
  private static final Map<String, ?> IMPLICIT = Map.of("tx_type", "IMPLICIT");

  private final RawClient client = RawClient.signedIn();

  @Test
  void aWriteCommitsBeforeItsFirstRow() {
    Map<String, String> metadata = Map.of("idempotencyKey", "k");
    client.add(BEGIN, Map.of("tx_type", "IMPLICIT", "tx_metadata", metadata));
    List<RawClient.Reply> replies = client.run("write", 2L).pull(1).exchange();
    assertThat(replies).map(RawClient.Reply::brief).containsExactly("ok", "ok", "[0]", "more");
    assertThat(String.valueOf(replies.get(1).content())).contains("qid=0");
    assertThat(client.database.commits).isOne();
    assertThat(client.database.latestOptions.metadata()).isEqualTo(metadata);

    assertThat(client.add(COMMIT).exchange().getFirst().content())
        .isEqualTo(Map.of("bookmark", "keystone:7"));
    assertThat(client.database.commits).isOne();
    assertThat(client.database.open).isZero();
  }

  @Test
  void eachStatementCommitsByItselfThoughAnEarlierOneIsUnread() {
    client.add(BEGIN, IMPLICIT).run("write", 2L).pull(1).run("write", 1L).pull(-1);
    assertThat(client.add(PULL, Map.of("n", -1L, "qid", 0L)).briefly())
        .containsExactly("ok", "ok", "[0]", "more", "ok", "[0]", "ok", "[1]", "ok");
    assertThat(client.database.commits).isEqualTo(2);
    assertThat(client.database.open).isZero();
  }

  @Test
  void aFailureSpeaksOfItsOwnStatement() {
    client.add(BEGIN, IMPLICIT).run("write", 2L).pull(1).exchange();
    assertThat(client.run("nonsense", 1L).briefly()).containsExactly("SyntaxError");

    client.add(RESET).exchange();
    client.add(BEGIN, IMPLICIT).run("write", 2L).pull(1).run("count", 0L).pull(-1).exchange();
    client.database.dropsUser = true;
    assertThat(client.add(PULL, Map.of("n", -1L, "qid", 0L)).briefly())
        .containsExactly("TransactionCommitFailed");
    assertThat(client.database.open).isZero();
  }

  @Test
  void aLateFailureOfOneStatementIsNotTakenForTheNextOnes() {
    client.add(BEGIN, Map.of("tx_type", "IMPLICIT", "tx_timeout", 100L));
    client.run("write", 2L).pull(1).exchange();
    client.simulation.runFor(Duration.ofMillis(200));
    assertThat(client.run("write", 1L).briefly()).containsExactly("ExecutionFailed");
    assertThat(client.database.commits).isOne();
  }
}
