package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork.Uplink;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import keystone.wire.storage.JoinOffer;
import org.junit.jupiter.api.Test;

/** Who is benched, what a benched node goes on doing, and when it returns (P10 to P14). */
final class BenchingTest {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(60);

  private SimCluster cluster = newCluster(3, 6);
  private Ledger ledger = new Ledger(cluster);

  @Test
  void aLateNodeLeavesItsSetsButKeepsUpAndGetsItsPrimariesBack() {
    Machine slow = cluster.primaryOf(0);
    ledger.keepWriting(4);
    cluster.runFor(500);

    setLate(slow, true);
    cluster.runFor(100);
    assertThat(info(slow).slowness()).isEqualTo(Slowness.LATE);
    assertThat(cluster.image().isInSync(info(slow))).isFalse();

    cluster.runFor(2_000);
    ledger.stopWriting();
    cluster.runFor(3_000);
    assertThat(info(slow).isBenched()).as("probes find it late, with no writes").isTrue();
    for (int partition = 0; partition < 6; partition++) {
      assertThat(lastIndex(slow, partition))
          .isEqualTo(lastIndex(cluster.primaryOf(partition), partition));
    }

    setLate(slow, false);
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(slow), Duration.ofSeconds(10));
    ledger.checkAll();
  }

  @Test
  void afterASingleStallANodeSoonLeadsAgain() {
    Machine slow = cluster.primaryOf(0);
    ledger.keepWriting(4);
    cluster.runFor(6_000);

    slow.process.pause();
    cluster.runFor(100);
    slow.process.resume();
    assertThat(cluster.primaryOf(0)).isNotSameAs(slow);

    cluster.runFor(2_000);
    assertThat(cluster.primaryOf(0)).isSameAs(slow);
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void aSlowDiskIsNamedAndStaysOutWithNoWrites() {
    Machine slow = cluster.primaryOf(0);
    ledger.write(10);
    slow.diskDelayNanos = SLOW_NANOS;
    ledger.write(10);

    cluster.runFor(5_000);

    assertThat(info(slow).slowness()).isEqualTo(Slowness.DISK);
    slow.diskDelayNanos = 0;
    ledger.checkAll();
    cluster.machines.forEach(Machine::losePower);
    cluster.machines.forEach(Machine::restart);
    ledger.checkAll();
  }

  @Test
  void aProcessThatStandsStillAccusesNobodyAndSaysWhyItIsSlow() {
    Machine slow = cluster.primaryOf(0);
    ledger.keepWriting(4);
    for (int i = 0; i < 25; i++) {
      slow.process.pause();
      cluster.runFor(60);
      slow.process.resume();
      cluster.runFor(20);
      assertThat(benched()).isSubsetOf(slow.name);
    }

    assertThat(info(slow).slowness()).isEqualTo(Slowness.STALLS);
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void thePrimaryOfTheOnlyBusyPartitionIsFoundOutByItsBackups() {
    cluster = newCluster(3, 1);
    ledger = new Ledger(cluster);
    Machine slow = cluster.primaryOf(0);
    ledger.keepWriting(4);
    cluster.runFor(500);

    setLate(slow, true);
    cluster.runFor(400);

    assertThat(benched()).containsExactly(slow.name);
    assertThat(cluster.primaryOf(0)).isNotSameAs(slow);
  }

  @Test
  void aBenchedNodeIsTakenBackAtOnceWhenWritesNeedIt() {
    Machine slow = cluster.machines.get(0);
    ledger.write(10);
    setLate(slow, true);
    ledger.write(20);
    assertThat(benched()).containsExactly(slow.name);

    cluster.machines.get(1).process.kill();
    long startNanos = cluster.simulation.nowNanos();
    ledger.write(1);

    assertThat(Duration.ofNanos(cluster.simulation.nowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    cluster.machines.get(1).restart();
    setLate(slow, false);
    ledger.checkAll();
  }

  @Test
  void eachRelapseKeepsANodeOutForLonger() {
    Machine slow = cluster.machines.getFirst();
    ledger.keepWriting(2);
    cluster.runFor(500);
    List<Long> millisOut = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      setLate(slow, true);
      cluster.simulation.runUntil(() -> info(slow).isBenched(), Duration.ofMillis(300));
      setLate(slow, false);
      long startNanos = cluster.simulation.nowNanos();
      cluster.simulation.runUntil(() -> cluster.image().isInSync(info(slow)), SimCluster.PATIENCE);
      millisOut.add((cluster.simulation.nowNanos() - startNanos) / 1_000_000);
    }

    assertThat(millisOut).isSorted();
    assertThat(millisOut.getFirst()).isLessThan(1_000);
    assertThat(millisOut.getLast()).isGreaterThan(3_500);
  }

  @Test
  void earlierFaultsOfOtherNodesDoNotDelayTheNextBenching() {
    ledger.keepWriting(4);
    for (Machine slow : cluster.machines) {
      cluster.runFor(2_000);
      setLate(slow, true);
      cluster.runFor(250);
      for (int i = 0; i < 50; i++) {
        assertThat(benched()).containsExactly(slow.name);
        cluster.runFor(100);
      }
      setLate(slow, false);
    }
  }

  @Test
  void nodesThatAllStallInTurnAreSoonLeftAlone() {
    ledger.keepWriting(2);
    int turnsWithOneOut = 0;
    for (int turn = 0; turn < 100; turn++) {
      Machine stalled = cluster.machines.get(cluster.simulation.random().nextInt(3));
      stalled.process.pause();
      cluster.runFor(70);
      stalled.process.resume();
      cluster.runFor(130);
      turnsWithOneOut += turn >= 25 && !benched().isEmpty() ? 1 : 0;
    }

    assertThat(turnsWithOneOut).isLessThan(8);
  }

  @Test
  void aCutBetweenTwoNodesHoldsWritesUpOnlyBriefly() {
    Machine primary = cluster.primaryOf(0);
    Machine backup = cluster.backupOf(0, 0);
    ledger.keepWriting(8);
    cluster.runFor(500);

    cluster.simulation.network().cut(primary.name, backup.name);
    cluster.runFor(120);

    Placement placement = cluster.image().placement(0);
    assertThat(placement.inSync()).hasSize(2);
    assertThat(placement.inSync().stream().map(cluster::machineOf)).containsAnyOf(primary, backup);
    cluster.simulation.network().healCuts();
    ledger.stopWriting();
    ledger.checkAll();
  }

  @Test
  void onlyALastingFaultMovesPrimariesToANodeThatIsStillWarming() {
    cluster = new SimCluster(5, 3, 6);
    ledger = new Ledger(cluster);
    ledger.write(200);
    cluster.runFor(2_000);
    Machine slow = cluster.primaryOf(0);
    Machine cold =
        cluster.machineOf(Objects.requireNonNull(cluster.image().placement(0).successor()));
    cold.blobsReachable = false;
    cold.restart();
    cluster.runFor(7_000);
    ledger.keepWriting(4);
    cluster.runFor(100);

    setLate(slow, true);
    cluster.runFor(250);
    assertThat(cluster.primaryOf(0)).isSameAs(slow);
    cluster.runFor(300);
    assertThat(benched()).containsExactly(slow.name);
  }

  @Test
  void aStallOfSeveralNodesTogetherPartsNoLinks() {
    cluster = newCluster(12, 48);
    ledger = new Ledger(cluster);
    ledger.keepWriting(200);
    cluster.runFor(300);
    // They share no partition, so that each is complained of.
    List<Machine> stalled = new ArrayList<>();
    for (Machine machine : cluster.machines) {
      if (cluster.image().placements().stream()
          .filter(placement -> placement.involves(info(machine).id()))
          .noneMatch(placement ->
              stalled.stream().anyMatch(other -> placement.involves(info(other).id())))) {
        stalled.add(machine);
      }
    }
    assertThat(stalled).hasSizeGreaterThan(2);

    stalled.forEach(machine -> machine.process.pause());
    cluster.runFor(150);

    assertThat(benched()).hasSize(1);
    assertThat(cluster.image().placements())
        .filteredOn(placement ->
            placement.targets().stream().noneMatch(node -> cluster.image().node(node).isBenched()))
        .allMatch(placement -> placement.inSync().size() == 3);
  }

  @Test
  void aMoveThatIsWarmingOutlivesTheBenchingOfAMember() {
    cluster = new SimCluster(5, 4, 1);
    ledger = new Ledger(cluster);
    ledger.write(60);
    cluster.runFor(2_000);
    Placement before = cluster.image().placement(0);
    Machine slow = cluster.backupOf(0, 1);
    Machine joiner =
        cluster.machines.stream()
            .filter(machine -> !before.involves(info(machine).id()))
            .findFirst()
            .orElseThrow();
    joiner.blobsReachable = false;
    Set<JoinOffer> offers = new HashSet<>();
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) -> {
          if (sent instanceof JoinOffer offer && to.equals(joiner.name)) {
            offers.add(offer);
          }
          return true;
        });
    cluster.admin(new AdminCommand.Move(0, cluster.backupOf(0, 0).name, joiner.name));
    cluster.runFor(500);

    slow.diskDelayNanos = SLOW_NANOS;
    ledger.write(2);
    slow.diskDelayNanos = 0;
    cluster.runFor(1_000);

    Placement during = cluster.image().placement(0);
    assertThat(during.epoch()).isGreaterThan(before.epoch());
    assertThat(during.copyOn(info(joiner).id())).as("it still waits to be warm").isNull();
    joiner.blobsReachable = true;
    ledger.checkAll();
    assertThat(offers).hasSize(1);
  }

  private static SimCluster newCluster(int nodes, int partitions) {
    return new SimCluster(3, nodes, partitions, NodeSettings.withMemory(16 << 20));
  }

  private void setLate(Machine machine, boolean late) {
    cluster.simulation.network().setUplink(machine.name, new Uplink(late ? SLOW_NANOS : 0, 0));
  }

  private NodeInfo info(Machine machine) {
    return Objects.requireNonNull(cluster.image().nodeNamed(machine.name));
  }

  private List<String> benched() {
    return cluster.image().nodes().stream()
        .filter(NodeInfo::isBenched)
        .map(NodeInfo::name)
        .toList();
  }

  private static long lastIndex(Machine machine, int partition) {
    return machine.node.replicas().get(partition).heldCopy().log().lastIndex();
  }
}
