package keystone.directory;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keystone.wire.directory.NodeInfo;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader that answers its followers in time may still be unable to do its work (T5). */
final class UnfitLeaderTest {
  private final SimulatedCluster cluster = SimulatedCluster.ofNodes(4, 3);
  private final int leader = cluster.group.leader();

  @BeforeEach
  void outwaitTheLongFirstTimeout() {
    cluster.runMillis(11_000);
  }

  @Test
  void oneThatIsCutOffFromMostNodesIsReplaced() {
    cutOff("n0", "n1");
    cluster.runMillis(10_000);
    assertThat(takeovers()).isOne();
    assertThat(cluster.image().nodes()).allMatch(NodeInfo::alive);
  }

  @Test
  void oneThatIsCutOffFromAFewStays() {
    cutOff("n0");
    cluster.runMillis(10_000);
    assertThat(takeovers()).isZero();
  }

  @Test
  void oneWhoseNodesAreDeadStays() {
    List.of("n0", "n1", "n2").forEach(node -> cluster.process(node).kill());
    cluster.runMillis(10_000);
    assertThat(takeovers()).isZero();
  }

  @Test
  void oneWhoseDiskStallsIsReplaced() {
    cluster.group.setSyncNanos(leader, SECONDS.toNanos(2));
    cluster.runMillis(10_000);
    assertThat(takeovers()).isOne();
    assertThat(cluster.group.leader()).isNotEqualTo(leader);
  }

  @Test
  void oneWhoseFollowersDisksAreAsSlowStays() {
    List.of(0, 1, 2).forEach(position -> cluster.group.setSyncNanos(position, SECONDS.toNanos(1)));
    cluster.runMillis(200);
    cluster.group.setSyncNanos(leader, SECONDS.toNanos(2));
    cluster.runMillis(10_000);
    assertThat(takeovers()).isZero();
  }

  private void cutOff(String... nodes) {
    for (String node : nodes) {
      cluster.simulation.network().cut(node, "d" + leader);
      cluster.simulation.network().cut("d" + leader, node);
    }
  }

  private long takeovers() {
    return cluster.cores().stream().mapToLong(DirectoryCore::takeovers).sum();
  }
}
