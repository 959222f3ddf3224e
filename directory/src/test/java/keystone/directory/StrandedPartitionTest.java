package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Slowness;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Failures meet moves, and must leave no partition without a node to write to (P8f, P8g). */
final class StrandedPartitionTest {
  private static final int STEP_MILLIS = 25;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, 240, IntStream.range(0, 12).mapToObj(i -> "zone-" + i % 3).toArray(String[]::new));

  /** Each is so large that a node takes in only two at a time. */
  @BeforeEach
  void moveLargePartitions() {
    for (Placement placement : cluster.image().placements()) {
      cluster
          .node("n1")
          .agent
          .send(
              new PartitionRequest.ReportLoad(
                  placement.partition(), placement.epoch(), 300L << 20, 0));
    }
    cluster.call(new AdminCommand.Churn(20));
    cluster.runMillis(10_000);
  }

  @Test
  void aBenchingDuringMovesPutsNoTwoTargetsInOneZone() {
    int slow = cluster.id("n0");
    cluster.nodes().forEach(node -> node.stuckJoiner = slow);
    for (int step = 0; step < 3_000 / STEP_MILLIS; step++) {
      for (String witness : List.of("n1", "n2")) {
        cluster.node(witness).agent.complain(cluster.image().node(slow), Slowness.LATE);
        cluster.node(witness).agent.beatSoon();
      }
      cluster.runMillis(STEP_MILLIS);
      assertTargetsAreApart();
    }
    assertThat(cluster.image().node(slow).isBenched()).isTrue();
  }

  @Test
  void norDoesALostNode() {
    cluster.process("n0").kill();
    for (int step = 0; step < 12_000 / STEP_MILLIS; step++) {
      cluster.runMillis(STEP_MILLIS);
      assertTargetsAreApart();
    }
  }

  @Test
  void aPartitionWithOneLiveTargetGetsAnotherThoughMovesHaveTakenAllTheRoom() {
    cluster.nodes().forEach(node -> node.joins = false);
    cluster.runMillis(5_000);
    List<NodeInfo> lost =
        cluster.image().placement(0).targets().stream()
            .limit(2)
            .map(cluster.image()::node)
            .toList();
    lost.forEach(node -> cluster.process(node.name()).kill());
    cluster.runMillis(2_000);

    ClusterImage image = cluster.image();
    assertThat(image.placements())
        .filteredOn(placement -> image.liveCopies(placement) == 1)
        .isNotEmpty()
        .allMatch(placement ->
            placement.targets().stream()
                .anyMatch(node -> image.node(node).alive() && node != placement.primary().node()));
  }

  private void assertTargetsAreApart() {
    ClusterImage image = cluster.image();
    for (Placement placement : image.placements()) {
      assertThat(placement.targets())
          .extracting(node -> image.node(node).profile().zone())
          .doesNotHaveDuplicates();
    }
  }
}
