package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.Rank;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.simkit.SimNetwork.Uplink;
import keystone.store.StoreSettings;
import org.junit.jupiter.api.Test;

/** Each disk cache has room only for the partitions that its node serves (P12). */
final class StandInTest {
  private final SimCluster cluster = new SimCluster(5, 3, 1);
  private final List<Object> copiedToDisk = new ArrayList<>();

  @Test
  void itCopiesOldDataOnlyOnceTheBenchedPrimaryIsDead() {
    cluster.storeSettings = StoreSettings.withMemory(0);
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> watched(store);
      machine.restart();
    }
    Ledger ledger = new Ledger(cluster);
    // Enough flushes for a merge, whose output counts as old.
    PropertyMap row = PropertyMap.EMPTY.with(0, "x".repeat(600));
    for (long from = -1_000; from < 0; from += 100) {
      List<Change> rows =
          LongStream.range(from, from + 100)
              .<Change>mapToObj(key -> new Change.PutVertex(VertexId.of(1, key), row))
              .toList();
      ledger.client.await(ledger.client.write(Map.of(0, rows)));
      cluster.runFor(1_000);
    }
    cluster.runFor(10_000);
    List<String> old = cluster.objects();
    SimCluster.Machine first = cluster.primaryOf(0);
    copiedToDisk.clear();

    cluster.simulation.network().setUplink(first.name, new Uplink(MILLISECONDS.toNanos(60), 0));
    ledger.write(3);
    cluster.runFor(5_000);
    assertThat(cluster.primaryOf(0)).isNotSameAs(first);
    assertThat(copiedToDisk).doesNotContainAnyElementsOf(old);

    first.process.kill();
    cluster.runFor(3_000);
    assertThat(copiedToDisk).containsAnyElementsOf(old);
  }

  /** A cache with no room, which notes the objects that it is asked to keep as served. */
  private BlobStore watched(BlobStore store) {
    CachingBlobStore full = CachingBlobStore.none(store);
    return (BlobStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CachingBlobStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("keep") && arguments[2].equals(Rank.SERVED)) {
                copiedToDisk.add(arguments[0]);
              }
              return method.invoke(full, arguments);
            });
  }
}
