package keystone.wire.health;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

/** It is here, and not beside its subject, because it needs the simulated clock. */
class HealthMonitorTest {
  private final Simulation simulation = new Simulation(1);
  private final SimProcess asker = simulation.newProcess("asker");
  private int overdueReviews;
  private final HealthMonitor monitor =
      new HealthMonitor(asker, MILLISECONDS.toNanos(6), () -> overdueReviews++);
  private final List<Answerer> peers = new ArrayList<>();

  /** A peer that is asked every millisecond. */
  private final class Answerer {
    final SimProcess process = simulation.newProcess("peer");
    final PeerHealth health;
    long delayMillis = 2;
    private long number;

    Answerer(String zone) {
      health = monitor.add(zone);
      ask();
    }

    private void ask() {
      long asked = ++number;
      health.sent(asked, asker.nowNanos());
      process.schedule(
          MILLISECONDS.toNanos(delayMillis),
          () -> asker.execute(() -> health.answered(asked, asker.nowNanos())));
      asker.schedule(MILLISECONDS.toNanos(1), this::ask);
    }
  }

  @Test
  void aPeerThatStreamsItsAnswersLateIsLateAndThenSlow() {
    Answerer peer = start(3).getFirst();

    peer.delayMillis = 60;
    simulation.runFor(ofMillis(15));
    assertThat(peer.health.isLate()).isTrue();
    assertThat(peer.health.isSlow()).isFalse();
    simulation.runFor(ofMillis(45));
    assertThat(peer.health.isSlow()).isTrue();

    assertThat(simulation.tryRunUntil(() -> !peer.health.isLate(), ofSeconds(5))).isFalse();
    assertThat(unhealthy()).containsExactly(peer);
  }

  @Test
  void oneShortPauseMakesAPeerLateButNotSlow() {
    Answerer peer = start(3).getFirst();

    peer.process.pause();
    simulation.runFor(ofMillis(30));
    assertThat(peer.health.isLate()).isTrue();
    peer.process.resume();
    simulation.runFor(ofMillis(5));

    assertThat(unhealthy()).isEmpty();
  }

  @Test
  void aPeerThatKeepsStandingStillStaysSlowBetweenItsPauses() {
    Answerer peer = start(3).getFirst();

    for (int round = 0; round < 100; round++) {
      peer.process.pause();
      simulation.runFor(ofMillis(60));
      peer.process.resume();
      simulation.runFor(ofMillis(20));
      assertThat(peer.health.isSlow()).isTrue();
    }
  }

  @Test
  void eachRelapseKeepsAPeerOutForLongerUntilItHasBeenWellForAWhile() {
    Answerer peer = start(3).getFirst();

    assertThat(millisOutAfterAPause(peer)).isBetween(490L, 510L);
    assertThat(millisOutAfterAPause(peer)).isBetween(990L, 1010L);
    assertThat(millisOutAfterAPause(peer)).isBetween(1990L, 2010L);
    simulation.runFor(ofSeconds(10));
    assertThat(millisOutAfterAPause(peer)).isBetween(490L, 510L);
  }

  @Test
  void aClusterThatIsSlowEverywhereHasNoLatePeer() {
    start(12).forEach(peer -> peer.delayMillis = 200);

    simulation.runFor(ofSeconds(2));

    assertThat(overdueReviews).isZero();
    assertThat(unhealthy()).isEmpty();
  }

  @Test
  void aProcessThatStoodStillAccusesNobody() {
    start(3);
    // Only this one owes an answer, so the others' delays cannot excuse it.
    PeerHealth asked = monitor.add("");
    asked.sent(1, asker.nowNanos());

    asker.pause();
    simulation.runFor(ofMillis(500));
    asker.resume();
    simulation.runFor(ofMillis(1));
    asked.answered(1, asker.nowNanos());
    simulation.runFor(ofMillis(50));

    assertThat(overdueReviews).isZero();
    assertThat(asked.isHealthy()).isTrue();
  }

  @Test
  void onlyAFewPeersAreSlowAtOnceUnlessTheyShareAZone() {
    start(12);
    List<Answerer> zone = List.of(peers.get(0), peers.get(3), peers.get(6), peers.get(9));
    zone.forEach(peer -> peer.process.pause());
    simulation.runFor(ofMillis(100));
    peers.get(1).process.pause();
    simulation.runFor(ofSeconds(1));

    assertThat(zone).allMatch(peer -> peer.health.isSlow());
    assertThat(peers.get(1).health.isLate()).isTrue();
    assertThat(peers.get(1).health.isSlow()).isFalse();
  }

