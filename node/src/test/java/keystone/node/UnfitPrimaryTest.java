package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import keystone.node.replica.NodeSettings;
import keystone.wire.directory.Placement;
import keystone.wire.storage.Append;
import keystone.wire.storage.ForPrimary;
import keystone.wire.storage.JoinOffer;
import org.junit.jupiter.api.Test;

/** A node that cannot do a primary's work does not keep the role. */
final class UnfitPrimaryTest {
  private final SimCluster cluster = new SimCluster(1, 4, 8, NodeSettings.withMemory(16 << 20));
  private final Ledger ledger = new Ledger(cluster);
  private final SimCluster.Machine unfit = cluster.primaryOf(0);

  @Test
  void oneThatCannotReachTheBucketLeadsAgainOnlyOnceItCan() {
    unfit.blobsReachable = false;
    cluster.runFor(20_000);
    for (int second = 0; second < 60; second++) {
      assertThat(led()).isZero();
      cluster.runFor(1_000);
    }
    assertThat(cluster.bucketOf(unfit.node).trouble().orElse("")).contains("does not answer");
    assertThat(cluster.simulation.await(unfit.node.obstacle(), SimCluster.PATIENCE)).isEmpty();

    unfit.blobsReachable = true;
    cluster.simulation.runUntil(() -> led() == 2, SimCluster.PATIENCE);
    assertThat(cluster.bucketOf(unfit.node).trouble()).isEmpty();
  }

  @Test
  void itsPartitionsDoNotFillTheRoomOfEveryNode() {
    SimCluster small = new SimCluster(1, 4, 8, NodeSettings.withMemory(256 << 10));
    Ledger writes = new Ledger(small);
    SimCluster.Machine cut = small.primaryOf(0);
    cut.blobsReachable = false;
    for (int second = 0; second < 200; second++) {
      writes.write(second < 20 ? 5 : 20);
      small.runFor(1_000);
    }
    // The check reads every copy, and that one needs the segments.
    cut.blobsReachable = true;
    writes.checkAll();
  }

  @Test
  void anOutageForAllMovesNoPrimary() {
    cluster.runFor(6_000);
    List<Placement> before = cluster.image().placements();
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
    cluster.runFor(30_000);
    cluster.machines.forEach(machine -> machine.blobsReachable = true);
    cluster.runFor(10_000);

    assertThat(cluster.image().placements()).isEqualTo(before);
  }

  @Test
  void oneThatHasNeverAnsweredIsBenched() {
    ledger.write(10);
    cluster.runFor(1_000);
    cluster.machines.forEach(SimCluster.Machine::losePower);
    cluster
        .simulation
        .network()
        .setTap((_, to, sent) ->
            !to.equals(unfit.name)
                || !(sent instanceof Append
                    || sent instanceof JoinOffer
                    || sent instanceof ForPrimary));
    cluster.machines.forEach(SimCluster.Machine::restart);
    cluster.runFor(10_000);

    assertThat(led()).isZero();
    ledger.write(20);
  }

  @Test
  void aNewNodeThatNobodyCanReachHoldsUpNoRepair() {
    SimCluster.Machine added = cluster.addMachine();
    cluster
        .simulation
        .network()
        .setTap((from, to, _) -> !to.equals(added.name) || !from.startsWith("storage"));
    cluster.runFor(1_000);
    unfit.process.kill();
    cluster.runFor(30_000);

    assertThat(cluster.image().placements()).allMatch(cluster.image()::isSettled);
  }

  private long led() {
    return IntStream.range(0, 8).filter(at -> cluster.primaryOf(at).equals(unfit)).count();
  }
}
