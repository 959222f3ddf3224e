package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.change.Change;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.read.ReadLimits;
import keystone.store.segment.SegmentLimits;
import keystone.store.testing.TestStore;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The scan from which a proxy builds its filter of outliers. */
class OutlierScanTest {
  private static final int FLAG = 0;
  private static final int NOTE = 1;
  private static final Catalog INDEXED =
      TestStore.catalogWith(List.of(), List.of(new Index(1, "flag", false, 0, List.of(FLAG), 100)));
  private static final List<@Nullable Object> COMMON = Arrays.asList(false, "open", null);
  private static final List<@Nullable Object> ANY =
      Arrays.asList(false, true, "open", "opened", null, 0L, List.of(false), "long".repeat(2000));

  static LongStream seeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void givesEveryOutlierThroughFlushesAndMerges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Object common = COMMON.get((int) (seed % COMMON.size()));
    TestStore test =
        new TestStore(
            new StoreSettings(
                random.nextBoolean() ? 0 : 1 << 30,
                new SegmentLimits(300, 8, 12, 2000, 4),
                new ReadLimits(50, 600, 400)));
    Map<VertexId, @Nullable Object> values = new HashMap<>();
    for (int round = 0; round < 12; round++) {
      test.catalog = random.nextInt(4) == 0 ? Catalog.EMPTY : INDEXED;
      for (int i = 0; i < 60; i++) {
        int key = random.nextInt(300);
        VertexId vertex = key % 2 == 0 ? VertexId.of(0, key) : VertexId.of(0, "k" + key);
        Object value = random.nextInt(20) == 0 ? ANY.get(random.nextInt(ANY.size())) : common;
        test.commit(List.of(change(vertex, value, values.containsKey(vertex))));
        values.put(vertex, value);
      }
      if (random.nextBoolean()) {
        test.flush();
        test.mergeWhileDue();
      }
      Set<Long> found = scan(test, common);
      values.forEach((vertex, value) ->
          assertThat(Objects.equals(value, common) || found.contains(vertex.hash()))
              .as("%s has %s", vertex, value)
              .isTrue());
    }
  }

  /** Its outliers may have been listed before the filter began to listen (R11c). */
  @Test
  void givesAnOutlierThatIsStillPending() {
    TestStore test = new TestStore(StoreSettings.withMemory(0));
    test.catalog = INDEXED;
    VertexId vertex = VertexId.of(0, 1);
    test.commit(List.of(change(vertex, false, false)));
    test.flush();
    assertThat(scan(test, false)).isEmpty();

    test.partition.prepare(test.newId(), List.of(change(vertex, true, true)));
    assertThat(scan(test, false)).containsExactly(vertex.hash());
  }

  @Test
  void readsLittleOfColdDataAndGivesLittleElse() {
    TestStore test = new TestStore(StoreSettings.withMemory(0));
    test.catalog = INDEXED;
    List<Change> changes = new ArrayList<>();
    Set<Long> flagged = new HashSet<>();
    for (int key = 0; key < 30_000; key++) {
      VertexId vertex = VertexId.of(0, key);
      PropertyMap row = PropertyMap.EMPTY.with(NOTE, "x".repeat(100) + key);
      changes.add(new Change.PutVertex(vertex, row.with(FLAG, key % 100 == 0)));
      if (key % 100 == 0) {
        flagged.add(vertex.hash());
      }
    }
    test.commit(changes);
    test.flush();
    test.restart();
    test.settle();

    long coldReads = test.store.status().coldReads();
    assertThat(scan(test, false)).isEqualTo(flagged);
    assertThat(test.store.status().coldReads() - coldReads).isBetween(1L, 10L);
  }

  private static Change change(VertexId vertex, @Nullable Object value, boolean exists) {
    PropertyMap patch = PropertyMap.EMPTY.with(FLAG, value);
    return exists
        ? new Change.PatchVertex(vertex, patch, false)
        : new Change.PutVertex(vertex, PropertyMap.EMPTY.patched(patch));
  }

  private static Set<Long> scan(TestStore test, @Nullable Object common) {
    ReadSpec spec =
        new ReadSpec.Scan(
            0,
            List.of(new Filter(FLAG, Comparison.MAY_DIFFER, common)),
            Limit.NONE,
            new Projection(true, false, new int[0], false, false));
    Set<Long> hashes = new HashSet<>();
    for (ReadReply reply : test.read(spec, ReadInput.NONE)) {
      for (int row = 0; row < reply.rows().size(); row++) {
        hashes.add(reply.rows().vertices().hash(row));
      }
    }
    return hashes;
  }
}
