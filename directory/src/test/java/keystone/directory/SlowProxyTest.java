package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.simkit.SimNetwork.Uplink;
import org.junit.jupiter.api.Test;

/** Which proxies are left out of the routing table (P17). */
final class SlowProxyTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final List<ProxySession> proxies = new ArrayList<>();

  @Test
  void theWorstFewAreRelievedAndTriedAgainAfterAMinute() {
    start(12);
    delay(1, 20);
    delay(2, 40);
    delay(3, 30);
    cluster.runMillis(4_000);
    assertThat(relieved()).containsExactly(2, 3);

    List.of(1, 2, 3).forEach(proxy -> delay(proxy, 3));
    cluster.runMillis(50_000);
    assertThat(relieved()).as("without work they only look well").containsExactly(2, 3);
    cluster.runMillis(15_000);
    assertThat(relieved()).isEmpty();
  }

  @Test
  void oneReturnsAtOnceIfTheOthersBecomeAsSlow() {
    start(6);
    delay(1, 30);
    cluster.runMillis(4_000);
    assertThat(relieved()).containsExactly(1);

    List.of(0, 2, 3, 4, 5).forEach(proxy -> delay(proxy, 25));
    cluster.runMillis(6_000);
    assertThat(relieved()).isEmpty();
  }

  @Test
  void noneIsWhereTheOthersWouldGetMuchMoreWork() {
    start(5);
    delay(1, 30);
    cluster.runMillis(10_000);

    assertThat(relieved()).isEmpty();
  }

  @Test
  void aStallIsNoReason() {
    start(6);
    cluster.process("p1").pause();
    cluster.runMillis(700);
    cluster.process("p1").resume();
    delay(2, 300);
    cluster.runMillis(600);
    delay(2, 3);
    cluster.runMillis(5_000);

    assertThat(relieved()).isEmpty();
  }

  private void start(int count) {
    for (int proxy = 0; proxy < count; proxy++) {
      delay(proxy, 3);
      proxies.add(cluster.startProxy("p" + proxy, () -> Long.MAX_VALUE));
    }
    cluster.runMillis(5_000);
  }

  private void delay(int proxy, long millis) {
    cluster
        .simulation
        .network()
        .setUplink("p" + proxy, new Uplink(MILLISECONDS.toNanos(millis), 0));
  }

  private List<Integer> relieved() {
    List<Long> sessions = proxies.stream().map(proxy -> proxy.latest().session()).toList();
    return proxies.getFirst().latest().slowProxies().stream()
        .map(sessions::indexOf)
        .sorted()
        .toList();
  }
}
