package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import keystone.wire.health.Judge.Conduct;
import keystone.wire.health.Judge.Evidence;
import keystone.wire.health.Judge.Tally;
import keystone.wire.health.Judge.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JudgeTest {
  /** The counts are for 48 nodes in three zones, and each row must hold for ten times as many. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # lapse, patience, facts, benched in its zone, in all, late in its zone, in all
            0,   0,   seconded,      0, 0,  0,  0,  BENCH
            0,   0,   none,          0, 0,  0,  0,  DOUBT
            300, 0,   none,          0, 0,  0,  0,  BENCH
            90,  100, seconded,      0, 0,  0,  0,  WAIT
            100, 100, seconded,      0, 0,  0,  0,  BENCH
            90,  100, benched,       1, 1,  0,  0,  WAIT
            0,   100, habit seconded, 0, 0, 0,  0,  BENCH
            0,   100, seconded,      0, 0,  12, 12, BENCH
            0,   100, seconded,      0, 0,  12, 36, WAIT
            0,   0,   none,          2, 2,  0,  0,  BENCH
            0,   0,   seconded cold, 0, 0,  0,  0,  DOUBT
            300, 0,   seconded cold, 0, 0,  0,  0,  BENCH
            0,   0,   seconded,      0, 6,  0,  0,  DOUBT
            300, 0,   seconded,      0, 6,  0,  0,  BENCH
            300, 0,   seconded,      0, 24, 0,  0,  DOUBT
            300, 0,   unused,        0, 24, 0,  0,  BENCH
          """)
  void verdictsDoNotDependOnTheSizeOfTheCluster(
      long lapseMillis,
      long patienceMillis,
      String facts,
      int benchedInZone,
      int benched,
      int lateInZone,
      int late,
      Verdict expected) {
    long habitNanos = facts.contains("habit") ? Thresholds.RECENT_NANOS / 2 : 0;
    for (int times : new int[] {1, 10}) {
      Evidence evidence =
          new Evidence(
              new Conduct(nanos(lapseMillis), nanos(patienceMillis), 0, 0, habitNanos, 0),
              facts.contains("benched"),
              facts.contains("seconded"),
              !facts.contains("unused"),
              facts.contains("cold"),
              new Tally(16 * times, benchedInZone * times, lateInZone * times),
              new Tally(48 * times, benched * times, late * times));

      assertThat(Judge.decide(evidence)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0, 20, 25",
    "1, 60, 25",
    "5, 40, 75",
    "5, 200, 25",
    "50, 200, 275",
    "50, 800, 1025",
    "500, 1900, 25"
  })
  void lapsesAreWaitedOutIfTheyAreCommonAndCostLessThanABenching(
      int count, long millis, long expectedMillis) {
    long[] lapses = LongStream.generate(() -> nanos(millis)).limit(count).toArray();

    assertThat(NANOSECONDS.toMillis(Judge.patienceNanos(Thresholds.BENCHING, 24, lapses)))
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"false, 150", "true, 25"})
  void onlyLapsesThatEndByThemselvesEarnPatience(boolean cutShort, long expectedMillis) {
    Lapses lapses = new Lapses(Thresholds.BENCHING);
    for (int peer = 0; peer < 24; peer++) {
      Lapses.History history = lapses.add();
      history.note(0, true);
      history.note(nanos(100), true);
      if (cutShort) {
        history.cutShort();
      }
    }
    lapses.review(nanos(1000));

    assertThat(lapses.add().conduct(nanos(1000)).patienceNanos()).isEqualTo(nanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, false"})
  void shortLapsesAreAHabitOnlyWhileTheyKeepComingAndStandOut(int stalling, boolean habit) {
    Lapses lapses = new Lapses(Thresholds.BENCHING);
    Lapses.History[] peers = {lapses.add(), lapses.add(), lapses.add(), lapses.add()};
    for (int millis = 0; millis < 15_000; millis += 500) {
      for (int peer = 0; peer < stalling; peer++) {
        peers[peer].note(nanos(millis), true);
        peers[peer].note(nanos(millis + 100), true);
      }
    }
    lapses.review(nanos(15_000));

    assertThat(peers[0].conduct(nanos(15_000)).isHabitual()).isEqualTo(habit);
    assertThat(peers[0].conduct(nanos(17_000)).isHabitual()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "48, 12, 15, 289",
    "48, 12, 30, 189",
    "48, 12, 120, 150",
    "48, 6, 15, 150",
    "12, 12, 15, 125"
  })
  void aNewJudgeOfManyNoisyPeersExpectsLongerLapsesThanItHasSeen(
      int peers, int lapsing, long watchedSeconds, long expectedMillis) {
    Lapses lapses = new Lapses(Thresholds.BENCHING);
    long nowMillis = 1_000 * watchedSeconds;
    lapses.takeOver(0, 0);
    for (int peer = 0; peer < peers; peer++) {
      Lapses.History history = lapses.add();
      if (peer < lapsing) {
        history.note(nanos(nowMillis - 1_000), true);
        history.note(nanos(nowMillis - 900), true);
      }
    }
    lapses.review(nanos(nowMillis));

    assertThat(NANOSECONDS.toMillis(lapses.patienceNanos())).isEqualTo(expectedMillis);
  }

  @Test
  void patienceEndsWithTheMemoryOfItsCause() {
    Lapses lapses = new Lapses(Thresholds.ELECTION);
    lapses.add();
    lapses.add();
    Lapses.History peer = lapses.add();
    peer.note(0, true);
    lapses.review(nanos(1_000));
    assertThat(peer.conduct(nanos(1_000)).patienceNanos()).isPositive();

    long laterNanos = Thresholds.ELECTION.memoryNanos() + 1;
    lapses.review(laterNanos);
    assertThat(peer.conduct(laterNanos).patienceNanos()).isZero();
  }

  private static long nanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
