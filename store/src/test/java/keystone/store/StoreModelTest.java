package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.partition.Prepared;
import keystone.store.read.ReadLimits;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.testing.ExpectedConflicts;
import keystone.store.testing.ExpectedRows;
import keystone.store.testing.ModelGraph;
import keystone.store.testing.RandomData;
import keystone.store.testing.RandomReads;
import keystone.store.testing.TestStore;
import keystone.store.tier.Heats;
import keystone.store.tier.HotData;
import keystone.store.tier.PartialLoads;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random histories of transactions, imports, flushes, merges, pins, index builds and tier
 * changes, and checks every conflict decision and every read against a model. Tiny limits bring
 * long lists, windows and cursors within reach of a few hundred edges. {@code -Dstore.seeds=N} runs
 * more.
 */
class StoreModelTest {
  private static final int STEPS = 500;

  private static final List<Index> INDEXES =
      List.of(
          new Index(1, "integers", false, 0, List.of(0), 100),
          new Index(2, "floats", false, 0, List.of(1), 100),
          new Index(3, "mixed", false, 0, List.of(2), 100),
          new Index(4, "composite", false, 0, List.of(3, 0), 100),
          new Index(5, "other label", false, 1, List.of(0, 2), 100),
          new Index(6, "edges", true, 0, List.of(0), 100),
          new Index(7, "mixed edges", true, 0, List.of(2, 1), 100));

  static LongStream seeds() {
    // A higher -Dstore.seeds finds rarer bugs, by how much was not measured. It is low to keep the
    // suite short; raise it after a change to the store. See journal/segment-format.md.
    return LongStream.range(0, Long.getLong("store.seeds", 80));
  }

