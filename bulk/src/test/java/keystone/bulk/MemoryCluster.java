package keystone.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.MemoryBlobStore;
import keystone.model.Direction;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.ConstraintType;
import keystone.model.catalog.Cutoffs;
import keystone.model.catalog.Retention;
import keystone.model.catalog.Slices;
import keystone.model.catalog.TimeProperty;
import keystone.model.catalog.Tokens;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.column.VertexSet;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.simkit.Simulation;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.partition.Partition;
import keystone.store.read.PartitionReader;
import keystone.store.read.ReadTask;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadCursor;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/** A catalog and real partitions, with no network: what an import leaves is read as queries do. */
public final class MemoryCluster implements ImportTarget {
  private static final int PARTITIONS = 4;
  private static final int ANY = ReadSpec.ANY_LABEL;

  final MemoryBlobStore blobs = new MemoryBlobStore(Runnable::run);
  boolean fenced;
  Runnable beforeFence = () -> {};
  int[] fencedLabels = {};
  Runnable beforeAttach = () -> {};
  final Set<Long> enlisted = ConcurrentHashMap.newKeySet();

  /** Each process of an import is a thread here, with the threads that it starts. */
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<Long> session = new InheritableThreadLocal<>();

  private final Simulation simulation = new Simulation(1);
  private final Store store =
      new Store(blobs, StoreSettings.withMemory(64 << 20), simulation.newProcess("node"));
  private final PartitionReader reader = store.newReader();
  private final Partition[] partitions =
      IntStream.range(0, PARTITIONS)
          .mapToObj(id -> store.newPartition(id, PARTITIONS))
          .toArray(Partition[]::new);
  private final List<Unique> uniques = new ArrayList<>();
  private final List<TimeProperty> times = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private @Nullable Thread fencer;
  private long nextId = 1;
  private long version = 1;

  /** An import learns of that when it raises its fence. */
  volatile boolean bucketTaken;

  @Override
  public int partitionCount() {
    return PARTITIONS;
  }

  @Override
  public synchronized Catalog catalog() {
    return catalog;
  }

  @Override
  public synchronized String objectPrefix(int partition) {
    return objectPrefix(session.get() == null ? -version : session.get(), partition);
  }

  @Override
  public String objectPrefix(long uploader, int partition) {
    boolean knowsOfTakeover = bucketTaken && Thread.currentThread().equals(fencer);
    return "import/" + uploader + "/" + partition + (knowsOfTakeover ? "-1-" : "-");
  }

  @Override
  public synchronized long enlist() {
    session.set(nextId++);
    enlisted.add(session.get());
    return session.get();
  }

  @Override
  public synchronized void withdraw() {
    enlisted.removeIf(other -> other.equals(session.get()));
    session.remove();
  }

  @Override
  public synchronized Set<Long> enlisted() {
    return Set.copyOf(enlisted);
  }

  @Override
  public synchronized Catalog defineNames(
      List<String> labels, List<String> types, List<String> properties) {
    catalog =
        catalogOf(
            catalog.labels().with(labels),
            catalog.types().with(types),
            catalog.properties().with(properties),
            catalog.keys());
    return catalog;
  }

  @Override
  public synchronized long leaseIds(long count) {
    nextId += count;
    return nextId - count;
  }

  @Override
  public synchronized @Nullable VertexId anyVertex(int label) {
    Rows rows = scan(label).stream().filter(chunk -> chunk.size() > 0).findFirst().orElse(null);
    return rows == null ? null : rows.vertices().get(0);
  }

  @Override
  public synchronized void scan(ReadSpec scan, Consumer<Rows> sink) {
    read(scan, VertexColumn.of()).forEach(sink);
  }

  @Override
  public synchronized BitSet existing(VertexColumn vertices) {
    assertThat(fenced).isTrue();
    BitSet found = new BitSet();
    for (Rows rows : read(new ReadSpec.Fetch(List.of(), Projection.COUNT), vertices)) {
      IntStream.range(0, rows.groupCount()).map(rows::input).forEach(found::set);
    }
    return found;
  }

