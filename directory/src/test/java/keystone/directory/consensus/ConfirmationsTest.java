package keystone.directory.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.io.Levels;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import org.junit.jupiter.api.Test;

/** Member 0 of five leads in term 7. */
final class ConfirmationsTest {
  private final Simulation simulation = new Simulation(1);
  private final long[] terms = {7, 7, 7, 7, 7};
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<Confirmations> members = new ArrayList<>();
  private final List<Boolean> results = new ArrayList<>();

  ConfirmationsTest() {
    List<Address> addresses =
        IntStream.range(0, terms.length).mapToObj(i -> new Address("d" + i, 1)).toList();
    for (int position = 0; position < terms.length; position++) {
      SimProcess process = simulation.newProcess("d" + position);
      int self = position;
      RollCall rollCall =
          new RollCall(
              process,
              addresses,
              self,
              () -> 1,
              () ->
                  new RollCall.Report(
                      terms[self],
                      true,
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
                      ReplicatedLog.NOBODY));
      process.listen(addresses.get(position), rollCall);
      processes.add(process);
      members.add(new Confirmations(process, rollCall, () -> self == 0 && terms[0] == 7 ? 7 : 0));
    }
  }

  @Test
  void aQuorumIsEnoughAndLessIsNot() {
    processes.get(1).kill();
    processes.get(2).pause();
    confirm(0);
    assertThat(results).containsExactly(true);

    processes.get(3).kill();
    confirm(0);
    assertThat(results).hasSize(1);
  }

  @Test
  void aDeposedLeaderIsNotConfirmedByRepeatsOfOldAnswers() {
    simulation.network().setWeather(new SimNetwork.Weather(0, 0.9, 0.5, 300_000_000, 200_000));
    for (int i = 0; i < 20; i++) {
      members.getFirst().confirm(_ -> {});
      simulation.runFor(Duration.ofMillis(1));
    }
    terms[1] = terms[2] = terms[3] = 8;
    confirm(0);
    assertThat(results).isEmpty();

    terms[0] = 8;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).containsExactly(false);
  }

  @Test
  void membersThatAreNotAdmittedCountForNothing() {
    terms[1] = terms[2] = terms[3] = 0;
    confirm(0);
    assertThat(results).isEmpty();

    terms[3] = 7;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(results).containsExactly(true);
  }

  @Test
  void aFollowerIsNeverConfirmed() {
    confirm(1);
    assertThat(results).containsExactly(false);
  }

  private void confirm(int position) {
    members.get(position).confirm(results::add);
    simulation.runFor(Duration.ofSeconds(1));
  }
}
