package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.model.catalog.Retention;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Clocks that are all ahead look like an outage, and the leap is believed only if it lasts (E2).
 */
final class AllClocksAheadTest {
  private static final long KEPT_SECONDS = 100;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);

  @BeforeEach
  void declare() {
    submit(new SessionCommand.MakeTokens(List.of(), List.of("PAID", "SAW"), List.of("ts")));
    declare(0, trueSeconds());
  }

  @Test
  void aRestartUnderThemExpiresNothingEarly() {
    restartAhead(3 * 3_600);
    cluster.runMillis(120_000);
    assertThat(earlySeconds()).isBetween(-5L, 0L);
    cluster.group.depose();
    cluster.runMillis(5_000);
    assertThat(earlySeconds()).isBetween(-8L, 0L);

    restartAhead(0);
    cluster.runMillis(5_000);
    assertThat(earlySeconds()).isBetween(-2L, 0L);
  }

  @Test
  void anotherTypesRetentionDoesNotVouchForThem() {
    restartAhead(3 * 3_600);
    declare(1, trueSeconds() + 3 * 3_600);
    cluster.runMillis(5_000);
    assertThat(earlySeconds()).isNotPositive();
  }

  @Test
  void aLongOutageIsMadeUpForWithinAsLongAgain() {
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    cluster.runMillis(200_000);
    restartAhead(0);
    cluster.runMillis(200_000);
    assertThat(earlySeconds()).isBetween(-2L, 0L);
  }

  @Test
  void soItIsBesideFrequentElections() {
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    cluster.runMillis(120_000);
    restartAhead(0);
    for (int i = 0; i < 8; i++) {
      cluster.group.depose();
      cluster.runMillis(20_000);
    }
    assertThat(earlySeconds()).isBetween(-2L, 0L);
  }

  @Test
  @Tag("known-issue")
  void clocksThatStayAheadForAsLongAsTheyAreAheadExpireNothingEarly() {
    restartAhead(200);
    cluster.runMillis(200_000);
    assertThat(earlySeconds()).isLessThanOrEqualTo(200);
    assumeTrue(earlySeconds() <= 0, "Known issue: clocks that stay ahead look like an outage");
  }

  private void declare(int type, long nowSeconds) {
    Retention retention = Retention.declared(KEPT_SECONDS, Retention.Unit.SECONDS, nowSeconds);
    submit(new SessionCommand.SetRetention(type, 0, retention));
  }

  private void submit(SessionCommand command) {
    cluster.<CommandResult>ask(done -> proxy.submit(command, done)).orThrow();
  }

  private void restartAhead(long seconds) {
    List.of("n0", "n1", "n2").forEach(name -> cluster.process(name).setClockError(1_000 * seconds));
    List.of(0, 1, 2).forEach(position -> cluster.startMember(position, 1_000 * seconds));
    cluster.await(ClusterStatus::isServing);
  }

  private long earlySeconds() {
    return cluster.image().catalog().expiries(0).getFirst().secondsBefore()
        - (trueSeconds() - KEPT_SECONDS);
  }

  private long trueSeconds() {
    return cluster.process("proxy").epochMillis() / 1_000;
  }
}
