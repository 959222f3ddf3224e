package keystone.bulk.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Tokens;
import keystone.model.io.Level;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.StoredHistory;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Lineage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A cluster that is being restored into has history of its own, which must not pass for the graph.
 */
final class PointChoiceTest {
  private static final HistoryLayout ORIGINAL = new HistoryLayout(0xa, 0);
  private static final HistoryLayout HEIR = new HistoryLayout(0xb, 0);
  static final Catalog SCHEMA =
      Catalog.ofSchema(
          1,
          new Tokens(List.of("", "A")),
          Tokens.EMPTY,
          Tokens.EMPTY,
          List.of(),
          List.of(),
          List.of(),
          List.of());

  private final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);

  @BeforeEach
  void beginARestoreInPlace() {
    checkpoint(ORIGINAL, 500, 1_000);
    mark(HEIR.restoreBegun());
    mark(HistoryLayout.heir(HEIR.clusterId(), ORIGINAL.clusterId()));
    checkpoint(HEIR, 20, 2_000);
  }

  @Test
  void anUnfinishedRestoreIsNeverChosenUnasked() {
    assertThatThrownBy(() -> find(Instant.MAX, null))
        .hasMessageContaining("--source-cluster")
        .hasMessageContaining("(unfinished)");
    assertThat(find(Instant.MAX, ORIGINAL.clusterId())).isEqualTo(500);
    assertThat(find(Instant.MAX, HEIR.clusterId())).isEqualTo(20);
  }

  @Test
  void aFinishedRestoreCountsOnlyFromItsEnd() {
    mark(HEIR.restoreEnded(25));
    assertThat(find(Instant.MAX, null)).isEqualTo(500);
    checkpoint(HEIR, 25, 3_000);
    assertThat(find(Instant.MAX, null)).isEqualTo(25);
    assertThat(find(Instant.ofEpochMilli(2_500), null)).isEqualTo(500);
  }

  @Test
  void aTimeInAHoleOrLongAfterTheEndIsRefusedWithTheTimesThatThereAre() {
    checkpoint(ORIGINAL, 600, 60_000);

    assertThatThrownBy(() -> find(Instant.ofEpochMilli(1_001), ORIGINAL.clusterId()))
        .hasMessageContaining("between 1970-01-01T00:00:01Z and 1970-01-01T00:01:00Z");
    assertThatThrownBy(() -> find(Instant.ofEpochMilli(70_000), ORIGINAL.clusterId()))
        .hasMessageContaining("ends at 1970-01-01T00:01:00Z");
    assertThat(find(Instant.ofEpochMilli(1_000), ORIGINAL.clusterId())).isEqualTo(500);
    assertThat(find(Instant.ofEpochMilli(61_000), ORIGINAL.clusterId())).isEqualTo(600);
  }

  @Test
  void anUnrelatedClusterIsNotTakenForOneThatLacksTheTimeOrTheName() {
    HistoryLayout present = new HistoryLayout(0xc, 0);
    checkpoint(present, "other", 30, 9_000);

    assertThatThrownBy(() -> find(Instant.ofEpochMilli(1_500), null))
        .hasMessageContaining("several clusters");
    mark(HEIR.restoreEnded(25));
    assertThatThrownBy(
            () -> new PointChoice(Instant.MAX, "c", null).find(new StoredHistory(blobs), 0))
        .hasMessageContaining("several clusters");
  }

  @Test
  void backupsFromBothSidesOfAHandOverHaveNoLatest() {
    checkpoint(new HistoryLayout(0xc, 0), "backup:", 50, 9_000);
    checkpoint(new HistoryLayout(0xc, 1), "backup:", 40, 8_000);

    assertThatThrownBy(() -> find(Instant.MAX, 0xcL)).hasMessageContaining("several copies");
    assertThat(find(Instant.ofEpochMilli(8_000), 0xcL)).isEqualTo(40);
    assertThat(find(Instant.ofEpochMilli(9_000), 0xcL)).isEqualTo(50);
  }

  private long find(Instant time, @Nullable Long cluster) {
    return new PointChoice(time, null, cluster).find(new StoredHistory(blobs), 0).version();
  }

  private void checkpoint(HistoryLayout layout, long version, long timeMillis) {
    checkpoint(layout, "c", version, timeMillis);
  }

  private void checkpoint(HistoryLayout layout, String name, long version, long timeMillis) {
    Checkpoint checkpoint =
        new Checkpoint(version, name, Checkpoint.Stage.READY, true, 0, timeMillis, 0, 0);
    blobs
        .put(
            layout.description(version, timeMillis, 7),
            Description.encode(
                Level.FIRST.number(), checkpoint, 1, SCHEMA, List.of(), Lineage.UNKNOWN),
            Priority.DURABILITY)
        .join();
  }

  private void mark(String name) {
    blobs.put(name, ByteBuffer.allocate(1), Priority.DURABILITY).join();
  }
}
