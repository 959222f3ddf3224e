package keystone.node.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Team;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import org.junit.jupiter.api.Test;

class TeamTurnsTest {
  private static final Team SMALL = Team.withDefaults(1, "small");
  private static final Team LARGE = new Team(2, "large", 300, 0, 0, 0);
  private static final Team QUIET = Team.withDefaults(3, "quiet");

  private final Simulation simulation = new Simulation(1);
  private final SimProcess loop = simulation.newProcess("node");
  private final TeamTurns turns = new TeamTurns(loop);
  private final List<Team> served = new ArrayList<>();
  private final List<Team> shed = new ArrayList<>();

  @Test
  void aTeamThatIsAloneNeverWaits() {
    read(SMALL, 10);
    simulation.runFor(Duration.ofSeconds(2));
    for (int i = 0; i < 100; i++) {
      read(SMALL, 5000);
    }
    assertThat(served).hasSize(101);
    TeamTurns.Account account = turns.account(SMALL.badge(), loop.nowNanos());
    account.addColdBytes(true, 1 << 30);
    assertThat(turns.isOverColdShare(account, true, loop.nowNanos())).isFalse();
    assertThat(turns.mayFetchMore(account, true, loop.nowNanos())).isTrue();
  }

  @Test
  void aQuietTeamPassesThoseThatWaitAndTheyGoByShare() {
    for (int i = 0; i < 400; i++) {
      read(SMALL, 3000);
      read(LARGE, 3000);
    }
    read(QUIET, 20);
    assertThat(served).containsExactly(SMALL, LARGE, QUIET);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(served).hasSize(801);
    assertThat(served.subList(0, 400)).filteredOn(LARGE::equals).hasSizeBetween(295, 305);
  }

  @Test
  void aTeamThatWaitsForMuchColdDataIsRefused() {
    TeamTurns.Account quiet = turns.account(QUIET.badge(), loop.nowNanos());
    TeamTurns.Account cold = turns.account(SMALL.badge(), loop.nowNanos());
    cold.addColdBytes(true, 1 << 20);
    assertThat(turns.isOverColdShare(cold, true, loop.nowNanos())).isTrue();
    assertThat(turns.mayFetchMore(cold, true, loop.nowNanos())).isTrue();
    cold.addColdBytes(true, 100 << 20);
    assertThat(turns.mayFetchMore(cold, true, loop.nowNanos())).isFalse();
    assertThat(turns.isOverColdShare(quiet, true, loop.nowNanos())).isFalse();
    assertThat(turns.mayFetchMore(quiet, true, loop.nowNanos())).isTrue();
  }

  @Test
  void whatATeamAwaitsFromTheBucketDoesNotKeepItFromTheDisk() {
    turns.account(QUIET.badge(), loop.nowNanos());
    TeamTurns.Account cold = turns.account(SMALL.badge(), loop.nowNanos());
    cold.addColdBytes(true, 100 << 20);
    assertThat(turns.mayFetchMore(cold, false, loop.nowNanos())).isTrue();
    assertThat(turns.isOverColdShare(cold, false, loop.nowNanos())).isFalse();
    cold.addColdBytes(false, 100 << 20);
    assertThat(turns.mayFetchMore(cold, false, loop.nowNanos())).isFalse();
  }

  @Test
  void aTeamsLongReadsGiveWayToItsShortOnesAndAreNoRivalsOfThose() {
    read(SMALL, 10);
    simulation.runFor(Duration.ofSeconds(2));
    TeamTurns.Account scans = turns.account(SMALL.longReadBadge(), loop.nowNanos());
    for (int i = 0; i < 100; i++) {
      read(SMALL, 100);
    }
    assertThat(served).hasSize(101);
    TeamTurns.Account others = turns.account(SMALL.badge(), loop.nowNanos());
    others.addColdBytes(true, 100 << 20);
    assertThat(turns.mayFetchMore(others, true, loop.nowNanos())).isTrue();

    scans.addColdBytes(true, 100 << 20);
    turns.charge(scans, 100_000, loop.nowNanos());
    assertThat(turns.mayFetchMore(scans, true, loop.nowNanos())).isFalse();
    assertThat(turns.mayRunNow(scans)).isFalse();
  }

  @Test
  void roomIsMadeAtTheExpenseOfATeamThatIsOverItsShare() {
    read(QUIET, 20);
    read(SMALL, 3000);
    read(SMALL, 3000);

    assertThat(turns.shedFor(turns.account(SMALL.badge(), loop.nowNanos()))).isFalse();
    assertThat(turns.shedFor(turns.account(QUIET.badge(), loop.nowNanos()))).isTrue();
    assertThat(shed).containsExactly(SMALL);
  }

  private void read(Team team, long micros) {
    TeamTurns.Account account = turns.account(team.badge(), loop.nowNanos());
    TeamTurns.Deferred read =
        new TeamTurns.Deferred() {
          @Override
          public void run() {
            served.add(team);
            turns.charge(account, 1000 * micros, loop.nowNanos());
          }

          @Override
          public void shed() {
            shed.add(team);
          }
        };
    if (turns.mayRunNow(account)) {
      read.run();
    } else {
      turns.defer(account, loop.nowNanos() + 1_000_000_000, read);
    }
  }
}
