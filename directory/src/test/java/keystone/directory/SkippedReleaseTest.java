package keystone.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.simkit.SimProcess;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stopped cluster opens with a build that cannot work at its format level (V8). */
final class SkippedReleaseTest {
  private static final int STORED = Level.NEWEST - 1;
  private static final Levels OLD = new Levels(STORED, STORED);
  private static final Levels BETWEEN = new Levels(STORED, STORED + 1);
  private static final Levels LATEST = new Levels(STORED + 1, STORED + 2);
  private static final List<String> NODES = List.of("n0", "n1", "n2");

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itRisesToTheBuildsOldestLevelHoweverItsMembersCrash(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(OLD, seed, 8, "", "", "");
    ClusterImage before = cluster.image();
    stop(cluster);

    cluster.build = LATEST;
    NODES.forEach(node -> cluster.startNode(node, ""));
    for (int start = 0; start < 12; start++) {
      cluster.startMember(start < 3 ? start : cluster.simulation.random().nextInt(3));
      cluster.runMillis(cluster.simulation.random().nextInt(150));
    }
    ClusterImage after = cluster.await(ClusterStatus::isServing).image();
    cluster.runMillis(1000);

    assertThat(after.clusterId()).isEqualTo(before.clusterId());
    assertThat(after.catalog().idSecret()).isEqualTo(before.catalog().idSecret());
    assertThat(cluster.cores()).allMatch(core -> core.state().image().level() == LATEST.oldest());
  }

  @Test
  void aMemberOfAnotherBuildKeepsTheLevel() {
    SimulatedCluster cluster = new SimulatedCluster(OLD, 1, 8, "", "", "");
    stop(cluster);

    cluster.build = BETWEEN;
    NODES.forEach(node -> cluster.startNode(node, ""));
    cluster.startMember(0);
    cluster.startMember(1);
    cluster.build = LATEST;
    cluster.startMember(2);
    List<String> reasons = new ArrayList<>();
    SimProcess latest = cluster.process("d2");
    latest
        .level()
        .onRefusal(reason -> {
          reasons.add(reason);
          latest.kill();
        });
    cluster.runMillis(5000);
    assertThat(reasons).singleElement().asString().contains("at format level " + STORED, "stop");

    cluster.build = BETWEEN;
    cluster.startMember(2);
    assertThat(cluster.await(ClusterStatus::isServing).image().level()).isEqualTo(STORED);
  }

  private static void stop(SimulatedCluster cluster) {
    List.of("d0", "d1", "d2").forEach(name -> cluster.process(name).kill());
    NODES.forEach(name -> cluster.process(name).kill());
  }
}
