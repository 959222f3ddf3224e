package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.directory.client.ReadVersion;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import keystone.node.SimCluster.Machine;
import keystone.store.StoreSettings;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.page.BlobSink;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import keystone.wire.storage.HotDataRequest;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition that is mostly cold, on nodes with no disk cache, has a few hot vertices (P8d). */
final class HotDataTest {
  private static final int VERTICES = 20_000;
  private static final int HOT = 50;

  private final SimCluster cluster = new SimCluster(5, 4, 1);
  private final Ledger ledger = new Ledger(cluster);
  private long queriesOfBucket;

  @BeforeEach
  void loadAndReadTheHotVertices() {
    cluster.storeSettings = StoreSettings.withMemory(256 << 10);
    for (Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> counting(store);
      machine.restart();
    }
    cluster.settle();
    cluster.runFor(10_000);
    load();
    assertThat(missesOfRead(0)).isGreaterThan(HOT / 2);
    assertThat(missesOfRead(0)).isZero();
    cluster.runFor(3_000);
  }

  @Test
  void aSuccessorAnswersThemWithoutTheBucket() {
    Machine first = cluster.primaryOf(0);

    first.process.kill();
    cluster.simulation.runUntil(() -> !cluster.primaryOf(0).equals(first), SimCluster.PATIENCE);

    assertThat(missesOfRead(0)).isZero();
    assertThat(missesOfRead(1)).as("those that were not hot").isGreaterThan(HOT / 2);
  }

  @Test
  void soDoesOneThatCameAfterThem() {
    for (int failure = 0; failure < 2; failure++) {
      Machine primary = cluster.primaryOf(0);
      assertThat(missesOfRead(0)).isZero();
      cluster.runFor(15_000);

      primary.process.kill();
      cluster.simulation.runUntil(() -> !cluster.primaryOf(0).equals(primary), SimCluster.PATIENCE);
    }

    assertThat(missesOfRead(0)).isZero();
  }

  @Test
  void aMoveWaitsUntilItsDestinationHasThem() {
    long lostUntilNanos = cluster.simulation.nowNanos() + Duration.ofSeconds(2).toNanos();
    cluster
        .simulation
        .network()
        .setTap((_, _, sent) ->
            !(sent instanceof HotDataRequest) || cluster.simulation.nowNanos() > lostUntilNanos);
    Machine first = cluster.primaryOf(0);
    Machine spare = cluster.movePrimaryToASpare(0);

    cluster.runFor(2_800);
    assertThat(cluster.primaryOf(0)).isSameAs(first);
    cluster.simulation.runUntil(() -> cluster.primaryOf(0).equals(spare), SimCluster.PATIENCE);

    assertThat(missesOfRead(0)).isZero();
  }

  @Test
  void butNotForAPrimaryThatNeverTells() {
    cluster.simulation.network().setTap((_, _, sent) -> !(sent instanceof HotDataRequest));
    Machine spare = cluster.movePrimaryToASpare(0);

    cluster.runFor(7_500);

    assertThat(cluster.primaryOf(0)).isSameAs(spare);
  }

  /** Each vertex has as many edges as its key's last digit, plus one. */
  private void load() {
    TestClient client = ledger.client;
    long session = client.await(client.version()).session();
    String name = new BucketLayout(cluster.image().clusterId(), 0).importPrefix(session, 0) + 0;
    BlobSink sink = new BlobSink(cluster.blobs, name, Priority.BACKGROUND, CompletableFuture::join);
    SegmentWriter writer = new SegmentWriter(sink, Catalog.EMPTY, SegmentLimits.DEFAULT, Age.ANY);
    List<VertexId> vertices =
        LongStream.range(0, VERTICES)
            .mapToObj(key -> VertexId.of(1, key))
            .sorted(VertexId.BY_HASH)
            .toList();
    for (VertexId vertex : vertices) {
      writer.vertex(1, vertex.key(), null);
      for (long far = 0; far <= vertex.key() % 10; far++) {
        writer.edge(Direction.OUT, 0, 1, far, null, 10 * vertex.key() + far);
        writer.put(0, "x".repeat(20));
      }
    }
    List<Change> attach = List.of(writer.finish().attachment(VertexId.of(1, 0)));
    assertThat(client.await(client.write(Map.of(0, attach)))).isPositive();
    cluster.runFor(10_000);
  }

  /** Has the primary count the edges of one set of vertices, and checks its answer. */
  private long missesOfRead(int set) {
    VertexColumn vertices = new VertexColumn(HOT);
    for (int key = set * HOT; key < (set + 1) * HOT; key++) {
      vertices.add(VertexId.of(1, key));
    }
    long before = queriesOfBucket;
    ReadVersion at = ledger.client.await(ledger.client.version());
    ReadReply reply =
        ledger.client.await(ledger.read(at, at.image().placement(0).primary(), vertices, Map.of()));
    Rows rows = reply.rows();
    int[] degrees = new int[HOT];
    for (int group = 0; group < rows.groupCount(); group++) {
      degrees[rows.input(group)] += rows.end(group) - rows.start(group);
    }
    assertThat(degrees).isEqualTo(IntStream.range(0, HOT).map(row -> row % 10 + 1).toArray());
    return queriesOfBucket - before;
  }

  private BlobStore counting(BlobStore store) {
    return new ForwardingBlobStore(store) {
      @Override
      public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
        queriesOfBucket += urgency.priority().isAwaited() ? 1 : 0;
        return super.get(name, offset, length, urgency);
      }
    };
  }
}
