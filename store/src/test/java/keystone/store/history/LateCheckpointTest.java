package keystone.store.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CutoffLog;
import keystone.model.io.Level;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.Lineage;
import org.junit.jupiter.api.Test;

/** A copy's checkpoint has no offices, and is dated after the epoch that follows it (K20). */
final class LateCheckpointTest {
  private static final HistoryLayout LAYOUT = new HistoryLayout(0xa, 0);
  private static final int LEVEL = Level.THIRD.number();
  private static final long CHECKPOINT_MILLIS = 3_600_000;
  private static final long EPOCH_MILLIS = 60_000;

  private long storeMillis;
  private final MemoryBlobStore copy = new MemoryBlobStore(Runnable::run, () -> storeMillis);

  @Test
  void oneThatAFastClockDatedLeadsThere() {
    copyCheckpointAt(EPOCH_MILLIS - 10_000);
    copyEpochAt(EPOCH_MILLIS + 1_000);
    assertThat(latestVersion()).isEqualTo(20);
  }

  @Test
  void soItDoesIfTheFollowerStartedLater() {
    copyCheckpointAt(CHECKPOINT_MILLIS / 2);
    copyEpochAt(CHECKPOINT_MILLIS / 2 + 1_000);
    assertThat(latestVersion()).isEqualTo(20);
  }

  @Test
  void oneThatWasAddedAfterTheEpochIsOfAnotherHistoryThoughTheStoresClockIsSlow() {
    copyEpochAt(1_000);
    copyCheckpointAt(CHECKPOINT_MILLIS - EPOCH_MILLIS);
    assertThatThrownBy(this::latestVersion).hasMessageContaining("two histories");
  }

  @Test
  void soItIsInABucketThatAnotherToolHasCopiedSince() {
    copyCheckpointAt(2 * CHECKPOINT_MILLIS);
    copyEpochAt(2 * CHECKPOINT_MILLIS + 1_000);
    assertThatThrownBy(this::latestVersion).hasMessageContaining("two histories");
  }

  private long latestVersion() {
    return new StoredHistory(copy).at(LAYOUT.clusterId(), Instant.MAX).orElseThrow().version();
  }

  private void copyCheckpointAt(long millis) {
    Checkpoint base =
        new Checkpoint(10, "base", Checkpoint.Stage.READY, true, 0, CHECKPOINT_MILLIS, 0, 0);
    put(
        LAYOUT.description(base.version(), base.timeMillis(), 7),
        Description.encode(LEVEL, base, 1, Catalog.EMPTY, List.of(), Lineage.UNKNOWN),
        millis);
  }

  private void copyEpochAt(long millis) {
    Epoch epoch =
        new Epoch(
            LEVEL,
            10,
            20,
            EPOCH_MILLIS,
            1,
            "",
            null,
            List.of(),
            EpochLinks.NONE,
            CutoffLog.EMPTY,
            Lineage.UNKNOWN);
    ByteBuffer header = epoch.encode();
    put(LAYOUT.epoch(epoch, 0, header.remaining(), 7), header, millis);
  }

  private void put(String name, ByteBuffer content, long millis) {
    storeMillis = millis;
    copy.put(name, content, Priority.DURABILITY).join();
  }
}