  @Test
  void aWholeZoneIsSlowBesideAFewOfOtherZones() {
    start(48);
    peers.get(1).process.pause();
    peers.get(2).process.pause();
    simulation.runFor(ofMillis(100));
    List<Answerer> zone = peers.stream().filter(peer -> peers.indexOf(peer) % 3 == 0).toList();
    zone.forEach(peer -> peer.process.pause());
    simulation.runFor(ofMillis(100));

    assertThat(zone).allMatch(peer -> peer.health.isSlow());
  }

  @Test
  void peersThatHaveYetToAnswerDoNotMakeTheOthersLookLate() {
    start(2).forEach(peer -> peer.delayMillis = 60);
    simulation.runFor(ofSeconds(5));
    overdueReviews = 0;

    monitor.add("").sent(1, asker.nowNanos());
    monitor.add("").sent(1, asker.nowNanos());
    simulation.runFor(ofMillis(50));

    assertThat(overdueReviews).isZero();
  }

  @Test
  void aBrokenPeerIsLateUntilItAnswersAndIsLeftOutOfTheMedian() {
    start(3);
    PeerHealth peer = monitor.add("");
    peer.sent(1, asker.nowNanos());
    peer.broke();
    simulation.runFor(ofSeconds(1));
    assertThat(peer.isLate()).isTrue();
    assertThat(monitor.usualDelayNanos()).isEqualTo(MILLISECONDS.toNanos(2));

    peer.sent(2, asker.nowNanos());
    peer.answered(2, asker.nowNanos());

    assertThat(peer.isHealthy()).isTrue();
  }

  @Test
  void theMedianThatFollowsChangesIsThatOfAllPeers() {
    Random random = new Random(7);
    UsualDelay usual = new UsualDelay();
    List<PeerHealth> all = new ArrayList<>();
    List<PeerHealth> removed = new ArrayList<>();
    for (long number = 1; number < 20_000; number++) {
      long nowNanos = asker.nowNanos();
      if (all.size() < 1 + number / 500) {
        all.add(new PeerHealth(monitor, usual, "", nowNanos));
      }
      PeerHealth peer = all.get(random.nextInt(all.size()));
      switch (random.nextInt(20)) {
        case 0 -> peer.broke();
        case 1 -> peer.forgive();
        case 2 -> {
          peer.counted.remove();
          all.remove(peer);
          removed.add(peer);
        }
        case 3 -> removed.stream().limit(3).forEach(gone -> gone.answered(1, nowNanos));
        case 4, 5, 6, 7, 8, 9 -> peer.answered(number - random.nextInt(50), nowNanos);
        case 10, 11 -> simulation.runFor(ofMillis(1));
        case 12, 13 ->
            assertThat(usual.nanos())
                .isEqualTo(Math.max(median(all, _ -> true), median(all, PeerHealth::isMeasured)));
        default -> peer.sent(number, nowNanos);
      }
    }
  }

  private static long median(List<PeerHealth> all, Predicate<PeerHealth> counts) {
    long[] delays =
        all.stream()
            .filter(peer -> !peer.isBroken() && counts.test(peer))
            .mapToLong(PeerHealth::usualDelayNanos)
            .filter(delay -> delay >= 0)
            .sorted()
            .toArray();
    return delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
  }

  private long millisOutAfterAPause(Answerer peer) {
    peer.process.pause();
    simulation.runFor(ofMillis(100));
    peer.process.resume();
    long resumedNanos = simulation.nowNanos();
    simulation.runUntil(peer.health::isHealthy, ofSeconds(30));
    return (simulation.nowNanos() - resumedNanos) / 1_000_000;
  }

  private List<Answerer> start(int count) {
    for (int i = 0; i < count; i++) {
      peers.add(new Answerer("zone-" + i % 3));
    }
    simulation.runFor(ofMillis(100));
    return peers;
  }

  private List<Answerer> unhealthy() {
    return peers.stream().filter(peer -> !peer.health.isHealthy()).toList();
  }
}
