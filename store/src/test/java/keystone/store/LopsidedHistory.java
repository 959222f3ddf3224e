package keystone.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.catalog.TimeProperty;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.RowLimit;
import keystone.model.value.ValueCodec;
import keystone.store.job.RowSizes;
import keystone.store.testing.LopsidedData;
import keystone.store.testing.LopsidedData.Kind;
import keystone.store.testing.Reads;
import keystone.store.testing.TestStore;

/**
 * Pushes lopsided data through one store: writes, patches, deletes, imports, flushes, merges, index
 * builds and restarts. Its model keeps only a digest of each value, so that the heap is the
 * store's.
 */
final class LopsidedHistory {
  private static final int STEPS = 14;
  private static final VertexId HUB = VertexId.of(0, -1);
  private static final Limit ALL = Limit.NONE;

  /** A reply may pass its budget twice, the second time by a row of the largest size. */
  private static final int MOST_REPLY_BYTES = 2 * RowLimit.BYTES;

  private final Random random;
  private final LopsidedData data;
  private final TestStore test;
  private final Map<VertexId, Digest> vertices = new LinkedHashMap<>();
  private final NavigableMap<Long, Digest> edges = new TreeMap<>();
  private long ids;

  /**
   * What is kept of a row: the sum of its values' checksums, that of the indexed one, and its size.
   */
  private record Digest(long all, long indexed, long bytes) {
    static final Digest NONE = new Digest(0, 0, 0);

    static Digest of(PropertyMap row) {
      Digest sum = NONE;
      for (int i = 0; i < row.size(); i++) {
        ByteWriter out = new ByteWriter(16);
        out.writeVarInt(row.keyAt(i));
        ValueCodec.write(out, row.valueAt(i));
        CRC32C crc = new CRC32C();
        crc.update(out.buffer());
        sum =
            sum.plus(
                new Digest(
                    crc.getValue(),
                    row.keyAt(i) == LopsidedData.INDEXED ? crc.getValue() : 0,
                    out.size()));
      }
      return sum;
    }

    Digest plus(Digest other) {
      return new Digest(all + other.all, indexed + other.indexed, bytes + other.bytes);
    }
  }

