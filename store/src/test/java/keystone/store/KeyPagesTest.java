package keystone.store;

import static keystone.store.testing.Reads.count;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  @Test
  void stringKeysAreToldFromTheirPrefixesAndExtensions() {
    List<String> keys = new ArrayList<>(List.of("", "é", "x".repeat(9_000)));
    IntStream.range(0, 6_000)
        .mapToObj(n -> "user-" + Integer.toString(3 * n, 2))
        .forEach(keys::add);
    store(Stream.concat(named(keys.stream()), Stream.of(VertexId.of(0, 5))), _ -> true);

    assertThat(existing(named(keys.stream()))).isEqualTo(keys.size());
    assertThat(existing(named(keys.stream().map(key -> key + "1")))).isZero();
    assertThat(existing(LongStream.range(0, 10))).isOne();
  }

  @Test
  void stringKeysAreCheckedWithoutTheirRecords() {
    List<String> keys = IntStream.range(0, 5_000).mapToObj("account-%08d"::formatted).toList();
    store(named(keys.stream()), _ -> true);

    assertThat(existing(named(keys.stream().limit(500)))).isEqualTo(500);
    long footerBytes = test.partition.manifest().segments().getFirst().footerBytes();
    assertThat(test.store.status().coldReads()).isLessThan(25);
    assertThat(test.partition.manifest().sizeBytes() - footerBytes).isLessThan(5_000 * 140);
  }

  private static Stream<VertexId> named(Stream<String> keys) {
    return keys.map(key -> VertexId.of(0, key));
  }

  private void store(long[] keys, long firstDeleted) {
    store(LongStream.of(keys).mapToObj(key -> VertexId.of(0, key)), id -> id.key() < firstDeleted);
  }

  private void store(Stream<VertexId> vertices, Predicate<VertexId> exists) {
    List<VertexId> sorted = vertices.sorted(VertexKey.ORDER).toList();
    test.importSegment(writer -> {
      for (VertexId vertex : sorted) {
        writer.vertex(0, vertex.key(), vertex.text());
        if (exists.test(vertex)) {
          writer.row();
          writer.put(0, "a row of a usual size ".repeat(4));
        } else {
          writer.rowTombstone();
        }
      }
    });
  }

  private long existing(LongStream keys) {
    return existing(keys.mapToObj(key -> VertexId.of(0, key)));
  }

  private long existing(Stream<VertexId> ids) {
    VertexId[] vertices = ids.toArray(VertexId[]::new);
    return count(test.read(ReadSpec.Fetch.EXISTENCE, Reads.of(vertices)));
  }
}
