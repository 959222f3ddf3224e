package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.catalog.IndexKind;
import keystone.model.catalog.IndexType;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.search.Search;
import keystone.model.search.Trigrams;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.testing.ColdGraph;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Counts the bucket's round trips for each kind of cold read. A limit or an index must not make a
 * read much longer than the plain scan, and no reply may take long, since a proxy waits for each.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ColdTripsTest {
  private static final int VERTICES = 60_000;
  private static final int HUB_EDGES = 20_000;
  private static final int AMOUNT = 0;
  private static final int RARE = 1;
  private static final int NAME = 2;
  private static final int NOTE = 3;
  private static final long TRIP_NANOS = 50_000_000;

  /** At 200 ms each, these are under half of what a proxy waits. */
  private static final int MOST_TRIPS_A_REPLY = 45;

  private static final IndexType TEXT = IndexKind.TEXT.configured(Map.of());
  private static final Filter IS_RARE = new Filter(RARE, Comparison.EQUAL, true);
  private static final Filter IS_SMALL = new Filter(AMOUNT, Comparison.LESS, VERTICES / 6L);
  private static final Filter HAS_AMOUNT = new Filter(AMOUNT, Comparison.IS_NOT_NULL, null);
  private static final Filter IS_NEVER = new Filter(NAME, Comparison.EQUAL, "name");
  private static final Filter EARLY_KEY = new Filter(Filter.KEY, Comparison.LESS, VERTICES / 10L);
  private static final Filter MANY_HITS =
      new Search(TEXT, List.of(NAME), Trigrams.containing("me1")).asFilter();
  private static final Filter IS_A_HIT = new Filter(NAME, Comparison.EQUAL, "me1");
  private static final Projection AMOUNTS =
      new Projection(true, false, new int[] {AMOUNT}, false, false);

  private final Graph whole = new Graph(1);
  private final Graph divided = new Graph(32);

  record Case(boolean edges, List<Filter> filters, int orderBy) {
    ReadSpec with(Limit limit) {
      return edges
          ? new ReadSpec.EdgeScan(0, false, filters, limit, AMOUNTS)
          : new ReadSpec.Scan(0, filters, limit, AMOUNTS);
    }
  }

  /** What a read took, and the values of its rows by which they are ordered, ascending. */
  private record Cost(long trips, long longestReply, List<Long> values) {}

  static Stream<Case> cases() {
    List<Case> cases = new ArrayList<>();
    for (boolean edges : List.of(false, true)) {
      cases.add(new Case(edges, List.of(IS_NEVER), Limit.ANY_ORDER));
      cases.add(new Case(edges, List.of(IS_SMALL, IS_RARE), Limit.ANY_ORDER));
      cases.add(new Case(edges, List.of(MANY_HITS, IS_A_HIT, IS_RARE), Limit.ANY_ORDER));
      cases.add(new Case(edges, List.of(HAS_AMOUNT), AMOUNT));
      cases.add(new Case(edges, List.of(IS_RARE), AMOUNT));
    }
    cases.add(new Case(false, List.of(EARLY_KEY, IS_RARE), Limit.ANY_ORDER));
    cases.add(new Case(false, List.of(), Filter.KEY));
    cases.add(new Case(false, List.of(IS_SMALL), Filter.KEY));
    cases.add(new Case(false, List.of(IS_RARE), Filter.KEY));
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void noLimitOrIndexMakesAScanMuchLonger(Case scan) {
    SoftAssertions softly = new SoftAssertions();
    for (Graph graph : List.of(whole, divided)) {
      Cost plain = graph.read(scan.with(Limit.NONE), ReadInput.NONE, scan.orderBy, false);
      for (boolean indexed : List.of(false, true)) {
        for (Limit limit : limits(scan.orderBy)) {
          Cost cost = graph.read(scan.with(limit), ReadInput.NONE, scan.orderBy, indexed);
          String name =
              "%s, %d partitions, index: %b".formatted(limit, graph.plain.size(), indexed);
          softly.assertThat(cost.trips).as(name).isLessThan(3 * plain.trips + MOST_TRIPS_A_REPLY);
          softly.assertThat(cost.longestReply).as(name).isLessThan(MOST_TRIPS_A_REPLY);
          int needed = (int) Math.min(limit.rows(), plain.values.size());
          assertThat(cost.values.size()).as(name).isGreaterThanOrEqualTo(needed);
          if (scan.orderBy != Limit.ANY_ORDER) {
            assertThat(cost.values.subList(0, needed)).isEqualTo(plain.values.subList(0, needed));
          }
        }
      }
    }
    softly.assertAll();
  }

  @Test
  void aSmallPageReadsLittleOfALargePartition() {
    for (int orderBy : List.of(AMOUNT, Filter.KEY)) {
      ReadSpec page =
          new Case(false, List.of(IS_SMALL), orderBy).with(new Limit(20, orderBy, false));
      assertThat(whole.read(page, ReadInput.NONE, orderBy, true).values).hasSize(20);
      assertThat(whole.bytes).isLessThan(whole.plain.getFirst().sizeBytes() / 5);
    }
  }

  @Test
  void anIndexThatNamesRowsInMostBlocksIsPassedOver() {
    ReadSpec wide = new Case(false, List.of(IS_SMALL), AMOUNT).with(Limit.NONE);

    assertThat(whole.read(wide, ReadInput.NONE, AMOUNT, true).trips)
        .isLessThan(2 * whole.read(wide, ReadInput.NONE, AMOUNT, false).trips);
  }

  @Test
  void lookupsAndHopsTakeFewTrips() {
    ReadInput some = ColdGraph.vertices(1, 100);
    ReadInput hub = ColdGraph.vertices(0, 1);
    assertThat(whole.read(new ReadSpec.Fetch(List.of(), AMOUNTS), some, AMOUNT, true).trips)
        .isLessThan(3);
    for (int orderBy : List.of(Limit.ANY_ORDER, AMOUNT)) {
      for (Limit limit : limits(orderBy)) {
        ReadSpec hop = Reads.expand(AMOUNTS, limit, IS_RARE);
        assertThat(whole.read(hop, some, AMOUNT, true).trips).isLessThan(3);
        assertThat(whole.read(hop, hub, AMOUNT, true).trips).as("%s", limit).isLessThan(15);
      }
    }
  }

  private static List<Limit> limits(int orderBy) {
    return List.of(
        Limit.NONE,
        new Limit(1, orderBy, false),
        new Limit(1, orderBy, false, orderBy != Filter.KEY),
        new Limit(100, orderBy, false, orderBy != Filter.KEY),
        new Limit(9000, orderBy, false, orderBy != Filter.KEY));
  }

  /** The same vertices and edges in some partitions, with and without indexes. */
  private static final class Graph {
    final TestStore test = new TestStore(StoreSettings.withMemory(0));
    final List<Manifest> plain = new ArrayList<>();
    final List<Manifest> indexed = new ArrayList<>();
    long bytes;

    Graph(int partitions) {
      List<VertexId> all =
          LongStream.range(0, VERTICES)
              .mapToObj(key -> VertexId.of(0, key))
              .sorted(VertexKey.ORDER)
              .toList();
      for (int number = 0; number < partitions; number++) {
        int partition = number;
        test.catalog = Catalog.EMPTY;
        test.partition.close();
        test.partition = test.store.newPartition(0, 1);
        test.importSegment(writer ->
            all.stream()
                .filter(vertex -> VertexHash.partition(vertex.hash(), partitions) == partition)
                .forEach(vertex -> write(writer, vertex.key())));
        plain.add(test.partition.manifest());
        test.catalog =
            TestStore.catalogWith(
                List.of(),
                List.of(
                    new Index(1, "a", false, 0, List.of(AMOUNT), 100),
                    new Index(2, "b", true, 0, List.of(AMOUNT), 100),
                    Index.unbuilt(3, "c", TEXT, false, 0, List.of(NAME)),
                    Index.unbuilt(4, "d", TEXT, true, 0, List.of(NAME))));
        test.mergeWhileDue();
        indexed.add(test.partition.manifest());
      }
    }

    static void write(SegmentWriter writer, long key) {
      writer.vertex(0, key, null);
      writer.row();
      writeProperties(writer, key);
      writer.put(NOTE, "x".repeat(250));
      for (long edge = 0; edge < (key == 0 ? HUB_EDGES : 1); edge++) {
        long id = key == 0 ? VERTICES + edge : key;
        writer.edge(Direction.OUT, 0, 0, id % VERTICES, null, id);
        writeProperties(writer, id);
      }
    }

    static void writeProperties(SegmentWriter writer, long number) {
      writer.putLong(AMOUNT, number * 7919 % VERTICES);
      writer.putBoolean(RARE, number % 997 == 996);
      writer.put(NAME, "me" + number % 5);
    }

    Cost read(ReadSpec spec, ReadInput input, int orderBy, boolean withIndexes) {
      Store store = new Store(slowBucket(), test.settings, test.process);
      Partition[] targets = new Partition[spec.isScan() ? plain.size() : input.size()];
      for (int number = 0; number < plain.size(); number++) {
        Arrays.fill(targets, number, targets.length, store.newPartition(number, plain.size()));
        targets[number].install((withIndexes ? indexed : plain).get(number));
      }
      PartitionReader reader = store.newReader();
      List<Long> values = new ArrayList<>();
      LongSummaryStatistics trips = new LongSummaryStatistics();
      bytes = 0;
      for (ReadCursor cursor = ReadCursor.START;
          cursor != null && !(spec.isScan() && values.size() >= spec.limit().enoughRows()); ) {
        int[] none = {};
        ReadTask task =
            new ReadTask(
                new Read(
                    1,
                    test.version,
                    0,
                    1000,
                    false,
                    spec,
                    input,
                    none,
                    0,
                    none,
                    Map.of(),
                    List.of(),
                    cursor),
                targets);
        long startNanos = test.process.nowNanos();
        ReadReply reply;
        while ((reply = reader.read(task)) == null) {
          test.await(task.loaded().thenApply(_ -> true));
        }
        assertThat(reply.refused()).isEmpty();
        trips.accept((test.process.nowNanos() - startNanos) / TRIP_NANOS);
        assertThat(trips.getSum()).as("trips of %s", spec).isLessThan(500);
        Rows rows = reply.rows();
        for (int row = 0; row < rows.size(); row++) {
          values.add(
              orderBy == Filter.KEY
                  ? rows.vertices().key(row)
                  : (long) Objects.requireNonNull(rows.property(0).get(row)));
        }
        cursor = reply.next();
      }
      return new Cost(trips.getSum(), trips.getMax(), values.stream().sorted().toList());
    }

    BlobStore slowBucket() {
      return new ForwardingBlobStore(test.blobs) {
        @Override
        public CompletableFuture<byte[]> get(String name, long at, int length, Urgency urgency) {
          bytes += length;
          CompletableFuture<Boolean> trip = new CompletableFuture<>();
          test.process.schedule(TRIP_NANOS, () -> trip.complete(true));
          return trip.thenCompose(_ -> super.get(name, at, length, urgency));
        }
      };
    }
  }
}
