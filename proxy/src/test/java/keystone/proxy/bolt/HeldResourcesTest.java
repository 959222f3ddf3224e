package keystone.proxy.bolt;

import static keystone.proxy.bolt.RawClient.BEGIN;
import static keystone.proxy.bolt.RawClient.COMMIT;
import static keystone.proxy.bolt.RawClient.HELLO;
import static keystone.proxy.bolt.RawClient.LOGOFF;
import static keystone.proxy.bolt.RawClient.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a silent or slow client may go on holding. */
class HeldResourcesTest {
  private static final Duration A_MINUTE = Duration.ofMinutes(1);

  private final RawClient client = RawClient.signedIn();

  @ParameterizedTest
  @CsvSource({COMMIT + ", TransactionTimedOutClientConfiguration", ROLLBACK + ", ok"})
  void aTransactionThatTimesOutFreesItsMemoryAndKeepsItsError(int next, String answer) {
    client.add(BEGIN, Map.of("tx_timeout", 100L)).run("count", 20_000L).pull(1);
    client.run("count", Collections.nCopies(20_000, Map.of("a", 1L))).pull(-1).exchange();
    assertThat(client.budget.takenBytes()).isGreaterThan(1 << 20);
    client.simulation.runFor(Duration.ofMillis(200));
    assertThat(client.budget.takenBytes()).isZero();
    assertThat(client.add(next).briefly()).containsExactly(answer);
  }

  @Test
  void aStreamHoldsNothingForItsPulls() {
    client.run("count", 5_000L);
    for (int pull = 0; pull < 1_000; pull++) {
      client.pull(1).exchange();
    }
    assertThat(client.budget.takenBytes()).isZero();
  }

  @Test
  void onlyAConnectionThatIsSignedInMayIdle() {
    RawClient stranger = new RawClient();
    stranger.handshake("00000805" + "00".repeat(12));
    stranger.add(HELLO, Map.of()).exchange();
    stranger.simulation.runFor(A_MINUTE);
    assertThat(stranger.channel.isOpen()).isFalse();

    client.simulation.runFor(A_MINUTE);
    assertThat(client.add(LOGOFF).briefly()).containsExactly("ok");
    client.simulation.runFor(A_MINUTE);
    assertThat(client.channel.isOpen()).isFalse();
  }
}
