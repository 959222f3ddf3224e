package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import org.junit.jupiter.api.Test;

/** Moves, repair and balance, with nodes whose joins succeed at once. */
final class BalancerTest {
  @Test
  void theCountOfMovesOutlastsElectionsAndRestarts() {
    SimulatedCluster small = SimulatedCluster.ofNodes(8, 4);
    long copies = small.status().copiesOn(small.id("n0"));
    small.call(new AdminCommand.Drain("n0", true));
    long moves = small.await(ClusterStatus::balanced).movesCompleted();
    assertThat(moves).isEqualTo(copies);

    for (int member = 0; member < 3; member++) {
      small.startMember(member);
      small.runMillis(3_000);
    }
    assertThat(small.status().movesCompleted()).isEqualTo(moves);
  }

  @Test
  void newNodesGetTheirShareWithFewMovesAndZonesStayApart() {
    SimulatedCluster cluster =
        new SimulatedCluster(1, 600, "a", "b", "c", "a", "b", "c", "a", "b", "c");
    for (String zone : List.of("a", "b", "c")) {
      cluster.startNode("new-" + zone, zone);
    }
    cluster.runMillis(1_000);

    ClusterStatus status = cluster.await(ClusterStatus::balanced);
    assertThat(status.movesCompleted()).isBetween(420L, 540L);
    assertThat(status.image().nodes())
        .allSatisfy(node -> {
          assertThat(status.copiesOn(node.id())).isBetween(145, 155);
          assertThat(status.primariesOn(node.id())).isBetween(46, 54);
        });
    assertZonesApart(status.image());
  }

  @Test
  void aWideClusterThatStartsAllAtOnceSuspectsNobody() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(16_384, 192);
    cluster.runMillis(3_000);

