package keystone.directory.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.EntryFormat;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.runtime.Loop;
import keystone.simkit.Simulation;
import keystone.wire.Address;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.Registration;
import org.junit.jupiter.api.Test;

/** A plan runs beside the leader's loop, so the cluster may change before it ends. */
final class OvertakenPlanTest {
  private static final List<Integer> FIRST_THREE = List.of(0, 1, 2);

  private final Simulation simulation = new Simulation(1);
  private final DirectoryState state = new DirectoryState();
  private final ArrayDeque<Runnable> planning = new ArrayDeque<>();
  private final Loop leader = simulation.newProcess("leader");
  private final Balancer balancer =
      new Balancer(leader, planning::add, state, new NodeStandings(leader));

  @Test
  void leavesAlonePartitionsThatAnOperatorHasPlacedMeanwhile() {
    apply(new Command.Found(1, 3, 3, Level.NEWEST));
    for (int node = 0; node < 5; node++) {
      Address address = Address.loopback(100 + node);
      NodeProfile profile = new NodeProfile("n" + node, "", address, address);
      apply(
          new Command.Register(
              new Registration(1, profile, node + 1, node + 1, 0, Levels.OF_THIS_BUILD)));
    }
    apply(new Command.Form(List.of(FIRST_THREE, FIRST_THREE, FIRST_THREE)));
    apply(new Command.SetDraining(2, true));
    List<Command> proposed = new ArrayList<>();
    balancer.plan(proposed::addAll);

    apply(new Command.Retarget(0, List.of(0, 1, 4), false));
    apply(new Command.Retarget(1, FIRST_THREE, true));
    simulation.runFor(Duration.ofSeconds(2));
    balancer.plan(proposed::addAll);
    assertThat(planning).as("plans under way").hasSize(1);
    planning.remove().run();
    simulation.runFor(Duration.ofMillis(1));

    assertThat(proposed).extracting(plan -> ((Command.Retarget) plan).partition()).containsOnly(2);
    assertThat(balancer.isBalanced()).isFalse();
  }

  private void apply(Command command) {
    state.apply(state.version() + 1, EntryFormat.encode(Level.NEWEST, List.of(command)));
  }
}
