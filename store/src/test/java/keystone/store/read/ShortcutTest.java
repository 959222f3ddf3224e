package keystone.store.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.StoreSettings;
import keystone.store.column.Chunk;
import keystone.store.testing.ColdGraph;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;

/** The search for a bound has an allowance, and what it finds travels in the cursor. */
final class ShortcutTest {
  private static final int EDGES = 50_000;
  private static final int AMOUNT = 0;
  private static final int TIME = 1;
  private static final ReadSpec LARGEST =
      new ReadSpec.EdgeScan(
          0,
          false,
          List.of(new Filter(AMOUNT, Comparison.IS_NOT_NULL, null)),
          new Limit(5000, AMOUNT, true, true),
          new Projection(false, false, new int[] {AMOUNT}, false, false));

  @Test
  void aHubsListIsNotWalkedOnceForEachOfItsLargestEdges() {
    TestStore test = new TestStore(StoreSettings.withMemory(1 << 30));
    test.catalog =
        TestStore.catalogWith(
            List.of(new TimeProperty(0, TIME)),
            List.of(new Index(1, "amounts", true, 0, List.of(AMOUNT), 100)));
    VertexId hub = VertexId.of(0, 0);
    test.commit(
        LongStream.range(0, EDGES)
            .mapToObj(id ->
                new Change.AddEdge(
                    hub,
                    Direction.OUT,
                    0,
                    hub,
                    id + 1,
                    PropertyMap.EMPTY.with(AMOUNT, id).with(TIME, id * 7919 % EDGES)))
            .toList());
    test.flush();
    ColdGraph.maintain(test);

    ReadTask task = test.newTask(LARGEST, ReadInput.NONE);
    ReadReply reply = test.store.newReader().read(task);

    assertThat(Objects.requireNonNull(reply).rows().size()).isEqualTo(5000);
    int pages = EDGES / Chunk.MAX_ROWS;
    assertThat(task.youngPages).isBetween(pages, 200 * pages);
  }

  @Test
  void aCursorStartsAndEndsAsThatOfRelease030() {
    Position position = Position.atHash(7, 3);
    ByteWriter out = new ByteWriter();
    position.write(out);
    byte[] start = out.toArray();
    out.writeByte(2);
    Resumption full = new Resumption(position, 2, true, "bound");

    assertThat(Resumption.decode(out.toArray(), LARGEST))
        .isEqualTo(new Resumption(position, 2, false, null));
    assertThat(full.encode(LARGEST)).startsWith(start).endsWith(2);
    assertThat(Resumption.decode(full.encode(LARGEST), LARGEST)).isEqualTo(full);
  }
}