    long formedAt = cluster.image().placement(0).changedAt();
    assertThat(cluster.image().nodes()).allMatch(node -> node.changedAt() < formedAt);
    assertThat(cluster.image().placements()).allMatch(placement -> placement.epoch() == 1);
  }

  @Test
  void aLostZoneIsRepairedElsewhereAndUsedAgainOnItsReturn() {
    SimulatedCluster cluster = new SimulatedCluster(1, 60, "a", "a", "b", "b", "c");
    cluster.process("n4").kill();
    cluster.runMillis(5_000);
    assertThat(cluster.status().underReplicated()).isEqualTo(60);

    cluster.await(status -> status.underReplicated() == 0);
    cluster.startNode("n4", "c");
    cluster.runMillis(1_000);
    assertZonesApart(cluster.await(ClusterStatus::balanced).image());
  }

  @Test
  void aZoneOfSeveralNodesThatIsCutOffIsAwaitedForFiveMinutes() {
    SimulatedCluster cluster = new SimulatedCluster(1, 60, "a", "a", "b", "b", "c", "c");
    cluster.process("n4").pause();
    cluster.process("n5").pause();
    cluster.runMillis(60_000);
    cluster.process("n4").resume();
    cluster.runMillis(2_000);
    cluster.process("n5").resume();

    assertThat(cluster.await(ClusterStatus::balanced).copiesOn(cluster.id("n5"))).isEqualTo(30);
    assertThat(cluster.status().movesCompleted()).isZero();

    cluster.process("n4").kill();
    cluster.process("n5").kill();
    cluster.runMillis(290_000);
    assertThat(cluster.status().underReplicated()).isEqualTo(60);
    cluster.runMillis(30_000);
    assertThat(cluster.status().underReplicated()).isZero();
  }

  @Test
  void nodesKeepFewPeersThroughChurnLossAndGrowth() {
    List<String> zones = List.of("a", "b", "c");
    SimulatedCluster cluster =
        new SimulatedCluster(
            1, 768, IntStream.range(0, 48).mapToObj(i -> zones.get(i % 3)).toArray(String[]::new));
    assertThat(peerCounts(cluster.await(ClusterStatus::balanced).image()).getMax()).isEqualTo(4);
    cluster.process("n0").kill();
    cluster.runMillis(10_000);
    cluster.await(status -> status.balanced() && status.underReplicated() == 0);
    assertThat(peerCounts(cluster.image()).getMax()).isLessThanOrEqualTo(8);
    zones.forEach(zone -> cluster.startNode("new-" + zone, zone));
    cluster.runMillis(1_000);
    assertThat(cluster.await(ClusterStatus::balanced).copiesOn(cluster.id("new-a")))
        .isGreaterThan(42);
    cluster.call(new AdminCommand.Churn(2));
    cluster.runMillis(120_000);
    cluster.call(new AdminCommand.Churn(0));
    ClusterStatus status = cluster.await(ClusterStatus::balanced);

    assertThat(status.movesCompleted()).isGreaterThan(1_000);
    assertThat(peerCounts(status.image()).getAverage()).isLessThan(10);
    assertZonesApart(status.image());
  }

  private static IntSummaryStatistics peerCounts(ClusterImage image) {
    Map<Integer, Set<Integer>> sharing = new HashMap<>();
    for (Placement placement : image.placements()) {
      for (int node : placement.targets()) {
        sharing.computeIfAbsent(node, _ -> new HashSet<>()).addAll(placement.targets());
      }
    }
    return sharing.values().stream().mapToInt(nodes -> nodes.size() - 1).summaryStatistics();
  }

  @Test
  void aDrainOutlivesTheLeaderAndItsFirstDestination() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(200, 5);
    cluster.nodes().forEach(node -> node.joins = false);
    cluster.call(new AdminCommand.Drain("n0", true));
    cluster.await(status -> status.moving() > 0);
    cluster.process("n1").kill();
    cluster.startMember(cluster.group.leader());
    cluster.runMillis(2_000);
    cluster.nodes().forEach(node -> node.joins = true);

    cluster.await(
        status -> status.copiesOn(cluster.id("n0")) == 0 && status.underReplicated() == 0);
  }

  @Test
  void aPartitionMovedByHandStaysThere() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(8, 4);
    int node = cluster.id("n3");
    for (int partition = 0; partition < 8; partition++) {
      cluster.call(new AdminCommand.Move(partition, "", "n3"));
      cluster.runMillis(100);
    }
    assertThat(cluster.await(ClusterStatus::balanced).copiesOn(node)).isEqualTo(8);

    cluster.call(new AdminCommand.Rebalance());
    assertThat(cluster.await(ClusterStatus::balanced).copiesOn(node)).isEqualTo(6);
  }

  @Test
  void aLargePartitionCountsForSeveral() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(100, 4);
    cluster.runMillis(6_000);
    for (Placement placement : cluster.image().placements()) {
      long sizeBytes = placement.partition() == 0 ? 4L << 30 : 100L << 20;
      cluster
          .node("n0")
          .agent
          .send(
              new PartitionRequest.ReportLoad(
                  placement.partition(), placement.epoch(), sizeBytes, 0));
    }
    cluster.runMillis(2_000);

    ClusterStatus status = cluster.await(ClusterStatus::balanced);
    assertThat(status.image().nodes())
        .allSatisfy(node ->
            assertThat(status.copiesOn(node.id()) > 80)
                .isNotEqualTo(status.image().placement(0).involves(node.id())));
  }

  @Test
  void anElectionMovesNothingThoughTheNewLeaderHasYetToHearWhatIsHot() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(120, 6);
    Runnable reportLoads =
        () -> {
          cluster.runMillis(3_000);
          for (Placement placement : cluster.image().placements()) {
            long heat = placement.partition() == 0 ? 10_000 : 10;
            cluster
                .node("n0")
                .agent
                .send(
                    new PartitionRequest.ReportLoad(
                        placement.partition(), placement.epoch(), 1, heat));
          }
        };
    IntStream.range(0, 20).forEach(_ -> reportLoads.run());
    ClusterStatus before = cluster.await(ClusterStatus::balanced);
    assertThat(before.movesCompleted()).as("moves away from the hot partition").isPositive();

    cluster.process("d" + before.leader()).kill();
    IntStream.range(0, 5).forEach(_ -> reportLoads.run());

    assertThat(cluster.await(ClusterStatus::balanced).image().placements())
        .isEqualTo(before.image().placements());
  }

  @Test
  void aBusyClusterFillsANewNodeTwoPercentAtATime() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(1_000, 3);
    cluster.runMillis(6_000);
    for (Placement placement : cluster.image().placements()) {
      cluster
          .node("n0")
          .agent
          .send(
              new PartitionRequest.ReportLoad(placement.partition(), placement.epoch(), 1, 9_000));
    }
    cluster.startNode("n3", "");
    cluster.nodes().forEach(node -> node.joins = false);
    cluster.runMillis(3_000);
    assertThat(cluster.status().moving()).isEqualTo(20);

    cluster.nodes().forEach(node -> node.joins = true);
    assertThat(cluster.await(ClusterStatus::balanced).copiesOn(cluster.id("n3")))
        .isGreaterThan(700);
  }

  @Test
  void churnKeepsItsShareMovingUntilItIsStopped() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(500, 4);
    cluster.nodes().forEach(node -> node.joins = false);
    cluster.call(new AdminCommand.Churn(2));
    cluster.runMillis(1_000);
    assertThat(cluster.status().moving()).isEqualTo(10);

    cluster.nodes().forEach(node -> node.joins = true);
    cluster.await(status -> status.movesCompleted() > 100);
    cluster.call(new AdminCommand.Churn(0));
    cluster.await(ClusterStatus::balanced);
  }

  @Test
  void churnDoesNotEmptyANodeThatIsSlowToTakeCopiesIn() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(600, 9);
    for (Placement placement : cluster.image().placements()) {
      cluster
          .node("n1")
          .agent
          .send(
              new PartitionRequest.ReportLoad(
                  placement.partition(), placement.epoch(), 200L << 20, 0));
    }
    int slow = cluster.id("n0");
    cluster.nodes().forEach(node -> node.stuckJoiner = slow);
    cluster.call(new AdminCommand.Churn(3));

    ClusterStatus status = cluster.await(now -> now.movesCompleted() > 400);

    assertThat(status.copiesOn(slow)).isGreaterThan(180);
  }

  @Test
  void aBackupThatIsFirstTargetLeadsOnlyOnceItIsWarm() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(16, 1);
    cluster.startNode("n1", "").warm = false;
    cluster.startNode("n2", "").warm = false;
    int first = cluster.id("n0");

    cluster.await(status ->
        status.image().placements().stream().anyMatch(each -> each.targets().getFirst() != first));
    cluster.runMillis(40_000);
    assertThat(cluster.status().primariesOn(first)).isEqualTo(16);

    cluster.nodes().forEach(node -> node.warm = true);
    assertThat(cluster.await(ClusterStatus::balanced).primariesOn(first)).isBetween(5, 6);
  }

  @Test
  void aClusterOfOneNodeGrowsToThreeCopies() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(16, 1);
    cluster.startNode("n1", "");
    cluster.startNode("n2", "");
    cluster.await(status ->
        status.image().placements().stream()
            .allMatch(placement -> status.image().liveCopies(placement) == 3));
  }

  @Test
  void impossibleCommandsAreRefusedWithTheirCause() {
    SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);

    assertThatThrownBy(() -> cluster.call(new AdminCommand.Drain("n0", true)))
        .hasMessageContaining("only 2 others");
    assertThatThrownBy(() -> cluster.call(new AdminCommand.Drain("n7", true)))
        .hasMessageContaining("no storage node named 'n7'");
    assertThatThrownBy(() -> cluster.call(new AdminCommand.Move(4, "", "n0")))
        .hasMessageContaining("no partition 4");
    assertThatThrownBy(() -> cluster.call(new AdminCommand.Churn(2)))
        .hasMessageContaining("nowhere to move");
    assertThatThrownBy(() -> cluster.call(new AdminCommand.Churn(Double.NaN)))
        .hasMessageContaining("0 to 100");
  }

  private static void assertZonesApart(ClusterImage image) {
    assertThat(image.placements())
        .allSatisfy(placement ->
            assertThat(placement.inSync())
                .extracting(copy -> image.node(copy.node()).profile().zone())
                .containsExactlyInAnyOrder("a", "b", "c"));
  }
}
