package keystone.sim.workload;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.stream.IntStream;
import keystone.blob.BlobInfo;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout;
import keystone.store.history.StoredHistory;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.TickReply;
import org.junit.jupiter.api.Test;

/** A change of a large catalog costs its difference, in messages and in the archive. */
final class CatalogCostTest extends RebuildFixture {
  private static final int CATALOG_BYTES = 60_000;

  private int largestMessageBytes;

  @Test
  void newNamesAreSentAndArchivedAloneAndAreRestored() {
    run(
        IntStream.range(0, CATALOG_BYTES / 60)
            .mapToObj(i -> "p%059d: 1".formatted(i))
            .collect(joining(", ", "CREATE (:Wide {", "})")));
    simulation.runFor(Duration.ofSeconds(5));
    long archivedBefore = headerBytes();
    isLost =
        (from, message) -> {
          if (message instanceof TickReply || message instanceof NodeUpdate) {
            ByteWriter out = ByteWriter.forMeasuring();
            message.write(out);
            largestMessageBytes = Math.max(largestMessageBytes, out.size());
          }
          return false;
        };

    for (int i = 0; i < 10; i++) {
      run("CREATE (:Wide {more%d: 1})".formatted(i));
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertThat(largestMessageBytes).isBetween(1, CATALOG_BYTES / 10);
    assertThat(headerBytes() - archivedBefore).isBetween(1L, CATALOG_BYTES / 2L);
    long cluster = observer.image().clusterId();
    Catalog restored =
        await(() -> new StoredHistory(blobs()).at(cluster, Instant.MAX).orElseThrow().catalog());
    assertThat(restored.properties()).isEqualTo(observer.image().catalog().properties());
  }

  private long headerBytes() {
    String folder = new HistoryLayout(observer.image().clusterId(), 0).epochFolder();
    return await(() -> Fiber.await(blobs().list(folder))).stream()
        .mapToLong(BlobInfo::sizeBytes)
        .sum();
  }
}
