package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.NodeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole zone is cut off under load, and comes back (P10g, P12). */
final class LostZoneTest {
  private static final String LOST = "zone-2";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itsReturnBenchesNoOtherNode(long seed) {
    SimCluster cluster = inThreeZones(seed);
    new Ledger(cluster).keepWriting(8);
    cluster.runFor(1_000);
    Set<String> beyondReach = cutOff(cluster);
    cluster.runFor(5_000);

    // Connections come back one by one, as TCP tries each again.
    List<String> inTurn = List.copyOf(beyondReach);
    Set<String> benched = new HashSet<>();
    for (int step = 0; step < 300; step++) {
      if (step % 3 == 0 && step / 3 < inTurn.size()) {
        beyondReach.remove(inTurn.get(step / 3));
      }
      cluster.runFor(10);
      cluster.image().nodes().stream()
          .filter(node -> node.isBenched() && !node.profile().zone().equals(LOST))
          .map(NodeInfo::name)
          .forEach(benched::add);
    }

    assertThat(benched).isEmpty();
  }

  @Test
  void writesResumeBesideMovesABenchedNodeAndADeadOne() {
    SimCluster cluster = inThreeZones(4);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(8);
    cluster.machines.get(1).process.kill();
    cluster.admin(new AdminCommand.Churn(30));
    cluster.runFor(1_000);
    cluster.machines.getFirst().diskDelayNanos = MILLISECONDS.toNanos(100);
    cluster.runFor(1_200);
    assertThat(cluster.image().nodes()).anyMatch(NodeInfo::isBenched);
    cutOff(cluster);
    cluster.runFor(4_000);

    List<CompletableFuture<Long>> writes = Stream.generate(ledger::startWrite).limit(300).toList();
    cluster.runFor(2_000);

    assertThat(writes).allMatch(write -> write.getNow(0L) > 0);
  }

  /** Where the set cannot spare a node, its benching does not free the writes (P10d). */
  @Test
  void itsNodesAreSoonSuspectedThoughTheLeaderIsShortOfCores() {
    SimCluster cluster = inThreeZones(5);
    Ledger ledger = new Ledger(cluster);
    ledger.keepWriting(8);
    cluster.machines.getFirst().diskDelayNanos = MILLISECONDS.toNanos(100);
    for (int stall = 0; stall < 150; stall++) {
      cluster.directoryProcess.pause();
      cluster.runFor(30);
      cluster.directoryProcess.resume();
      cluster.runFor(5);
    }
    assertThat(cluster.image().nodes()).anyMatch(NodeInfo::isBenched);
    cutOff(cluster);
    cluster.runFor(1_000);

    assertThat(cluster.image().nodes())
        .allMatch(node -> node.alive() != node.profile().zone().equals(LOST));
  }

  private static SimCluster inThreeZones(long seed) {
    SimCluster cluster =
        new SimCluster(
            seed,
            12,
            96,
            NodeSettings.withMemory(16 << 20),
            machines -> {
              for (int i = 0; i < machines.size(); i++) {
                machines.get(i).zone = "zone-" + i % 3;
                machines.get(i).restart();
              }
            });
    cluster.settle();
    return cluster;
  }

  /** Returns those that the zone cannot reach. To remove one is to mend its links. */
  private static Set<String> cutOff(SimCluster cluster) {
    Set<String> lost = new HashSet<>();
    Set<String> others = new LinkedHashSet<>(List.of("directory", "client-0"));
    for (SimCluster.Machine machine : cluster.machines) {
      (machine.zone.equals(LOST) ? lost : others).add(machine.name);
    }
    BiPredicate<String, String> isCut = (a, b) -> lost.contains(a) && others.contains(b);
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> !isCut.test(from, to) && !isCut.test(to, from));
    return others;
  }
}