  private LopsidedHistory(long seed, Path folder) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    data = new LopsidedData(random);
    test = new TestStore(StoreSettings.withMemory(6 << 20), folder);
  }

  /** Takes a seed, and a folder for the objects. */
  public static void main(String[] arguments) {
    LopsidedHistory history =
        new LopsidedHistory(Long.parseLong(arguments[0]), Path.of(arguments[1]));
    history.run();
  }

  private void run() {
    List<Kind> kinds = new ArrayList<>(List.of(Kind.values()));
    Collections.shuffle(kinds, random);
    for (int step = 0; step < STEPS; step++) {
      // Runs of one kind let it pile up.
      Kind kind = kinds.get(step * kinds.size() / STEPS);
      int dice = random.nextInt(10);
      System.out.println("step " + step + ": " + kind + " " + dice);
      switch (dice) {
        case 0, 1, 2, 3 -> addEdges(kind);
        case 4, 5, 6 -> addVertices(kind);
        case 7 -> importEdges(kind);
        default -> changeEverything();
      }
      upkeep();
      if (step == STEPS / 2) {
        check();
      }
    }
    growOneRow();
    test.flush();
    test.mergeWhileDue();
    test.restart();
    check();
  }

  private void addEdges(Kind kind) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < kind.rows; i++) {
      PropertyMap row = data.row(kind);
      edges.put(++ids, Digest.of(row));
      changes.add(new Change.AddEdge(HUB, Direction.OUT, 0, VertexId.of(0, ids), ids, row));
      commitIfMany(changes, kind);
    }
    assertThat(commit(changes)).isTrue();
  }

  private void addVertices(Kind kind) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < kind.rows; i++) {
      PropertyMap row = data.row(kind);
      VertexId vertex = VertexId.of(0, ++ids);
      vertices.put(vertex, Digest.of(row));
      changes.add(new Change.PutVertex(vertex, row));
      commitIfMany(changes, kind);
    }
    assertThat(commit(changes)).isTrue();
  }

  /** This side holds its rows decoded, as a proxy would, and that heap is not the store's. */
  private void commitIfMany(List<Change> changes, Kind kind) {
    if (changes.size() > kind.rows / 4) {
      assertThat(commit(changes)).isTrue();
      changes.clear();
    }
  }

  private void importEdges(Kind kind) {
    test.importSegment(writer -> {
      writer.vertex(HUB.label(), HUB.key(), null);
      for (int i = 0; i < 3 * kind.rows; i++) {
        PropertyMap row = data.row(kind);
        edges.put(++ids, Digest.of(row));
        writer.edge(Direction.OUT, 0, 0, ids, null, ids);
        writer.putAll(row);
      }
    });
  }

  /** Sets one small property on every vertex, and deletes a tenth of the edges. */
  private void changeEverything() {
    PropertyMap flag = PropertyMap.EMPTY.with(LopsidedData.NAMES + 2 + (int) test.version, true);
    List<Change> changes = new ArrayList<>();
    vertices.replaceAll((vertex, row) -> {
      if (row.bytes > RowLimit.BYTES - 16) {
        return row;
      }
      changes.add(new Change.PatchVertex(vertex, flag, true));
      return row.plus(Digest.of(flag));
    });
    edges
        .keySet()
        .removeIf(id ->
            random.nextInt(10) == 0
                && changes.add(
                    new Change.DeleteEdge(HUB, Direction.OUT, 0, VertexId.of(0, id), id)));
    assertThat(commit(changes)).isTrue();
  }

  /** Small writes are taken until the row is full, wherever its parts are, and no further. */
  private void growOneRow() {
    VertexId vertex = VertexId.of(0, ++ids);
    assertThat(commit(List.of(new Change.PutVertex(vertex, PropertyMap.EMPTY)))).isTrue();
    Digest row = Digest.NONE;
    for (int token = 2; ; token++) {
      PropertyMap patch = PropertyMap.EMPTY.with(token, new byte[100_000]);
      Digest grown = row.plus(Digest.of(patch));
      boolean taken = commit(List.of(new Change.PatchVertex(vertex, patch, true)));
      assertThat(taken)
          .as("a row of %d bytes is taken", grown.bytes)
          .isEqualTo(grown.bytes < RowLimit.BYTES);
      if (!taken) {
        break;
      }
      row = grown;
      if (random.nextInt(40) == 0) {
        upkeep();
      }
    }
    PropertyMap same = PropertyMap.EMPTY.with(2, new byte[100_000]);
    assertThat(commit(List.of(new Change.PatchVertex(vertex, same, true))))
        .as("a full row can be overwritten")
        .isTrue();
    vertices.put(vertex, row);
  }

  /** Goes by way of the bytes that a log would hold, and returns false if a row is too large. */
  private boolean commit(List<Change> changes) {
    ByteWriter out = new ByteWriter();
    ChangeCodec.writeAll(out, changes);
    List<Change> logged = ChangeCodec.readAll(new ByteReader(out.array(), 0, out.size()));
    TransactionId id = test.newId();
    RowSizes.Verdict verdict;
    for (int tries = 0;
        (verdict = test.store.checkRows(test.partition, id, 0, logged, out.size()))
            == RowSizes.Verdict.UNKNOWN;
        tries++) {
      assertThat(tries).isLessThan(3);
      test.settle();
    }
    if (verdict == RowSizes.Verdict.FITS) {
      test.commit(logged);
    }
    return verdict == RowSizes.Verdict.FITS;
  }

  private void upkeep() {
    if (random.nextInt(6) == 0) {
      test.catalog =
          TestStore.catalogWith(
              random.nextBoolean()
                  ? List.of()
                  : List.of(new TimeProperty(0, LopsidedData.TIME, 100)),
              List.of(
                  new Index(1, "vertices", false, 0, List.of(LopsidedData.INDEXED), 100),
                  new Index(
                      2, "edges", true, 0, List.of(LopsidedData.INDEXED, LopsidedData.TIME), 100)));
    }
    if (random.nextInt(3) > 0 || test.partition.memoryBytes() > 24 << 20) {
      test.flush();
      if (random.nextBoolean()) {
        test.mergeWhileDue();
      }
      if (random.nextInt(4) == 0) {
        test.restart();
      }
    }
    test.store.maintain();
    test.settle();
  }

  private void check() {
    ReadInput none = Reads.of();
    Projection whole = Projection.EVERYTHING;
    expect(edges.values(), Reads.expand(whole, ALL), Reads.of(HUB));
    expect(vertices.values(), new ReadSpec.Scan(0, List.of(), ALL, whole), none);
    Object value =
        data.row(random.nextBoolean() ? Kind.DEEP : Kind.MULTI_BYTE).get(LopsidedData.INDEXED);
    long sought = Digest.of(PropertyMap.EMPTY.with(LopsidedData.INDEXED, value)).indexed;
    List<Filter> equal = List.of(new Filter(LopsidedData.INDEXED, Comparison.EQUAL, value));
    expect(
        vertices.values().stream().filter(row -> row.indexed == sought).toList(),
        new ReadSpec.Scan(0, equal, ALL, whole),
        none);
    expect(
        edges.values().stream().filter(row -> row.indexed == sought).toList(),
        new ReadSpec.EdgeScan(0, true, equal, ALL, whole),
        none);
    List<VertexId> large =
        vertices.entrySet().stream()
            .filter(each -> each.getValue().bytes > 10_000)
            .map(Map.Entry::getKey)
            .toList();
    expect(
        large.stream().map(vertices::get).toList(),
        new ReadSpec.Fetch(List.of(), whole),
        Reads.of(large.toArray(VertexId[]::new)));
    assertThat(test.largestReplyBytes).isLessThan(MOST_REPLY_BYTES);
  }

  private void expect(Collection<Digest> rows, ReadSpec spec, ReadInput input) {
    List<Long> found = new ArrayList<>();
    test.forEachReply(
        spec,
        input,
        test.version,
        List.of(),
        () -> {},
        reply -> {
          assertThat(reply.refused()).isEmpty();
          reply.rows().wholeRows().forEach(row -> found.add(Digest.of(row).all));
        });
    assertThat(
            found.stream()
                .sorted()
                .toList()
                .equals(rows.stream().map(Digest::all).sorted().toList()))
        .as(
            "a %s gives the %d rows expected, and gave %d",
            spec.getClass().getSimpleName(), rows.size(), found.size())
        .isTrue();
  }
}
