package keystone.directory.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.consensus.Confirmations;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.consensus.RollCall;
import keystone.directory.state.Command;
import keystone.directory.state.EntryFormat;
import keystone.simkit.SimProcess;
import keystone.simkit.Simulation;
import keystone.wire.history.HistoryCommand;
import org.junit.jupiter.api.Test;

final class DatedCommandTest {
  @Test
  void aCheckpointIsDatedAsItsEntryCloses() {
    Simulation simulation = new Simulation(1);
    SimProcess leader = simulation.newProcess("leader");
    List<byte[]> entries = new ArrayList<>();
    RollCall alone = new RollCall(leader, List.of(), 0, () -> 1, () -> fail("nobody is asked"));
    Rounds rounds =
        new Rounds(
            leader, appendingTo(entries), new Confirmations(leader, alone, () -> 1), () -> {});

    leader.pause();
    rounds.proposeDated(() -> takenAt(leader.epochMillis() / 1_000));
    simulation.runFor(Duration.ofMillis(5_500));
    leader.resume();
    simulation.runUntil(() -> !entries.isEmpty(), Duration.ofSeconds(1));

    assertThat(entries)
        .containsExactly(
            EntryFormat.encode(
                leader.level().number(), List.of(takenAt(leader.epochMillis() / 1_000))));
  }

  private static Command takenAt(long seconds) {
    return new Command.ChangeHistory(new HistoryCommand.Take("c", 60), 1_000 * seconds, seconds);
  }

  private static ReplicatedLog appendingTo(List<byte[]> entries) {
    return (ReplicatedLog)
        Proxy.newProxyInstance(
            ReplicatedLog.class.getClassLoader(),
            new Class<?>[] {ReplicatedLog.class},
            (_, method, arguments) -> {
              if (method.getName().equals("append")) {
                entries.add((byte[]) arguments[0]);
              }
              return 1L;
            });
  }
}
