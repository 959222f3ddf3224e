package keystone.store.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.catalog.CutoffLog;
import keystone.model.catalog.Tokens;
import keystone.model.io.Level;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.Lineage;
import org.junit.jupiter.api.Test;

/** Finding a point takes the memory of a few catalogs, however many of its epochs have one. */
final class LongReplayTest {
  private static final int EPOCHS = 600;

  @Test
  void manyLargeCatalogsFitASmallHeap() throws IOException, InterruptedException {
    Process search =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "@../jvm/common.options",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                LongReplayTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(search.getInputStream()).asString(UTF_8).contains("version " + (EPOCHS + 1));
    assertThat(search.waitFor()).isZero();
  }

  /** The headers take 18 MB, and their catalogs many times as much once they are decoded. */
  public static void main(String[] arguments) {
    Tokens names = new Tokens(IntStream.range(0, 5000).mapToObj(number -> "p" + number).toList());
    Catalog catalog =
        Catalog.ofSchema(
            1,
            new Tokens(List.of("")),
            Tokens.EMPTY,
            names,
            List.of(),
            List.of(),
            List.of(),
            List.of());
    MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
    HistoryLayout layout = new HistoryLayout(0xa, 0);
    int level = Level.FIRST.number();
    Checkpoint base = new Checkpoint(1, "base", Checkpoint.Stage.READY, true, 0, 0, 0, 0);
    blobs
        .put(
            layout.description(1, 0, 7),
            Description.encode(level, base, 1, catalog, List.of(), Lineage.UNKNOWN),
            Priority.DURABILITY)
        .join();
    for (long after = 1; after <= EPOCHS; after++) {
      Epoch epoch =
          new Epoch(
              level,
              after,
              after + 1,
              after,
              1,
              "",
              new CatalogUpdate.Whole(catalog),
              List.of(),
              EpochLinks.NONE,
              CutoffLog.EMPTY,
              Lineage.UNKNOWN);
      ByteBuffer header = epoch.encode();
      blobs.put(layout.epoch(epoch, 0, header.remaining(), 7), header, Priority.DURABILITY).join();
    }
    System.out.println(
        "version " + new StoredHistory(blobs).at(0xa, Instant.MAX).orElseThrow().version());
  }
}
