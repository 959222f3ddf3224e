package keystone.directory.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import keystone.model.io.Levels;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;

/** Member 1 follows member 0, and is short of cores (P10d). */
final class StarvedFollowerTimeoutTest {
  private static final List<Address> MEMBERS = List.of(new Address("d0", 1), new Address("d1", 1));

  private final Simulation simulation = new Simulation(1);
  private boolean leaderLeads = true;
  private int raftMillis;

  @Test
  void itWaitsLongForItsLeaderButNotForOneThatHasSteppedDown() {
    newRollCall(simulation.newProcess("d0"), 0);
    SimProcess follower = simulation.newProcess("d1");
    ElectionTimeout timeout =
        new ElectionTimeout(follower, () -> 1, (millis, _, _) -> raftMillis = millis);
    ReplicatedLog log = new MemoryLogGroup(2).join(1, follower, () -> true);
    SlowMembers members = new SlowMembers(follower, newRollCall(follower, 1), log, timeout);
    members.start();
    members.leaderChanged(0);
    timeout.leaderFound();
    simulation.runFor(Duration.ofSeconds(11));
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);

    for (int stall = 0; stall < 5; stall++) {
      follower.pause();
      simulation.runFor(Duration.ofMillis(150));
      follower.resume();
      simulation.runFor(Duration.ofMillis(50));
    }
    assertThat(raftMillis).isGreaterThan(2_000);

    leaderLeads = false;
    simulation.runFor(Duration.ofMillis(300));
    assertThat(raftMillis).isEqualTo(ElectionTimeout.SHORTEST_MILLIS);
  }

  private RollCall newRollCall(SimProcess process, int position) {
    RollCall rollCall = new RollCall(process, MEMBERS, position, () -> 1, this::report);
    process.listen(MEMBERS.get(position), rollCall);
    return rollCall;
  }

  private RollCall.Report report() {
    return new RollCall.Report(
        1,
        leaderLeads,
        false,
        false,
        false,
        false,
        false,
        0,
        0,
        0,
        Departure.Intent.STAYING,
        Levels.OF_THIS_BUILD,
        0,
        0,
        ReplicatedLog.NOBODY);
  }
}
