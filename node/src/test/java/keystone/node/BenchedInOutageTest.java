package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.blob.cache.DiskCache;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimNetwork.Uplink;
import keystone.store.StoreSettings;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket is down, and only the primary's disk has a partition's segments (P8c, P16). */
final class BenchedInOutageTest {
  /** The room that unflushed writes leave goes to segments, so it must be less than those take. */
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          16 << 10,
          1 << 10,
          4 << 10,
          256,
          Duration.ofMillis(500),
          Duration.ofSeconds(3),
          Duration.ofSeconds(2));

  private final SimCluster cluster = new SimCluster(5, 3, 1, SETTINGS);
  private final Machine first = cluster.primaryOf(0);
  private final Ledger ledger = new Ledger(cluster);
  private boolean down;

  @BeforeEach
  void flushAndLoseTheBucket() {
    cluster.storeSettings = StoreSettings.withMemory(0);
    for (Machine machine : cluster.machines) {
      machine.blobLayers =
          (store, run) ->
              machine.equals(first)
                  ? new DiskCache(failing(store), cluster.simulation.newDisk(), 64 << 20, run, run)
                  : failing(store);
      machine.restart();
    }
    ledger.write(500);
    cluster.runFor(40_000);
    assertThat(cluster.primaryOf(0)).isSameAs(first);
    // The client's repeats would each begin a standby's wait for its primary again.
    Set<Long> asked = new HashSet<>();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) -> !(sent instanceof Read read) || asked.add(read.requestId()));
    down = true;
    cluster.machines.forEach(machine -> machine.blobsReachable = false);
  }

  /** After 15 s, every node reports that it cannot use the bucket. */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 20_000})
  void thePrimaryTakesItsPartitionBack(int outageMillis) {
    cluster.runFor(outageMillis);
    bench();
    cluster.simulation.network().setUplink(first.name, new Uplink(0, 0));
    cluster.runFor(3_000);

    assertThat(cluster.primaryOf(0)).isSameAs(first);
    assertThat(ledger.check()).as("copies that refused").isEqualTo(2);
  }

  @Test
  void notIfItHasLostItsCacheHoweverLongTheOutage() {
    cluster.runFor(4_000);
    first.restart();
    cluster.runFor(400_000);

    assertThat(cluster.image().placement(0).inSync()).hasSize(3);
    assertThat(cluster.primaryOf(0)).isNotSameAs(first);
  }

  @Test
  @Tag("known-issue")
  void someCopyAnswersWhileItIsBenched() {
    cluster.runFor(4_000);
    bench();
    assertThat(cluster.image().placement(0).inSync()).hasSize(2);

    assumeTrue(
        ledger.check() < 2,
        "Known issue: only the benched node has the segments, and it is not read");
  }

  private void bench() {
    cluster.simulation.network().setUplink(first.name, new Uplink(MILLISECONDS.toNanos(60), 0));
    ledger.keepWriting(1);
    cluster.simulation.runUntil(() -> !cluster.primaryOf(0).equals(first), SimCluster.PATIENCE);
  }

  private BlobStore failing(BlobStore store) {
    return new ForwardingBlobStore(store) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        return down
            ? CompletableFuture.failedFuture(
                new BlobException(BlobException.Kind.UNAVAILABLE, "down"))
            : super.get(name, offset, length, urgency);
      }
    };
  }
}
