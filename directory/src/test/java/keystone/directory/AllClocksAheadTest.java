package keystone.directory;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.util.List;
import java.util.stream.Stream;
import keystone.directory.client.ProxySession;
import keystone.model.catalog.Retention;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clocks that are all ahead look like an outage, so only time that a process has counted is
 * believed (E2).
 */
final class AllClocksAheadTest {
  private static final long KEPT_SECONDS = 100;
  private static final List<String> MEMBERS = List.of("d0", "d1", "d2");
  private static final List<String> NODES = List.of("n0", "n1", "n2");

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
    killMembers();
    cluster.runMillis(200_000);
    restartAhead(0);
    cluster.runMillis(200_000);
    assertThat(earlySeconds()).isBetween(-2L, 0L);
  }

  @Test
  void soItIsBesideFrequentElections() {
    killMembers();
    cluster.runMillis(120_000);
    restartAhead(0);
    for (int i = 0; i < 8; i++) {
      cluster.group.depose();
      cluster.runMillis(20_000);
    }
    assertThat(earlySeconds()).isBetween(-2L, 0L);
  }

  @Test
  void clocksThatStayAheadForAsLongAsTheyAreAheadExpireNothingEarly() {
    restartAhead(200);
    cluster.runMillis(200_000);
    assertThat(earlySeconds()).isBetween(-5L, 0L);
  }

  @Test
  void norDoTheyOnceEveryProcessHasRestartedUnderThem() {
    restartAhead(200);
    for (int i = 0; i < 3; i++) {
      restartNodes(200);
      restartAhead(200);
      cluster.runMillis(150_000);
      assertThat(earlySeconds()).isBetween(-15L, 0L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3 * 3_600})
  void anOutageThatTheNodesOutlivedIsMadeUpForAtOnceWhateverTheirClocksSay(long aheadSeconds) {
    cluster.runMillis(2_000);
    NODES.forEach(name -> cluster.process(name).setClockError(1_000 * aheadSeconds));
    killMembers();
    cluster.runMillis(200_000);
    restartMembers(0);
    cluster.runMillis(1_000);
    assertThat(earlySeconds()).isBetween(-3L, 0L);
  }

  @Test
  void aLateRetentionWithLongStepsLosesNothingWhenTheMembersRestart() {
    Retention ofADay = Retention.declared(86_400, Retention.Unit.SECONDS, trueSeconds() - 3_600);
    submit(new TimeCommand.SetRetention(1, 0, ofADay));
    cluster.runMillis(130_000);
    long lagSeconds = reportedLagSeconds();
    restartMembers(0);
    cluster.runMillis(100_000);
    assertThat(reportedLagSeconds()).isCloseTo(lagSeconds, within(2L));
  }

  @Test
  void anOutageThatWasMadeUpForVouchesForNoLaterLeap() {
    killMembers();
    cluster.runMillis(200_000);
    restartAhead(0);
    for (int i = 0; i < 6; i++) {
      cluster.runMillis(40_000);
      cluster.group.depose();
    }
    restartAhead(200);
    for (int i = 0; i < 6; i++) {
      cluster.runMillis(5_000);
      assertThat(earlySeconds()).isBetween(-8L, 0L);
      cluster.group.depose();
    }
  }

  @Test
  void aRetentionThatIsSetRightForgetsTheClocksThatItWasSetUnder() {
    restartAhead(3 * 3_600);
    declare(0, trueSeconds() + 3 * 3_600);
    cluster.runMillis(5_000);
    setClocks(0);
    cluster.runMillis(5_000);
    declare(0, trueSeconds());
    cluster.runMillis(5_000);
    setClocks(3 * 3_600);
    cluster.runMillis(5_000);
    assertThat(retention().clockSeconds()).isBetween(trueSeconds() - 5, trueSeconds());
  }

  /** The price of the above: on its disks and clocks, this is the same as a leap. */
  @Test
  void anOutageThatNoProcessOutlivedIsReportedUntilAnOperatorVouchesForIt() {
    killMembers();
    NODES.forEach(name -> cluster.process(name).kill());
    cluster.runMillis(200_000);
    restartNodes(0);
    restartAhead(0);
    cluster.runMillis(300_000);
    assertThat(earlySeconds()).isBetween(-205L, -195L);
    assertThat(cluster.status().stalledJobs())
        .singleElement(STRING)
        .contains("'PAID' expire late", "setRetention");

    declare(0, trueSeconds());
    cluster.runMillis(2_000);
    assertThat(earlySeconds()).isBetween(-2L, 0L);
    assertThat(cluster.status().stalledJobs()).isEmpty();
  }

  @Test
  void aRetentionThatHasStoppedIsReported() {
    restartAhead(2 * 86_400);
    cluster.runMillis(2_000);
    assertThat(cluster.status().stalledJobs())
        .singleElement(STRING)
        .contains("'PAID' have stopped expiring");
  }

  private void declare(int type, long nowSeconds) {
    Retention retention = Retention.declared(KEPT_SECONDS, Retention.Unit.SECONDS, nowSeconds);
    submit(new TimeCommand.SetRetention(type, 0, retention));
  }

  private void submit(SessionCommand command) {
    cluster.<CommandResult>ask(done -> proxy.submit(command, done)).orThrow();
  }

  private void restartAhead(long seconds) {
    NODES.forEach(name -> cluster.process(name).setClockError(1_000 * seconds));
    restartMembers(seconds);
  }

  private void restartMembers(long aheadSeconds) {
    List.of(0, 1, 2).forEach(position -> cluster.startMember(position, 1_000 * aheadSeconds));
    cluster.await(ClusterStatus::isServing);
  }

  private void killMembers() {
    MEMBERS.forEach(name -> cluster.process(name).kill());
  }

  private void restartNodes(long aheadSeconds) {
    for (String name : NODES) {
      cluster.startNode(name, "");
      cluster.process(name).setClockError(1_000 * aheadSeconds);
    }
  }

  private void setClocks(long aheadSeconds) {
    Stream.concat(MEMBERS.stream(), NODES.stream())
        .forEach(name -> cluster.process(name).setClockError(1_000 * aheadSeconds));
  }

  private long reportedLagSeconds() {
    String report = cluster.status().stalledJobs().getFirst();
    return Long.parseLong(report.replaceAll("\\D", ""));
  }

  private Retention retention() {
    return requireNonNull(cluster.image().catalog().timeProperties().getFirst().retention());
  }

  private long earlySeconds() {
    return cluster.image().catalog().expiries(0).getFirst().secondsBefore()
        - (trueSeconds() - KEPT_SECONDS);
  }

  private long trueSeconds() {
    return cluster.process("proxy").epochMillis() / 1_000;
  }
}