  @Override
  public synchronized Map<VertexId, VertexId> ownersOf(List<VertexId> entries) {
    assertThat(fenced).as("the fence, without which a value may change hands").isTrue();
    Map<VertexId, VertexId> owners = new TreeMap<>();
    ReadSpec fetch =
        new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));
    for (Rows rows : read(fetch, VertexColumn.of(entries.toArray(VertexId[]::new)))) {
      for (int group = 0; group < rows.groupCount(); group++) {
        PropertyMap row = rows.wholeRows().get(rows.start(group));
        owners.put(
            entries.get(rows.input(group)),
            UniqueEntries.ownerOf(
                row.get(UniqueEntries.OWNER_LABEL), row.get(UniqueEntries.OWNER_KEY)));
      }
    }
    return owners;
  }

  @Override
  public synchronized Catalog fence(int[] labels, int[] types) {
    beforeFence.run();
    fencedLabels = labels;
    fenced = true;
    fencer = Thread.currentThread();
    return catalog;
  }

  @Override
  public synchronized void unfence() {
    fenced &= !Thread.currentThread().equals(fencer);
  }

  @Override
  public synchronized void declareKey(int label, int property) {
    assertThat(anyVertex(label)).isNull();
    List<Catalog.Key> keys = new ArrayList<>(catalog.keys());
    keys.add(new Catalog.Key("key" + label, label, property));
    catalog = catalogOf(catalog.labels(), catalog.types(), catalog.properties(), keys);
  }

  @Override
  public synchronized void attach(List<Change> attachments, List<Long> uploaders) {
    assertThat(fenced).isTrue();
    beforeAttach.run();
    if (!enlisted.containsAll(uploaders)) {
      throw new KeystoneException(ErrorCode.UNAVAILABLE, "a session has expired");
    }
    version++;
    for (Partition partition : partitions) {
      List<Change> own =
          attachments.stream()
              .filter(c -> c.vertex().partition(PARTITIONS) == partition.id())
              .toList();
      partition.commit(partition.prepare(new TransactionId(1, version), own), version);
    }
  }

  /** Every vertex and edge as a line of text. Checks that each edge has two equal halves. */
  synchronized List<String> graph() {
    List<String> lines = new ArrayList<>();
    VertexColumn vertices = new VertexColumn(0);
    for (Rows rows : scan(ANY)) {
      for (int row = 0; row < rows.size(); row++) {
        vertices.addFrom(rows.vertices(), row);
        lines.add(show(rows.vertices().get(row)) + show(rows.wholeRows().get(row)));
      }
    }
    assertThat(VertexSet.of(vertices).size()).isEqualTo(vertices.size());
    Map<Long, String> outgoing = halves(vertices, Direction.OUT);
    assertThat(halves(vertices, Direction.IN)).isEqualTo(outgoing);
    lines.addAll(outgoing.values());
    lines.sort(null);
    return lines;
  }

  /** Each edge as the values that its ends have of a property. */
  synchronized List<String> endsOfEdges(String property) {
    Map<VertexId, String> values = new TreeMap<>();
    for (Rows rows : scan(ANY)) {
      for (int row = 0; row < rows.size(); row++) {
        values.put(
            rows.vertices().get(row),
            literal(rows.wholeRows().get(row).get(catalog.properties().token(property))));
      }
    }
    VertexColumn starts = VertexColumn.of(values.keySet().toArray(VertexId[]::new));
    ReadSpec expand =
        new ReadSpec.Expand(
            true, false, new int[0], ANY, List.of(), null, null, Limit.NONE, Projection.EVERYTHING);
    List<String> edges = new ArrayList<>();
    for (Rows rows : read(expand, starts)) {
      for (int group = 0; group < rows.groupCount(); group++) {
        for (int row = rows.start(group); row < rows.end(group); row++) {
          edges.add(
              values.get(starts.get(rows.input(group)))
                  + "->"
                  + values.get(rows.vertices().get(row)));
        }
      }
    }
    return edges;
  }

  /** Gives an empty label a unique constraint beside its key. */
  synchronized void declareUnique(String label, String... names) {
    declare(ConstraintType.UNIQUE_VERTICES, label, names);
  }

  /** The same for any constraint, on a label or a type. */
  synchronized void declare(ConstraintType type, String label, String... names) {
    defineNames(
        type.onEdges() ? List.of() : List.of(label),
        type.onEdges() ? List.of(label) : List.of(),
        List.of(names));
    List<Integer> properties = Stream.of(names).map(catalog.properties()::token).toList();
    int id = uniques.size();
    uniques.add(
        new Unique(
            id,
            "unique" + id,
            type,
            (type.onEdges() ? catalog.types() : catalog.labels()).token(label),
            properties,
            Unique.FIRST_ENTRY_LABEL + id,
            Unique.State.READY,
            Slices.ALL_DONE,
            Unique.NO_WORKER));
    defineNames(List.of(), List.of(), List.of());
  }

  synchronized void moveConstraintsTo(Unique.State state) {
    uniques.replaceAll(unique ->
        unique
            .entering(state)
            .withSlices(state == Unique.State.READY ? Slices.ALL_DONE : Slices.UNTOUCHED));
    defineNames(List.of(), List.of(), List.of());
  }

  synchronized void leaveConstraintsUnchecked() {
    uniques.replaceAll(unique -> unique.withSlices(Slices.UNTOUCHED));
    defineNames(List.of(), List.of(), List.of());
  }

  synchronized int entryCount() {
    return uniques.stream()
        .flatMap(unique -> scan(unique.entryLabel()).stream())
        .mapToInt(Rows::size)
        .sum();
  }

  void setRetention(String type, String property, Retention retention) {
    setTime(type, property, time -> time.with(retention, Cutoffs.NONE));
  }

  synchronized void setTime(String type, String property, UnaryOperator<TimeProperty> settings) {
    Catalog named = defineNames(List.of(), List.of(type), List.of(property));
    times.add(
        settings.apply(
            new TimeProperty(named.types().token(type), named.properties().token(property))));
    catalog = catalogOf(named.labels(), named.types(), named.properties(), named.keys());
  }

  private Catalog catalogOf(
      Tokens labels, Tokens types, Tokens properties, List<Catalog.Key> keys) {
    return Catalog.ofSchema(
        0, labels, types, properties, keys, List.copyOf(times), List.of(), List.copyOf(uniques));
  }

  private Map<Long, String> halves(VertexColumn vertices, Direction direction) {
    boolean out = direction == Direction.OUT;
    Map<Long, String> halves = new TreeMap<>();
    ReadSpec expand =
        new ReadSpec.Expand(
            out, !out, new int[0], ANY, List.of(), null, null, Limit.NONE, Projection.EVERYTHING);
    for (Rows rows : read(expand, vertices)) {
      for (int group = 0; group < rows.groupCount(); group++) {
        String near = show(vertices.get(rows.input(group)));
        String arrow = "-" + catalog.types().name(rows.type(group)) + "->";
        for (int row = rows.start(group); row < rows.end(group); row++) {
          String far = show(rows.vertices().get(row));
          String edge =
              (out ? near + arrow + far : far + arrow + near) + show(rows.wholeRows().get(row));
          assertThat(halves.put(rows.edgeIds().getLong(row), edge)).isNull();
        }
      }
    }
    return halves;
  }

  private String show(VertexId vertex) {
    int key = catalog.keyProperty(vertex.label());
    String identity =
        key == Catalog.UNKNOWN
            ? ""
            : catalog.properties().name(key) + "=" + literal(vertex.keyValue());
    return catalog.labels().name(vertex.label()) + "(" + identity + ")";
  }

  private String show(PropertyMap properties) {
    Map<String, String> byName = new TreeMap<>();
    for (int i = 0; i < properties.size(); i++) {
      byName.put(catalog.properties().name(properties.keyAt(i)), literal(properties.valueAt(i)));
    }
    return byName.isEmpty() ? "" : byName.toString();
  }

  private static String literal(@Nullable Object value) {
    return switch (value) {
      case String text -> "'" + text + "'";
      case List<?> items -> items.stream().map(MemoryCluster::literal).toList().toString();
      case null, default -> String.valueOf(value);
    };
  }

  private List<Rows> scan(int label) {
    return read(
        new ReadSpec.Scan(
            label, List.of(), Limit.NONE, new Projection(true, false, new int[0], true, false)),
        VertexColumn.of());
  }

  private List<Rows> read(ReadSpec spec, VertexColumn vertices) {
    boolean scan = spec.isScan();
    int[] targets =
        IntStream.range(0, scan ? PARTITIONS : vertices.size())
            .map(target -> scan ? target : vertices.get(target).partition(PARTITIONS))
            .toArray();
    Partition[] copies =
        Arrays.stream(targets).mapToObj(id -> partitions[id]).toArray(Partition[]::new);
    List<Rows> chunks = new ArrayList<>();
    for (ReadCursor cursor = ReadCursor.START; cursor != null && targets.length > 0; ) {
      Read request =
          new Read(
              0,
              version,
              0,
              60_000,
              false,
              spec,
              ReadInput.of(vertices),
              scan ? targets : new int[0],
              0,
              new int[targets.length],
              Map.of(),
              List.of(),
              cursor);
      ReadReply reply = answer(new ReadTask(request, copies));
      assertThat(reply.refused()).isEmpty();
      chunks.add(reply.rows());
      cursor = reply.next();
    }
    return chunks;
  }

  private ReadReply answer(ReadTask task) {
    ReadReply reply = reader.read(task);
    for (; reply == null; reply = reader.read(task)) {
      simulation.await(task.loaded(), Duration.ofMinutes(1));
    }
    return reply;
  }
}
