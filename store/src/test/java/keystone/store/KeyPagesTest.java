package keystone.store;

import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import keystone.model.VertexId;
import keystone.model.read.ReadSpec;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import org.junit.jupiter.api.Test;

/** Whether vertices exist, as cold segments answer it from their pages of keys. */
class KeyPagesTest {
  private final TestStore test = new TestStore(StoreSettings.withMemory(0));

  @Test
  void keysOfAnySpreadAreFoundAndTheirNeighboursAreNot() {
    LongStream ends = LongStream.of(Long.MIN_VALUE, Long.MIN_VALUE + 2, 0, Long.MAX_VALUE - 1);
    LongStream dense = LongStream.range(1, 700).map(key -> 2 * key);
    LongStream scattered = new Random(1).longs(1500).map(key -> key & ~1);
    long[] keys = LongStream.concat(ends, LongStream.concat(dense, scattered)).toArray();
    store(keys, Long.MAX_VALUE);

    assertThat(existing(LongStream.of(keys))).isEqualTo(keys.length);
    assertThat(existing(LongStream.of(keys).map(key -> key + 1))).isZero();
  }

  @Test
  void aTombstoneBesideThePagesHidesAnOlderRow() {
    store(LongStream.range(0, 1000).toArray(), Long.MAX_VALUE);
    store(LongStream.range(0, 500).toArray(), 400);

    assertThat(existing(LongStream.range(400, 500))).isZero();
    assertThat(existing(LongStream.range(0, 2000))).isEqualTo(900);
  }

  private void store(long[] keys, long firstDeleted) {
    List<VertexId> sorted =
        LongStream.of(keys).mapToObj(key -> VertexId.of(0, key)).sorted(VertexKey.ORDER).toList();
    test.importSegment(writer -> {
      for (VertexId vertex : sorted) {
        writer.vertex(0, vertex.key(), null);
        if (vertex.key() < firstDeleted) {
          writer.row();
        } else {
          writer.rowTombstone();
        }
      }
    });
  }

  private long existing(LongStream keys) {
    VertexId[] vertices = keys.mapToObj(key -> VertexId.of(0, key)).toArray(VertexId[]::new);
    return count(test.read(ReadSpec.Fetch.EXISTENCE, Reads.of(vertices)));
  }
}
