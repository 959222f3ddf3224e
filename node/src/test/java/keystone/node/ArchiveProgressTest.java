package keystone.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.Endpoint;
import keystone.blob.Urgency;
import keystone.directory.client.HistoryClient;
import keystone.node.SimCluster.Machine;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import keystone.simkit.SimProcess;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.ReadChanges;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive and checkpoints keep up whenever the cluster serves and the bucket answers (A13). */
final class ArchiveProgressTest {
  private static final NodeSettings SETTINGS =
      NodeSettings.tiny().with(HistorySettings.within(Duration.ofDays(7), null));

  private final Map<String, Integer> readsOfChanges = new HashMap<>();

  /** A cluster that is being written to, once its archive has begun. */
  private static final class Watched {
    final SimCluster cluster;
    final Ledger ledger;
    final HistoryClient directory;

    Watched(SimCluster cluster, int writers) {
      this.cluster = cluster;
      cluster.settle();
      ledger = new Ledger(cluster);
      SimProcess process = ledger.client.process;
      directory = new HistoryClient(process, process, SimCluster.DIRECTORY, () -> 0);
      cluster.runFor(5_000);
      assertThat(look().state().isArchiving()).isTrue();
      ledger.keepWriting(writers);
    }

    HistoryReply look() {
      return ledger.client.await(directory.look());
    }

    void assertArchivesWithin(int seconds) {
      long committed = ledger.committed();
      long changedAt = look().changedAt();
      cluster.runFor(seconds * 1_000L);
      assertThat(ledger.committed()).isGreaterThan(committed);
      assertThat(look().state().archive().frontier()).isGreaterThanOrEqualTo(changedAt);
    }

    void assertTakesACheckpoint() {
      ledger.client.await(directory.apply(new HistoryCommand.Take("mine", 3600)));
      cluster.runFor(10_000);
      assertThat(look().state().named("mine").orElseThrow().isReady()).as("ready").isTrue();
    }

    /** Counts from the coordinator. */
    Machine machine(int number) {
      List<Machine> all = cluster.machines;
      return all.get((all.indexOf(cluster.primaryOf(0)) + number) % all.size());
    }

    /** Only history's requests are lost, so that no change of placements comes to its aid. */
    void cut(String links) {
      List<Set<String>> pairs =
          List.of(links.split(" ", -1)).stream()
              .map(link ->
                  Set.of(machine(link.charAt(0) - '0').name, machine(link.charAt(2) - '0').name))
              .toList();
      cluster
          .simulation
          .network()
          .setTap((from, to, message) ->
              !(message instanceof ReadChanges
                      || message instanceof ShardOrder
                      || message instanceof PinnedManifests.Request)
                  || !pairs.contains(Set.copyOf(List.of(from, to))));
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 0-1", "3, 0-2", "4, 0-1 2-3", "6, 0-1 0-2 0-3 0-4", "20, 0-1 2-3 4-5 6-7 8-9"})
  void theArchiveGoesRoundCutLinks(int nodes, String links) {
    Watched watched = new Watched(new SimCluster(1, nodes, 4 * nodes, SETTINGS), 1);

    watched.cut(links);

    watched.assertArchivesWithin(60);
    watched.assertArchivesWithin(10);
  }

  @Test
  void oneCutLinkSoonCostsNoTime() {
    Watched watched = new Watched(new SimCluster(1, 3, 12, SETTINGS), 1);

    watched.cut("0-1");

    watched.assertArchivesWithin(15);
    watched.assertArchivesWithin(2);
  }

  @Test
  void aCheckpointGoesRoundACutLink() {
    NodeSettings rareFlushes = NodeSettings.withMemory(64 << 20).with(SETTINGS.history());
    Watched watched = new Watched(new SimCluster(1, 3, 12, rareFlushes), 1);

    watched.cut("0-1");

    watched.assertTakesACheckpoint();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theArchiveGoesRoundANodeThatLacksTheBucket(int node) {
    Watched watched = new Watched(new SimCluster(1, 3, 12, SETTINGS), 1);

    watched.machine(node).blobsReachable = false;

    watched.assertArchivesWithin(30);
    watched.assertArchivesWithin(3);
  }

  @Test
  void theArchiveKeepsUpWithAnyRateOfFlushes() {
    flushingBehindReadsOf(3_000).assertArchivesWithin(8);
  }

  @Test
  void anEpochsWorkDoesNotGrowWithTheFlushes() {
    flushingBehindReadsOf(1_000).assertArchivesWithin(4);

    assertThat(readsOfChanges.size()).isGreaterThan(500);
    assertThat(readsOfChanges.values().stream().filter(reads -> reads > 1).count())
        .as("spills that were confirmed again")
        .isLessThan(readsOfChanges.size() / 20);
  }

  private Watched flushingBehindReadsOf(long millis) {
    SimCluster cluster =
        new SimCluster(
            1,
            12,
            96,
            SETTINGS,
            machines ->
                machines.forEach(machine -> {
                  machine.blobLayers =
                      (store, process) -> slowToReadChanges(store, process, millis);
                  machine.restart();
                }));
    Watched watched = new Watched(cluster, 30);

    cluster.runFor(12_000);
    return watched;
  }

  private BlobStore slowToReadChanges(BlobStore store, SimProcess process, long millis) {
    return new Origin(store) {
      @Override
      public List<Endpoint> endpoints() {
        return List.of(new Endpoint("", "the blob store", this));
      }

      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        if (!name.contains("/changes/")) {
          return super.get(name, offset, length, urgency);
        }
        readsOfChanges.merge(name, 1, Integer::sum);
        process.schedule(MILLISECONDS.toNanos(millis), () -> due.complete(true));
        return due.thenCompose(_ -> super.get(name, offset, length, urgency));
      }
    };
  }
}
