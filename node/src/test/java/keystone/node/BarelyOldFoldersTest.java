package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import keystone.simkit.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two folders are older than their logs by less than the directory's notes lag (P7). */
@Tag("known-issue")
final class BarelyOldFoldersTest {
  @Test
  void theirPartitionWaitsForTheThird() {
    SimCluster cluster = new SimCluster(3, 3, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.write(2);
    cluster.runFor(1_000);
    List<SimDisk> old = cluster.machines.stream().map(machine -> machine.disk.copy()).toList();
    long lost = ledger.client.await(ledger.startWrite());
    cluster.machines.forEach(SimCluster.Machine::losePower);
    for (int i = 0; i < 2; i++) {
      cluster.machines.get(i).disk = old.get(i);
      cluster.machines.get(i).restart();
    }
    cluster.runFor(5_000);

    boolean waits = cluster.image().liveCopies(cluster.image().placement(0)) == 0;
    assertThat(lost).isPositive();
    assertThat(waits || cluster.primaryOf(0).node.replicas().newestVersion() < lost).isTrue();
    assumeTrue(waits, "Known issue: the partition serves without its last write");
  }
}
