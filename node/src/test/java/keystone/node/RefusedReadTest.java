package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.wire.directory.CopyId;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** A read that a node cannot answer fails by itself, and says why. */
class RefusedReadTest {
  private static final VertexId VERTEX = VertexId.of(0, 1);

  private final SimCluster cluster = new SimCluster(1, 3, 1);
  private final TestClient client = cluster.newClient();

  @Test
  void oneThatIsTooLargeIsRefusedAndTheNodeStillSaysThatItIsResident() {
    Change large = new Change.PutVertex(VERTEX, PropertyMap.EMPTY.with(0, new byte[18 << 20]));

    ReadReply reply = read(List.of(large), ReadCursor.START);

    assertThat(reply.refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.TOO_LARGE));
    assertThat(reply.resident()).isTrue();
  }

  @Test
  void oneThatThrowsIsNotCalledAnOutageAndTheNextIsAnswered() {
    Change own = new Change.PutVertex(VERTEX, PropertyMap.EMPTY);

    assertThat(read(List.of(own), new ReadCursor(0, new byte[1])).refused())
        .containsExactly(new ReadReply.Refusal(0, ReadReply.Reason.FAILED));
    assertThat(read(List.of(own), ReadCursor.START).rows().size()).isEqualTo(1);
  }

  private ReadReply read(List<Change> own, ReadCursor cursor) {
    long version = client.await(client.version()).version();
    CopyId copy = cluster.image().placement(0).primary();
    return client.await(
        client.read(
            cluster.image().node(copy.node()).readAddress(),
            id ->
                new Read(
                    id,
                    version,
                    0,
                    1000,
                    false,
                    new ReadSpec.Fetch(List.of(), Projection.EVERYTHING),
                    ReadInput.of(VertexColumn.of(VERTEX)),
                    new int[0],
                    cluster.image().process(copy),
                    new int[] {copy.serial()},
                    Map.of(),
                    own,
                    cursor)));
  }
}
