package keystone.store;

import static java.util.Objects.requireNonNull;
import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.DEGREE;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.store.manifest.Manifest;
import keystone.store.read.ReadTask;
import keystone.store.testing.TestStore;
import keystone.store.tier.TierStatus;
import org.junit.jupiter.api.Test;

/** What is kept in memory when the data does not fit. */
final class TiersTest {
  @Test
  void whatOnlyAPinNeedsGivesUpItsMemory() {
    // The share for spare footers has room for the live ones, and not for the pinned one too.
    TestStore test = loaded(1_100_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 1)), List.of());
    long pinned = test.version;
    test.pins.add(pinned);
    test.commit(List.of(new Change.PutVertex(VertexId.of(0, VERTICES), PropertyMap.EMPTY)));
    test.flush();
    test.mergeWhileDue();
    maintain(test);
    long withPin = test.store.status().footerBytes();
    assertThat(count(test.read(ALL_EDGES, vertices(0, 10), pinned, List.of(), () -> {})))
        .isEqualTo(10 * DEGREE);

    test.pins.clear();
    test.partition.install(test.partition.manifest().keepingPinned(_ -> false));
    maintain(test);

    assertThat(withPin).isEqualTo(test.store.status().footerBytes());
  }

  @Test
  void aFlushAndItsSwitchDoNotWaitForTheDiskCacheToFill() {
    TestStore test = loaded(300_000);
    CachingBlobStore plain = CachingBlobStore.none(test.blobs);
    BlobStore filling =
        (BlobStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CachingBlobStore.class},
                (_, method, arguments) ->
                    method.getName().equals("keep")
                        ? new CompletableFuture<>()
                        : method.invoke(plain, arguments));
    Manifest manifest = test.partition.manifest();
    test.store = new Store(filling, test.settings, test.process);
    test.partition = test.store.newPartition(0, 1);
    test.partition.install(manifest);
    test.catalog =
        TestStore.catalogWith(List.of(), List.of(new Index(1, "i", false, 0, List.of(TIME), 100)));
    PropertyMap row = new PropertyMap(new int[] {TIME}, new Object[] {7L});
    test.commit(
        LongStream.range(0, 2_000)
            .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(0, VERTICES + key), row))
            .toList());

    Manifest next = requireNonNull(test.await(test.startFlush(test.version)).applyTo(manifest));
    CompletableFuture<Void> warmed = test.store.warmAdded(test.partition, next);
    test.settle();

    assertThat(next.objectNames()).anyMatch(name -> name.endsWith(".idx"));
    assertThat(warmed).isCompleted();
  }

  @Test
  void aStandbyGivesUpItsFooterUntilItIsRead() {
    TestStore test = loaded(300_000);
    long footerBytes = test.store.status().footerBytes();
    assertThat(footerBytes).isPositive();

    test.store.setStandby(test.partition.id(), true);
    maintain(test);
    assertThat(test.store.status().footerBytes()).isZero();

    ReadTask withdrawn = test.newTask(ALL_EDGES, vertices(0, 50));
    assertThat(test.store.newReader().read(withdrawn)).isNull();
    withdrawn.cancel();
    test.settle();
    assertThat(test.store.status().footerBytes()).isZero();

    assertThat(count(test.read(ALL_EDGES, vertices(0, 50)))).isEqualTo(50 * DEGREE);
    assertThat(test.store.status().footerBytes()).isEqualTo(footerBytes);
  }

  @Test
  void popularListsSurviveASweepOfAllTheOthers() {
    TestStore test = loaded(300_000);
    for (int i = 0; i < 5; i++) {
      test.read(ALL_EDGES, vertices(0, 200));
    }

    assertThat(count(test.read(ALL_EDGES, vertices(200, 5000)))).isEqualTo(4800 * DEGREE);
    long coldReads = test.store.status().coldReads();
    test.read(ALL_EDGES, vertices(0, 200));

    TierStatus status = test.store.status();
    assertThat(status.coldReads() - coldReads).isLessThan(5);
    assertThat(status.footerBytes() + status.residentBytes() + status.cacheBytes())
        .isLessThanOrEqualTo(300_000);
  }

  @Test
  void aHopThatLacksFewOfItsListsGoesBeforeColdOnes() {
    TestStore test = loaded(300_000);
    Set<Priority> asked = new HashSet<>();
    test.restart(
        new ForwardingBlobStore(test.blobs) {
          @Override
          public CompletableFuture<byte[]> get(String name, long at, int length, Urgency urgency) {
            asked.add(urgency.priority());
            return super.get(name, at, length, urgency);
          }
        },
        _ -> {});
    maintain(test);

    asked.clear();
    test.read(ALL_EDGES, vertices(0, 100));
    assertThat(asked).containsExactly(Priority.QUERY);

    asked.clear();
    test.read(ALL_EDGES, vertices(0, 110));
    assertThat(asked).containsExactly(Priority.LOOKUP);
  }

  @Test
  void smallRowsAreCachedWithTheirNeighbours() {
    TestStore test = loaded(600_000);
    ReadSpec rows =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
    assertThat(count(test.read(rows, vertices(0, VERTICES / 2)))).isEqualTo(VERTICES / 2);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(rows, vertices(VERTICES / 2, 2 * VERTICES))))
        .isEqualTo(VERTICES / 2);

    assertThat(test.store.status().coldReads() - coldReads).isLessThan(VERTICES / 100);
  }
}