  static LongStream fewerSeeds() {
    return seeds().filter(seed -> seed % 4 == 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void agreesWithTheModel(long seed) {
    History history = new History(new RandomData(seed * 0x9E3779B97F4A7C15L));
    for (int step = 0; step < STEPS; step++) {
      history.step();
    }
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void agreesWithTheModelWhileSegmentsArePartlyResident(long seed) {
    History history = new History(new RandomData(~seed * 0x9E3779B97F4A7C15L));
    history.test.store.borrow(1L << 30);
    for (int step = 0; step < STEPS / 2; step++) {
      history.step();
      for (Layer layer : history.test.partition.view().layers()) {
        PartialLoads.omitSomeLists(layer.segment(), history.data.random);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void agreesWithTheModelAfterRestores(long seed) {
    History history = new History(new RandomData(seed * 0x9E3779B97F4A7C15L));
    for (int step = 1; step <= STEPS; step++) {
      history.step();
      if (step % 100 == 0) {
        history.restore();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("fewerSeeds")
  void agreesWithTheModelFromAnotherNodesHotData(long seed) {
    History history = new History(new RandomData(seed * 0x9E3779B97F4A7C15L));
    Manifest earlier = history.test.partition.manifest();
    for (int step = 0; step < STEPS / 2; step++) {
      history.step();
      earlier = step == STEPS / 4 ? history.test.partition.manifest() : earlier;
    }
    history.failOver(earlier);
  }

  /** A transaction that was prepared. Its version is 0 until the directory commits it. */
  private static final class Transaction {
    final TransactionId id;
    final long snapshot;
    final List<Change> changes;
    final Prepared prepared;
    long version;
    boolean told;

    Transaction(TransactionId id, long snapshot, List<Change> changes, Prepared prepared) {
      this.id = id;
      this.snapshot = snapshot;
      this.changes = changes;
      this.prepared = prepared;
    }
  }

  private static final class History {
    final RandomData data;
    final TestStore test;
    final NavigableMap<Long, ModelGraph> graphs = new TreeMap<>(Map.of(0L, new ModelGraph()));
    final List<Transaction> transactions = new ArrayList<>();
    @Nullable CompletableFuture<ManifestEdit> flush;
    @Nullable CompletableFuture<ManifestEdit> merge;

    /** No transaction may read below this: a flush has begun there, or an import's fence stood. */
    long floor;

    History(RandomData data) {
      this.data = data;
      SegmentLimits segments =
          data.pick(
                  List.of(
                      SegmentLimits.DEFAULT,
                      new SegmentLimits(64, 2, 4, 200, 3),
                      new SegmentLimits(300, 4, 12, 2000, 4)))
              .withJobBytes(data.pick(List.of(200L, 2000L, 1L << 30)));
      ReadLimits reads =
          data.pick(
              List.of(
                  ReadLimits.DEFAULT,
                  new ReadLimits(2, 1 << 20, 1 << 20),
                  new ReadLimits(50, 600, 400)));
      test =
          new TestStore(
              new StoreSettings(data.pick(List.of(0L, 20_000L, 1L << 30)), segments, reads));
      changeCatalog();
    }

    void step() {
      int dice = data.random.nextInt(100);
      if (dice < 25) {
        prepare();
      } else if (dice < 40) {
        decide();
      } else if (dice < 60) {
        tell();
      } else if (dice < 74) {
        advanceJobs(test.version);
      } else if (dice == 74) {
        importSome();
      } else if (dice == 75 && data.oneIn(2)) {
        changeCatalog();
      } else if (dice == 76 || dice == 77) {
        changePins();
      } else {
        read();
      }
    }

    void changeCatalog() {
      test.catalog =
          TestStore.catalogWith(
              data.pick(
                  List.of(
                      List.of(),
                      List.of(new TimeProperty(0, 0)),
                      List.of(new TimeProperty(0, 0, 30)))),
              INDEXES.stream().filter(_ -> data.oneIn(2)).toList());
    }

    void changePins() {
      if (test.pins.size() > 3) {
        test.pins.remove(data.pick(List.copyOf(test.pins)));
      }
      test.pins.add(someVersion());
    }

    long someVersion() {
      return Math.max(floor, test.version - (data.oneIn(3) ? data.random.nextInt(4) : 0));
    }

    ModelGraph graphAt(long version) {
      return graphs.floorEntry(version).getValue().copy();
    }

    void prepare() {
      long snapshot = someVersion();
      List<Change> changes = data.transaction(graphAt(snapshot));
      boolean expected =
          transactions.stream()
              .filter(other -> !other.told || other.version > snapshot)
              .anyMatch(other -> ExpectedConflicts.between(changes, other.changes, !other.told));
      // An edge's pending creation holds nothing: a transaction that sees the edge comes after it.
      boolean creationIsPending =
          transactions.stream()
              .anyMatch(other -> !other.told && other.version != 0 && other.version <= snapshot);
      boolean conflicts = test.partition.conflict(snapshot, changes) != null;
      if (conflicts || !creationIsPending) {
        assertThat(conflicts).as("conflict of %s", changes).isEqualTo(expected);
      }
      if (!conflicts) {
        TransactionId id = new TransactionId(data.random.nextInt(3), test.newId().sequence());
        transactions.add(
            new Transaction(id, snapshot, changes, test.partition.prepare(id, changes)));
      }
    }

    /** The directory commits some open transactions in one entry; one may be aborted. */
    void decide() {
      List<Transaction> open = transactions.stream().filter(each -> each.version == 0).toList();
      if (!open.isEmpty() && data.oneIn(8)) {
        Transaction loser = data.pick(open);
        test.partition.abort(loser.prepared);
        transactions.remove(loser);
        return;
      }
      commit(open.stream().filter(_ -> !data.oneIn(4)).toList());
    }

    void commit(List<Transaction> batch) {
      ModelGraph graph = graphAt(test.version++);
      for (Transaction each : batch.stream().sorted(Comparator.comparing(t -> t.id)).toList()) {
        each.version = test.version;
        each.changes.forEach(graph::apply);
        test.decisions.put(each.id, each.version);
      }
      graphs.put(test.version, graph);
    }

    void tell() {
      for (Transaction each : transactions) {
        if (each.version != 0 && !each.told && !data.oneIn(3)) {
          each.told = true;
          test.partition.commit(each.prepared, each.version);
        }
      }
    }

    void advanceJobs(long highestSnapshot) {
      if (flush != null && data.oneIn(2)) {
        test.install(flush);
        flush = null;
      } else if (flush == null) {
        long through = Math.min(someVersion(), highestSnapshot);
        for (Transaction each : transactions) {
          through = each.told ? through : Math.min(through, each.snapshot);
        }
        if (through > test.partition.manifest().version()) {
          floor = Math.max(floor, through);
          flush = test.startFlush(through);
        }
      }
      if (merge != null && data.oneIn(2)) {
        test.install(merge);
        merge = null;
      } else if (merge == null
          && data.oneIn(2)
          && test.store.wantsMerge(test.partition, test.catalog)) {
        merge = test.startMerge();
      }
      test.store.maintain();
    }

    void importSome() {
      commit(transactions.stream().filter(each -> each.version == 0).toList());
      ModelGraph graph = graphAt(test.version);
      NavigableMap<VertexId, List<Change>> byVertex = new TreeMap<>(VertexKey.ORDER);
      for (int left = 1 + data.random.nextInt(80); left > 0; left--) {
        VertexId vertex = data.vertex();
        Change change =
            graph.vertices.containsKey(vertex)
                ? data.newEdge(vertex)
                : new Change.PutVertex(vertex, data.properties(false));
        graph.apply(change);
        byVertex.computeIfAbsent(vertex, _ -> new ArrayList<>()).add(change);
      }
      SegmentRef segment =
          test.writeSegment(
              writer -> byVertex.forEach((vertex, changes) -> write(writer, vertex, changes)));
      TransactionId id = test.newId();
      Prepared prepared =
          test.partition.prepare(id, List.of(segment.attachment(byVertex.firstKey())));
      read();
      if (data.oneIn(6)) {
        test.partition.abort(prepared);
        return;
      }
      long snapshot = test.version;
      graphs.put(++test.version, graph);
      test.decisions.put(id, test.version);
      Transaction attach = new Transaction(id, snapshot, List.of(), prepared);
      attach.version = test.version;
      transactions.add(attach);
      read();
      floor = test.version;
    }

    /** Attaches the snapshot's segments to an empty partition, all in one transaction. */
    void restore() {
      Manifest backup = test.partition.manifest();
      test.partition.close();
      test.partition = test.store.newPartition(0, 1);
      test.pins.clear();
      transactions.clear();
      flush = null;
      merge = null;
      test.commit(
          backup.segments().stream().map(each -> each.attachment(VertexId.of(0, 0))).toList());
      graphs.put(test.version, graphAt(backup.version()));
      floor = test.version;
      for (int i = 0; i < 20; i++) {
        read();
      }
    }

    static void write(SegmentWriter writer, VertexId vertex, List<Change> changes) {
      writer.vertex(vertex.label(), vertex.key(), vertex.text());
      if (changes.getFirst() instanceof Change.PutVertex put) {
        writer.row();
        writer.putAll(put.properties());
      }
      changes.stream()
          .filter(Change.AddEdge.class::isInstance)
          .map(Change.AddEdge.class::cast)
          .sorted(
              Comparator.<Change.AddEdge>comparingInt(e -> ListTag.of(e.type(), e.direction()))
                  .thenComparingLong(Change.AddEdge::edgeId))
          .forEach(edge -> {
            VertexId far = edge.far();
            writer.edge(
                edge.direction(), edge.type(), far.label(), far.key(), far.text(), edge.edgeId());
            writer.putAll(edge.properties());
          });
    }

    /** The successor has met other objects first, so it numbers them otherwise. */
    void failOver(Manifest earlier) {
      Manifest manifest = test.partition.manifest();
      StoreSettings roomy = StoreSettings.withMemory(64 << 20);
      TestStore primary = new TestStore(roomy);
      TestStore successor = new TestStore(roomy);
      // Having saved its heat, a node loads nothing until a round has found room for it.
      byte[] heat = new Heats().save();
      primary.restart(test.blobs.through(primary.process), store -> store.restoreHeat(heat));
      successor.restart(test.blobs.through(successor.process), store -> store.restoreHeat(heat));
      successor.store.newPartition(1, 1).install(earlier);
      primary.partition.install(manifest);
      successor.partition.install(manifest);
      List<RandomReads.Request> requests =
          Stream.generate(new RandomReads(data)::next).limit(40).toList();
      long untold = coldReadsOf(requests, primary);
      long leftOver = coldReadsOf(requests, primary);

      int from = 0;
      do {
        HotData.Step step =
            primary.await(primary.store.giveHotData(List.of(primary.partition), from, true, true));
        successor.await(successor.store.takeHotData(step.data()).thenApply(_ -> true));
        from = step.next();
      } while (from > 0);

      long footers = manifest.objectNames().size();
      long told = coldReadsOf(requests, successor);
      assertThat(told).isLessThan(untold).isLessThanOrEqualTo(leftOver + footers);
    }

    /** Checks every answer. What a scan reads is not cached, so it does not count. */
    private long coldReadsOf(List<RandomReads.Request> requests, TestStore node) {
      long version = node.partition.manifest().version();
      long count = 0;
      for (RandomReads.Request request : requests) {
        long before = node.store.status().coldReads();
        ExpectedRows.check(
            graphAt(version),
            request.spec(),
            request.input(),
            node.read(request.spec(), request.input(), version, List.of(), () -> {}));
        count += request.spec().isScan() ? 0 : node.store.status().coldReads() - before;
      }
      return count;
    }

    void read() {
      boolean pinned = !test.pins.isEmpty() && data.oneIn(3);
      long version = pinned ? data.pick(List.copyOf(test.pins)) : someVersion();
      ModelGraph graph = graphAt(version);
      List<Change> own = data.oneIn(4) ? data.transaction(graph) : List.of();
      for (int i = 0; i < 4; i++) {
        RandomReads.Request request = new RandomReads(data).next();
        Runnable meanwhile =
            () -> {
              if (data.oneIn(6)) {
                tell();
                advanceJobs(pinned ? test.version : version);
              }
            };
        ExpectedRows.check(
            graph,
            request.spec(),
            request.input(),
            test.read(request.spec(), request.input(), version, own, meanwhile));
      }
    }
  }
}
