package keystone.sim.workload;

import static java.util.function.UnaryOperator.identity;
import static keystone.wire.directory.KnownProxy.Standing.GONE;
import static keystone.wire.directory.KnownProxy.Standing.LEAVING;
import static keystone.wire.directory.KnownProxy.Standing.SERVING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import keystone.proxy.core.ProxyCore;
import keystone.proxy.core.ProxyLoop;
import keystone.proxy.transaction.Database;
import keystone.proxy.transaction.TransactionLimits;
import keystone.proxy.transaction.TransactionOptions;
import keystone.runtime.Fiber;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimNetwork.Uplink;
import keystone.simkit.SimProcess;
import keystone.wire.Address;
import keystone.wire.directory.KnownProxy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one of two proxies tells drivers of the other, and how long each step of a stop lasts. */
final class ProxyTablesTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final Duration TABLE_LIFE = Duration.ofSeconds(Database.ROUTE_TTL_SECONDS);

  private final CalmCluster cluster = new CalmCluster(2);
  private final Proxy asked = new Proxy("asked");
  private final Proxy other = new Proxy("other");

  @BeforeEach
  void leaveOnlyTheseTwo() {
    cluster.cluster.proxies().forEach(Machine::kill);
    runSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeavingProxyServesUntilTheLastTableThatNamesItHasExpired(boolean hasClients) {
    CompletableFuture<Boolean> handedOver = other.core.handOver(() -> hasClients);
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(asked.entryOf(other).standing()).isEqualTo(LEAVING);

    cluster.simulation.runFor(TABLE_LIFE.plusSeconds(1));
    other.begin();
    assertThat(handedOver).isNotDone();

    runSeconds(2);
    assertThat(handedOver).isCompletedWithValue(true);
    assertThatThrownBy(other::begin).hasMessageContaining("shutting down");
  }

  @Test
  void itIsThenMissingForLongerThanATableLives() {
    cluster.simulation.await(other.core.handOver(() -> true), LIMIT);
    assertThat(other.core.absence(true)).isEqualTo(TABLE_LIFE.plusSeconds(2));
    assertThat(other.core.absence(false)).isZero();

    other.process.execute(other.core::close);
    cluster.simulation.runFor(Duration.ofMillis(100));
    assertThat(asked.entryOf(other).standing()).isEqualTo(GONE);
  }

  @Test
  void theOnlyProxyDoesNotStayAway() {
    asked.process.kill();
    runSeconds(3);
    cluster.simulation.await(other.core.handOver(() -> true), LIMIT);
    assertThat(other.core.absence(true)).isZero();
  }

  /** The second time, it is back before the directory has missed it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 0})
  void aProxyThatReturnsIsNamedWithAnotherSession(int secondsAway) {
    KnownProxy before = asked.entryOf(other);
    other.process.kill();
    runSeconds(secondsAway);
    Proxy returned = new Proxy("other");
    cluster.simulation.runFor(Duration.ofMillis(500));
    assertThat(asked.entryOf(returned).standing()).isEqualTo(SERVING);

    runSeconds(2);
    KnownProxy after = asked.entryOf(returned);
    assertThat(after.standing()).isEqualTo(SERVING);
    assertThat(after.session()).isNotEqualTo(before.session());
  }

  @Test
  void aTableFromWhichItsOnlyPeerWasLeftOutMakesAProxyServeLonger() {
    asked.table(all -> all.stream().filter(each -> each.address().equals(asked.address)).toList());
    CompletableFuture<Boolean> handedOver = asked.core.handOver(() -> true);
    runSeconds(17);
    asked.begin();
    runSeconds(2);
    assertThat(handedOver).isCompletedWithValue(true);
  }

  @Test
  void amongSixOneThatLagsIsNamedAsIfItWereLeavingAndStillServes() {
    List.of("a", "b", "c", "d").forEach(Proxy::new);
    cluster.simulation.network().setUplink("other", new Uplink(Duration.ofMillis(30).toNanos(), 0));
    runSeconds(6);

    assertThat(asked.entryOf(other).standing()).isEqualTo(LEAVING);
    assertThat(asked.entryOf(asked).standing()).isEqualTo(SERVING);
    other.begin();
  }

  private void runSeconds(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private final class Proxy {
    final Address address;
    final SimProcess process;
    final ProxyCore core;
    private final ProxyLoop proxyLoop;

    Proxy(String name) {
      address = new Address(name, 1);
      process = cluster.simulation.newProcess(name);
      List<Address> members = cluster.cluster.directoryAddresses();
      core = new ProxyCore(process, process, members, address, TransactionLimits.DEFAULT);
      proxyLoop = core.newLoop(process, process);
    }

    List<KnownProxy> table(UnaryOperator<List<KnownProxy>> choice) {
      return cluster.simulation.await(
          Fiber.submit(process, () -> proxyLoop.proxies(choice)), LIMIT);
    }

    KnownProxy entryOf(Proxy proxy) {
      return table(identity()).stream()
          .filter(each -> each.address().equals(proxy.address))
          .findFirst()
          .orElseThrow();
    }

    void begin() {
      cluster.simulation.await(
          Fiber.submit(
              process,
              () -> {
                proxyLoop.begin(TransactionOptions.DEFAULT).close();
                return true;
              }),
          LIMIT);
    }
  }
}
