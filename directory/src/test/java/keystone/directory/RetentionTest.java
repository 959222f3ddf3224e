package keystone.directory;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.client.ProxySession;
import keystone.directory.state.DirectoryState;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.TimeCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory keeps a type's edges for 100 s, while its members' clocks go wrong (E2). */
final class RetentionTest {
  private static final long KEPT_SECONDS = 100;

  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final ProxySession proxy = cluster.startProxy("proxy", () -> Long.MAX_VALUE);

  @BeforeEach
  void declare() {
    makeNames();
    declareAt(trueSeconds());
  }

  @Test
  void theCutoffFollowsTheClockInEachUnit() {
    assertOnTime();
    assertThat(expiry().integersBefore()).isEqualTo(1_000 * expiry().secondsBefore());
    Catalog catalog = DirectoryState.restore(cluster.core(0).state().snapshot()).image().catalog();
    assertThat(catalog.timeProperties())
        .isEqualTo(cluster.core(0).state().image().catalog().timeProperties());
  }

  @Test
  void clocksThatAllJumpExpireNothingEarly() {
    List.of("d0", "d1", "d2", "n0", "n1", "n2")
        .forEach(name -> cluster.process(name).setClockError(HOURS.toMillis(1)));
    assertOnTime();
    cluster.group.depose();
    assertOnTime();
  }

  @Test
  void norDoesTheTimeThatCutoffsAreVettedByFollowThem() {
    List.of("d0", "d1", "d2", "n0", "n1", "n2")
        .forEach(name -> cluster.process(name).setClockError(HOURS.toMillis(1)));
    cluster.runMillis(5_000);
    assertThat(proxy.time().certainSeconds()).isBetween(trueSeconds() - 2, trueSeconds());
  }

  @Test
  void aStepThatTheMembersIgnoreIsStillBorneOutByTheNodes() {
    setNodesClocks(HOURS.toMillis(1));
    assertOnTime();
    long stepped = trueSeconds() + HOURS.toSeconds(1);
    assertThat(proxy.time().nearestTo(stepped)).isBetween(stepped - 2, stepped);
    assertThat(proxy.time().nearestTo(trueSeconds())).isBetween(trueSeconds() - 2, trueSeconds());
  }

  @Test
  void aMemberThatStartsWithAWrongClockIsOutvotedEvenAsLeader() {
    for (int position = 0; position < 3; position++) {
      restart(position, HOURS.toMillis(position == 1 ? -1 : 1));
      while (cluster.group.leader() != position) {
        cluster.group.depose();
        cluster.runMillis(500);
      }
      assertOnTime();
      restart(position, 0);
    }
  }

  @Test
  void aGapOfOverADayWaitsForAnOperator() {
    assertOnTime();
    long gapSeconds = DAYS.toSeconds(2);
    setNodesClocks(1_000 * gapSeconds);
    restartAll(1_000 * gapSeconds);
    cluster.runMillis(5_000);
    assertThat(expiry().secondsBefore()).isLessThan(trueSeconds() - KEPT_SECONDS);

    declareAt(trueSeconds() + gapSeconds);
    cluster.runMillis(1_000);
    assertThat(expiry().secondsBefore()).isGreaterThan(trueSeconds() + gapSeconds / 2);
  }

  @Test
  void membersThatAllRestartAheadAreNotBelievedWithoutMostNodes() {
    cluster.process("n0").setClockError(HOURS.toMillis(3));
    restartAll(HOURS.toMillis(3));
    assertOnTime();
    assertThat(proxy.time().agreedSeconds()).isLessThanOrEqualTo(trueSeconds());
  }

  @Test
  void theCutoffCatchesUpAfterAnOutage() {
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    cluster.runMillis(60_000);
    restartAll(0);
    assertOnTime();
  }

  @Test
  void nodesThatFallBehindDoNotStopIt() {
    assertOnTime();
    setNodesClocks(-HOURS.toMillis(1));
    assertOnTime();
  }

  @Test
  void aRetentionThatWasStampedInTheFutureBecomesDue() {
    declareAt(trueSeconds() + DAYS.toSeconds(365));
    assertOnTime();
  }

  @Test
  void clocksThatWereFarBehindForAMomentHaltNothing() {
    assertOnTime();
    restartAll(-DAYS.toMillis(2));
    cluster.runMillis(5_000);
    restartAll(0);
    assertOnTime();
  }

