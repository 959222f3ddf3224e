package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.directory.client.ReadVersion;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply.Status;
import org.junit.jupiter.api.Test;

/** A primary logs nothing that it could not flush, or that no read would look for there. */
class MisfitsTest {
  private static final int PARTITIONS = 2;

  private final SimCluster cluster = new SimCluster(1, 3, PARTITIONS);
  private final TestClient client = cluster.newClient();

  @Test
  void aNegativeTokenOrAnotherPartitionsVertexIsRefused() {
    VertexId own = vertexOf(0);
    for (Change change :
        List.of(
            new Change.PutVertex(vertexOf(1), PropertyMap.EMPTY),
            new Change.AddEdge(
                own, Direction.IN, 0, VertexId.of(Catalog.UNKNOWN, 1), 7, PropertyMap.EMPTY),
            new Change.PutVertex(own, PropertyMap.EMPTY.with(Catalog.UNKNOWN, true)),
            new Change.AddEdge(own, Direction.OUT, Catalog.UNKNOWN, own, 7, PropertyMap.EMPTY))) {
      assertThat(prepare(change)).as("%s", change).isEqualTo(Status.MISFIT);
    }
    assertThat(prepare(new Change.PutVertex(own, PropertyMap.EMPTY))).isEqualTo(Status.PREPARED);
  }

  private static VertexId vertexOf(int partition) {
    return LongStream.iterate(0, key -> key + 1)
        .mapToObj(key -> VertexId.of(1, key))
        .filter(vertex -> vertex.partition(PARTITIONS) == partition)
        .findFirst()
        .orElseThrow();
  }

  private Status prepare(Change change) {
    ReadVersion at = client.await(client.version());
    client.holdSnapshot(at.version());
    return client.await(
        client.prepare(new Prepare(0, client.newId(at), at.version(), List.of(change))));
  }
}
