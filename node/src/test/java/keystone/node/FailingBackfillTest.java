package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.lease.Markers;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.SessionCommand;
import keystone.wire.storage.NodeStatus;
import org.junit.jupiter.api.Test;

/** An index build that keeps failing is tried less and less often, and merges must not be. */
final class FailingBackfillTest {
  /** It makes the first segment too large for a flush to absorb. */
  private static final String PADDING = "x".repeat(400);

  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();
  private long nextKey;

  @Test
  void mergesGoOn() {
    for (SimCluster.Machine machine : cluster.machines) {
      machine.blobLayers = (store, _) -> new RefusingBackfills(store);
      machine.restart();
    }
    cluster.settle();
    client.submit(new SessionCommand.MakeTokens(List.of("A", "B"), List.of(), List.of("p", "q")));
    write(4_000);
    client.submit(new IndexCommand.CreateIndex("i", false, 1, List.of(0)));
    cluster.runFor(70_000);
    assertThat(work().trouble().orElse("")).contains("index build of partition 0");
    long before = work().merges();

    for (int i = 0; i < 30; i++) {
      write(200);
    }

    assertThat(work().merges()).isGreaterThan(before);
  }

  private NodeStatus.Work work() {
    return client.await(cluster.primaryOf(0).node.status()).work();
  }

  private void write(int count) {
    for (int done = 0; done < count; done += 200) {
      List<Change> changes =
          LongStream.range(nextKey, nextKey + 200)
              .<Change>mapToObj(key ->
                  new Change.PutVertex(
                      VertexId.of(1, key), PropertyMap.EMPTY.with(0, key).with(1, PADDING)))
              .toList();
      nextKey += 200;
      assertThat(client.await(client.write(Map.of(0, changes)))).isPositive();
      cluster.runFor(300);
    }
  }

  /** Refuses the index files of jobs that have written no segment. */
  private static final class RefusingBackfills extends Origin {
    private final Set<Long> jobs = new HashSet<>();

    RefusingBackfills(BlobStore store) {
      super(store);
    }

    @Override
    public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
      if (name.endsWith(".seg")) {
        jobs.add(BucketLayout.jobOf(name));
      }
      return Markers.isMarkerOrVote(name) || jobs.contains(BucketLayout.jobOf(name))
          ? super.put(name, content, priority)
          : CompletableFuture.failedFuture(new BlobException(BlobException.Kind.REJECTED, "no"));
    }
  }
}
