package keystone.directory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimProcess;
import org.junit.jupiter.api.Test;

/** A member that is told to stop keeps the quorum (P9a). */
final class DepartureTest {
  private SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);

  @Test
  void aMemberThatIsNeededStaysUntilTheMissingOneIsBack() {
    cluster.process("d0").kill();
    CompletableFuture<Boolean> gone = stop(1);
    cluster.runMillis(120_000);
    assertThat(gone).isNotDone();
    assertThat(cluster.status().isServing()).isTrue();

    cluster.startMember(0);
    cluster.simulation.await(gone, SimulatedCluster.LIMIT);
    assertThat(cluster.status().absentMembers()).isEqualTo(1);
  }

  @Test
  void ofTwoThatAreToldAtAboutTheSameTimeOneGoes() {
    for (int seed = 0; seed < 300; seed++) {
      cluster = new SimulatedCluster(seed, 1, "");
      cluster.await(status -> status.absentMembers() == 0);
      cluster
          .simulation
          .network()
          .setWeather(
              new SimNetwork.Weather(
                  0.1, 0.1, 0.4, MILLISECONDS.toNanos(80), MILLISECONDS.toNanos(5)));
      CompletableFuture<Boolean> first = stop(seed % 3);
      cluster.runMillis(seed % 7);
      CompletableFuture<Boolean> second = stop((seed + 1 + seed % 2) % 3);
      cluster.runMillis(5_000);

      assertThat(first.isDone()).as("seed %d", seed).isNotEqualTo(second.isDone());
    }
  }

  @Test
  void allGoWhenAllAreTold() {
    CompletableFuture<?> all = CompletableFuture.allOf(stop(0), stop(1), stop(2));
    cluster.runMillis(1_500);
    assertThat(all).isDone();
  }

  @Test
  void theLastMemberHasNoQuorumToKeep() {
    cluster.process("d0").kill();
    cluster.process("d2").pause();
    CompletableFuture<Boolean> gone = stop(1);
    cluster.runMillis(1_500);
    assertThat(gone).isDone();
  }

  private CompletableFuture<Boolean> stop(int position) {
    SimProcess process = cluster.process("d" + position);
    return cluster.core(position).handOver().whenComplete((_, _) -> process.kill());
  }
}
