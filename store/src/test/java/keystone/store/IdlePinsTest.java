package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.store.tier.TierStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pins that nobody reads must cost the partition's other users next to nothing. */
final class IdlePinsTest {
  private static final int PINS = 16;
  private static final int LOADED = 50;

  private final TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
  private long nextKey;

  @BeforeEach
  void load() {
    test.catalog =
        TestStore.catalogWith(List.of(), List.of(new Index(1, "i", false, 0, List.of(0), 100)));
    put(LOADED);
    test.flush();
  }

  @Test
  void theReferencesThatTheyShareAreHeldAndLoggedOnce() {
    long budget = status().budgetBytes();
    int logged = loggedBytes(test.partition.manifest());
    for (int i = 0; i < PINS; i++) {
      test.pins.add(++test.version);
    }
    test.version++;
    test.flush();

    assertThat(test.partition.manifest().pinned()).hasSize(PINS);
    assertThat(status().budgetBytes()).isEqualTo(budget);
    assertThat(loggedBytes(test.partition.manifest())).isLessThan(logged + 8 * PINS);
  }

  @Test
  void theyAddNoSegmentToWhatOthersReadAndHaveNoneInMemoryUntilTheyAreRead() {
    pinBetweenWrites();
    test.flush();
    status();
    status();
    long unread = status().storedBytes();

    assertThat(test.partition.manifest().segments()).hasSize(1);
    ReadSpec count = new ReadSpec.Scan(0, List.of(), Limit.NONE, Projection.COUNT);
    long expected = LOADED;
    for (long pin : test.pins) {
      assertThat(Reads.count(test.read(count, ReadInput.NONE, pin, List.of(), () -> {})))
          .isEqualTo(++expected);
    }
    assertThat(status().storedBytes()).isGreaterThan(2 * unread);
  }

  @Test
  void aFlushWaitsForTheBlobStoreOnceAndNotForEachOfThem() {
    CompletableFuture<Void> answered = new CompletableFuture<>();
    int[] uploads = {0};
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          @Override
          public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
            uploads[0]++;
            return answered.thenCompose(_ -> super.put(name, content, priority));
          }
        },
        _ -> {});
    pinBetweenWrites();

    CompletableFuture<ManifestEdit> flush = test.startFlush(test.version);
    test.settle();
    int atOnce = uploads[0];
    answered.complete(null);
    test.install(flush);

    assertThat(atOnce).isGreaterThan(PINS).isEqualTo(uploads[0]);
  }

  private void pinBetweenWrites() {
    for (int i = 0; i < PINS; i++) {
      put(1);
      test.pins.add(test.version);
    }
    put(1);
  }

  private void put(int count) {
    test.commit(
        LongStream.range(nextKey, nextKey += count)
            .<Change>mapToObj(
                key -> new Change.PutVertex(VertexId.of(0, key), PropertyMap.EMPTY.with(0, key)))
            .toList());
  }

  private TierStatus status() {
    test.store.maintain();
    test.settle();
    return test.store.status();
  }

  private static int loggedBytes(Manifest manifest) {
    ByteWriter out = new ByteWriter();
    manifest.write(out);
    return out.size();
  }
}