  @Test
  void statusSaysWhatOneKeepsUntilItIsSetAgain() {
    Retention.Unit unit = Retention.Unit.MILLISECONDS;
    Retention stopped = Retention.stopped(KEPT_SECONDS, unit, Retention.Rules.DEFAULT);
    submit(new TimeCommand.SetRetention(0, 0, stopped)).orThrow();
    cluster.runMillis(5_000);
    assertThat(cluster.status().stalledJobs()).singleElement(STRING).contains("is stopped");

    Retention current = Retention.declared(KEPT_SECONDS, unit, trueSeconds());
    Retention earlier = current.with(Retention.Rules.ofEarlierReleases(false));
    submit(new TimeCommand.SetRetention(0, 0, earlier)).orThrow();
    cluster.runMillis(5_000);
    assertThat(cluster.status().stalledJobs())
        .singleElement(STRING)
        .contains("whole floats, floats with a fraction, localdatetimes, dates", "milliseconds");

    submit(new TimeCommand.SetRetention(0, 0, current)).orThrow();
    cluster.runMillis(5_000);
    assertThat(cluster.status().stalledJobs()).isEmpty();
  }

  /** Clocks that are put right read just like those that leap, where catching up loses edges. */
  @Test
  void oneThatWasDeclaredUnderSlowClocksKeepsItsEdgesAndSaysSoUntilItIsSetAgain() {
    long errorSeconds = DAYS.toSeconds(2);
    setNodesClocks(-1_000 * errorSeconds);
    restartAll(-1_000 * errorSeconds);
    makeNames();
    declareAt(trueSeconds() - errorSeconds);
    cluster.runMillis(5_000);
    Expiry before = expiry();

    setNodesClocks(0);
    restartAll(0);
    cluster.runMillis(5_000);
    assertThat(expiry()).isEqualTo(before);
    assertThat(cluster.status().stalledJobs())
        .singleElement(STRING)
        .contains("have stopped expiring", "keystone.setRetention");

    declareAt(trueSeconds());
    assertOnTime();
    assertThat(cluster.status().stalledJobs()).isEmpty();
  }

  @Test
  void whatHasExpiredStaysSo() {
    assertOnTime();
    submit(new TimeCommand.SetRetention(0, 0, null));
    Expiry last = expiry();
    submit(new TimeCommand.Expire(new Expiry(0, 0, 5, 5)));
    submit(new TimeCommand.SetTimeProperty(0, 0, 7)).orThrow();
    for (SessionCommand other :
        List.of(
            new TimeCommand.SetTimeProperty(0, 1),
            new TimeCommand.SetTimeProperty(0, Catalog.UNKNOWN),
            new TimeCommand.Expire(new Expiry(0, 1, 5, 5)))) {
      assertThat(submit(other).error()).isEqualTo(ErrorCode.ARGUMENT);
    }
    cluster.runMillis(5_000);
    assertThat(expiry()).isEqualTo(last);
  }

  @Test
  void aFewRememberedCutoffsServeVersionsOfAnyAge() {
    Cutoffs cutoffs = Cutoffs.NONE;
    List<Integer> sizes = new ArrayList<>();
    for (long version = 1; version <= 1_000; version++) {
      cutoffs = cutoffs.raisedTo(new Expiry(0, 0, version, version), version);
      sizes.add(cutoffs.steps().size());
      for (long age = 0; age < version / 4; age++) {
        assertThat(requireNonNull(cutoffs.asOf(version - age)).integersBefore())
            .isBetween(version - 3 * age, version - age);
      }
    }
    assertThat(sizes).allMatch(size -> size <= 20);
  }

  private void makeNames() {
    submit(new SessionCommand.MakeTokens(List.of(), List.of("PAID"), List.of("ts", "other")));
  }

  private void setNodesClocks(long errorMillis) {
    List.of("n0", "n1", "n2").forEach(name -> cluster.process(name).setClockError(errorMillis));
  }

  private void restartAll(long clockErrorMillis) {
    for (int position = 0; position < 3; position++) {
      cluster.startMember(position, clockErrorMillis);
    }
    cluster.await(ClusterStatus::isServing);
  }

  private void restart(int position, long clockErrorMillis) {
    cluster.startMember(position, clockErrorMillis);
    cluster.runMillis(1_000);
    cluster.await(status -> status.absentMembers() == 0);
  }

  private void assertOnTime() {
    cluster.runMillis(5_000);
    assertThat(trueSeconds() - expiry().secondsBefore()).isBetween(KEPT_SECONDS, KEPT_SECONDS + 2);
  }

  private void declareAt(long nowSeconds) {
    Retention retention = Retention.declared(KEPT_SECONDS, Retention.Unit.MILLISECONDS, nowSeconds);
    submit(new TimeCommand.SetRetention(0, 0, retention)).orThrow();
  }

  private CommandResult submit(SessionCommand command) {
    return cluster.ask(done -> proxy.submit(command, done));
  }

  private Expiry expiry() {
    return cluster.image().catalog().expiries().getFirst();
  }

  private long trueSeconds() {
    return cluster.process("proxy").epochMillis() / 1_000;
  }
}
