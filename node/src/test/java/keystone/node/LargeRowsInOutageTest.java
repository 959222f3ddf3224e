package keystone.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import keystone.node.SimCluster.Machine;
import keystone.runtime.MemoryLedger.Claim;
import keystone.store.StoreSettings;
import keystone.store.tier.WorkingMemory;
import org.junit.jupiter.api.Test;

/** A job that waits for the bucket keeps its memory, and cached rows must be read all the same. */
final class LargeRowsInOutageTest {
  private static final long WORKING_BYTES = 384 << 20;
  private static final long READ_BYTES = 112 << 20;

  private final SimCluster cluster = new SimCluster(1, 3, 1);

  @Test
  void aReadPassesAJobOnlyWhileTheBucketIsOutOfReach() {
    cluster.storeSettings = StoreSettings.withMemory(1 << 20).withWorkingBytes(WORKING_BYTES);
    Machine machine = cluster.backupOf(0, 1);
    machine.restart();
    cluster.settle();
    cluster.runFor(15_000);
    WorkingMemory memory = requireNonNull(machine.store).workingMemory();
    assertThat(memory.flushes().claim(WORKING_BYTES / 2).isWaiting()).isFalse();
    Claim read = memory.largeRows().claim(READ_BYTES);
    cluster.runFor(15_000);
    assertThat(read.isWaiting()).isTrue();

    machine.blobsReachable = false;
    cluster.runFor(15_000);
    assertThat(read.isWaiting()).isFalse();

    read.close();
    machine.blobsReachable = true;
    cluster.runFor(15_000);
    assertThat(memory.largeRows().claim(READ_BYTES).isWaiting()).isTrue();
  }
}
