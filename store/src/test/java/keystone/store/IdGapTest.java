package keystone.store;

import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.expand;
import static keystone.store.testing.Reads.ids;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.VertexId;
import keystone.model.read.Limit;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** A cold long list whose edges came from several leases, under limits of a window a reply. */
final class IdGapTest {
  private static final VertexId HUB = VertexId.of(0, -1);
  private static final int EDGES_PER_LEASE = 42;

  @Test
  void gapsBetweenItsIdsCostFewRoundTrips() {
    assertThat(roundsToRead(1L << 32)).isLessThan(2 * roundsToRead(0));
  }

  private static int roundsToRead(long gap) {
    TestStore test =
        new TestStore(
            new StoreSettings(
                0, new SegmentLimits(128, 4, 6, 256, 2), new ReadLimits(16, 128, 4 << 10)));
    List<Long> ids =
        LongStream.range(0, 4 * EDGES_PER_LEASE)
            .mapToObj(number -> number + number / EDGES_PER_LEASE * gap)
            .toList();
    test.importSegment(writer -> {
      writer.vertex(HUB.label(), HUB.key(), null);
      writer.row();
      ids.forEach(id -> writer.edge(Direction.OUT, 0, 0, id, null, id));
    });

    assertThat(ids(test.read(expand(IDS, Limit.NONE), Reads.of(HUB))))
        .containsExactlyInAnyOrderElementsOf(ids);
    return test.fetchRounds;
  }
}
