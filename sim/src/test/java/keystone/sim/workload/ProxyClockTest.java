package keystone.sim.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import keystone.model.catalog.Retention;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.transaction.TransactionOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proxy 0 has a wrong clock, which must decide nothing that cannot be undone. */
final class ProxyClockTest {
  private static final String COUNT = "MATCH ()-[e:T]->() RETURN count(e)";
  private static final String RETAIN = "CALL keystone.setRetention('T', 'ts', duration('PT10M'))";

  private final CalmCluster cluster = new CalmCluster(4);

  @Test
  void aProxyThatIsAheadForgetsNoKey() {
    pay(1);
    cluster.setClockError(0, Duration.ofDays(2));
    sweepKeys();
    assertThatThrownBy(() -> pay(1)).hasMessageContaining("already been applied");
  }

  @Test
  void aProxyThatIsBehindWritesKeysThatLast() {
    cluster.setClockError(0, Duration.ofDays(-2));
    pay(0);
    cluster.setClockError(0, Duration.ZERO);
    sweepKeys();
    assertThatThrownBy(() -> pay(1)).hasMessageContaining("already been applied");
  }

  @Test
  void aProxyThatIsAheadRefusesACutoffInTheFuture() {
    addEdge(0);
    cluster.setClockError(0, Duration.ofHours(3));
    assertThatThrownBy(() ->
            cluster.run(0, "CALL keystone.expireBefore('T', 'ts', datetime() - duration('PT1H'))"))
        .hasMessageContaining("future");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @Test
  void aCutoffOfThisVeryMomentIsTaken() {
    addEdge(5);
    for (int i = 0; i < 20; i++) {
      cluster.run(1, "CALL keystone.expireBefore('T', 'ts', datetime())");
      cluster.simulation.runFor(Duration.ofMillis(53));
    }
    assertThat(cluster.run(1, COUNT)).isEqualTo("[0]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9_000})
  void aRetentionGoesByTheClustersTime(int errorHours) {
    cluster.setClockError(0, Duration.ofHours(errorHours));
    addEdge(1_200);
    assertThatThrownBy(() -> cluster.run(0, RETAIN)).hasMessageContaining("every edge");
    addEdge(0);
    cluster.run(0, RETAIN);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(ints = {-48, -1})
  void aProxyThatIsBehindLeavesARetentionToTheOthers(int errorHours) {
    cluster.setClockError(0, Duration.ofHours(errorHours));
    addEdge(1_200);
    addEdge(0);
    assertThatThrownBy(() -> cluster.run(0, RETAIN)).hasMessageContaining("this proxy's");
    assertThat(cluster.run(1, COUNT)).isEqualTo("[2]");
    cluster.run(1, RETAIN);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(ints = {-50, 32_400_000})
  void aRetentionGoesOnOnceItsProxyHasGone(int errorSeconds) {
    cluster.setClockError(0, Duration.ofSeconds(errorSeconds));
    cluster.run(0, RETAIN);
    cluster.killProxy(0);
    addEdge(595);
    addEdge(0);
    assertThat(cluster.run(1, COUNT)).isEqualTo("[2]");
    cluster.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.run(1, COUNT)).isEqualTo("[1]");
  }

  @Test
  void aProxyThatIsAheadDoesNotMakeAJumpToItsTimeCredible() {
    Duration error = Duration.ofDays(400);
    addEdge(0);
    cluster.setClockError(0, error);
    cluster.run(0, RETAIN);
    Retention retention = requireNonNull(cluster.catalog().timeProperties().getFirst().retention());
    assertThat(retention.isDue(retention.clockSeconds() + error.toSeconds())).isFalse();
  }

  private void addEdge(int ageSeconds) {
    cluster.run(1, "CREATE ()-[:T {ts: datetime() - duration({seconds: " + ageSeconds + "})}]->()");
  }

  private void pay(int proxy) {
    TransactionOptions keyed =
        new TransactionOptions(
            false, TransactionOptions.DEFAULT_TIMEOUT, Map.of(IdempotencyKey.METADATA_NAME, "one"));
    cluster.await(
        cluster.start(
            proxy,
            keyed,
            transaction -> CalmCluster.autoCommit(transaction, "CREATE ()", Map.of())));
  }

  private void sweepKeys() {
    cluster.administer(administration -> {
      IdempotencyKey.expireAll(administration);
      return true;
    });
  }
}
