package keystone.store;

import static keystone.store.testing.ColdGraph.VERTICES;
import static keystone.store.testing.ColdGraph.TIME;
import static keystone.store.testing.ColdGraph.ALL_EDGES;
import static keystone.store.testing.ColdGraph.loaded;
import static keystone.store.testing.ColdGraph.maintain;
import static keystone.store.testing.ColdGraph.vertices;
import static java.util.Objects.requireNonNull;
import static keystone.blob.cache.CachingBlobStore.PAGE_BYTES;
import static keystone.store.testing.Reads.IDS;
import static keystone.store.testing.Reads.count;
import static keystone.store.testing.Reads.expand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.DiskCache;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.store.column.Shapes;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadLimits;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.wire.storage.ReadReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks of existence are answered from key pages, which stay in memory. */
final class ColdKeysTest {
  @Test
  void afterAFewChecksOfExistenceNoneIsCold() {
    TestStore test = loaded(300_000);
    ReadSpec exists = ReadSpec.Fetch.EXISTENCE;
    for (long key = 100; key < VERTICES; key += 250) {
      assertThat(count(test.read(exists, vertices(key, key + 1)))).isEqualTo(1);
    }
    assertThat(count(test.read(exists, vertices(VERTICES - 1, VERTICES)))).isEqualTo(1);
    long coldReads = test.store.status().coldReads();

    assertThat(count(test.read(exists, vertices(-VERTICES, 2 * VERTICES)))).isEqualTo(VERTICES);

    assertThat(test.store.status().coldReads()).isEqualTo(coldReads).isLessThan(VERTICES / 400);
  }

  @Test
  void aWindowThatDoesNotFitAnswersChecksOfExistenceFromItsKeys() {
    TestStore test = loaded(300_000);
    test.catalog = TestStore.catalogWith(List.of(new TimeProperty(0, TIME, 9)), List.of());
    test.mergeWhileDue();
    maintain(test);
    long coldReads = test.store.status().coldReads();

    for (long key = 0; key < VERTICES; key += 10) {
      assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(key, key + 1)))).isEqualTo(1);
    }

    assertThat(test.store.status().coldReads() - coldReads).isBetween(1L, VERTICES / 400L);
  }

  @Test
  void keyPagesOutlastListsThatAreReadOnce() {
    TestStore test = loaded(300_000);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 1));
    maintain(test);
    test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, VERTICES));
    for (int from = 0; from < VERTICES; from += 500) {
      test.read(ALL_EDGES, vertices(from, from + 500));
      test.store.maintain();
    }

    int rounds = test.fetchRounds;
    assertThat(count(test.read(ReadSpec.Fetch.EXISTENCE, vertices(0, 2 * VERTICES))))
        .isEqualTo(VERTICES);
    assertThat(test.fetchRounds).isEqualTo(rounds);
  }
}
