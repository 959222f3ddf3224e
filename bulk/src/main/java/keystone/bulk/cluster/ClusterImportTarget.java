package keystone.bulk.cluster;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keystone.blob.BlobStore;
import keystone.bulk.ImportTarget;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.RestoreFence;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.system.Administration;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Read;
import keystone.query.graph.WriteSet;
import keystone.store.manifest.BucketLayout;
import org.jspecify.annotations.Nullable;

/** A live cluster, as an import sees it. */
public class ClusterImportTarget implements ImportTarget {
  private static final Projection KEYS = new Projection(true, false, new int[0], false, false);
  private static final Limit ONE = new Limit(1, Limit.ANY_ORDER, false);
  private static final int[] NOTHING = {};

  /** Each may wait for 20 s. The nodes keep what they have fetched meanwhile. */
  private static final int MAX_READ_ATTEMPTS = 10;

  private final ClusterSession session;
  private final int partitionCount;
  private final long nonce = new SecureRandom().nextLong();

  /**
   * It is read again behind each fence, which alone shields uploads of an earlier owner epoch (C6).
   */
  private volatile BucketLayout layout;

  private volatile Catalog.@Nullable Fence fence;
  private volatile Catalog.@Nullable Fence enlistment;

  public ClusterImportTarget(ClusterSession session) {
    RestoreFence.requireLifted(session.call(Administration::catalog));
    this.session = session;
    this.partitionCount = session.call(Administration::partitionCount);
    this.layout = session.bucketLayout();
  }

  @Override
  public int partitionCount() {
    return partitionCount;
  }

  @Override
  public Catalog catalog() {
    return session.call(Administration::catalog);
  }

  /** The session's id tells a sweep when the objects of an import that died are garbage. */
  @Override
  public String objectPrefix(int partition) {
    long uploader = (enlistment != null ? enlistment : heldFence()).session();
    return layout.uploadPrefix(uploader, partition, nonce);
  }

  @Override
  public String objectPrefix(long uploader, int partition) {
    return layout.importPrefix(uploader, partition);
  }

  /**
   * A fence around nothing: it ends with its session, and no commit outlives a change of fences.
   */
  @Override
  public long enlist() {
    Catalog.Fence taken = session.call(cluster -> cluster.closeNames(NOTHING, NOTHING));
    enlistment = taken;
    layout = session.bucketLayout();
    return taken.session();
  }

  @Override
  public void withdraw() {
    reopen(enlistment);
  }

  @Override
  public Set<Long> enlisted() {
    return catalog().fences().stream()
        .filter(other -> other.labels().length + other.types().length == 0)
        .map(Catalog.Fence::session)
        .collect(Collectors.toSet());
  }

  @Override
  public Catalog defineNames(List<String> labels, List<String> types, List<String> properties) {
    return session.call(cluster -> cluster.createTokens(labels, types, properties));
  }

  @Override
  public long leaseIds(long count) {
    return session.call(cluster -> cluster.leaseIds(count));
  }

  @Override
  public @Nullable VertexId anyVertex(int label) {
    ReadSpec scan = new ReadSpec.Scan(label, List.of(), ONE, KEYS);
    return read(reader -> firstRows(reader, scan)).map(rows -> rows.vertices().get(0)).orElse(null);
  }

  @Override
  public void scan(ReadSpec scan, Consumer<Rows> sink) {
    try {
      readOnce(pinned -> drain(pinned.reader(), scan, sink));
    } catch (KeystoneException e) {
      if (!mayBeSlowness(e)) {
        throw e;
      }
      // A slow bucket may outlast a read's patience if every node fetches at once.
      IntStream.range(0, partitionCount)
          .forEach(
              at -> readPatiently(pinned -> drain(pinned.ofPartitions(at, at + 1), scan, sink)));
    }
  }

  @Override
  public BitSet existing(VertexColumn vertices) {
    return read(reader -> existing(reader, vertices));
  }

  @Override
  public Map<VertexId, VertexId> ownersOf(List<VertexId> entries) {
    return read(reader ->
            new EntryTable((spec, input, _) -> reader.open(spec, input), new WriteSet())
                .ownersOf(entries))
        .entrySet()
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().vertex()));
  }

  @Override
  public Catalog fence(int[] labels, int[] types) {
    while (true) {
      boolean wasHeld = isHeld(labels, types);
      try {
        fence = session.call(cluster -> cluster.closeNames(labels, types));
        layout = session.bucketLayout();
        return catalog();
      } catch (KeystoneException e) {
        // Another import may hold them for hours, and its fence ends if it dies.
        if (e.code() != ErrorCode.UNAVAILABLE || !(wasHeld || isHeld(labels, types))) {
          throw e;
        }
      }
    }
  }

  @Override
  public void unfence() {
    reopen(fence);
  }

  @Override
  public void declareKey(int label, int property) {
    Catalog catalog = catalog();
    Catalog.Key usual = usualKey(label, property, catalog);
    Catalog.Key key =
        new Catalog.Key(
            freeName(usual.name(), takenNames(catalog)), label, property, usual.origin());
    try {
      session.run(cluster -> cluster.declareKey(heldFence(), key));
    } catch (KeystoneException e) {
      if (e.code() != ErrorCode.SCHEMA_RULE_EXISTS || !takenNames(catalog()).contains(key.name())) {
        throw e;
      }
      // A client has just taken the name.
      declareKey(label, property);
    }
  }

  /** The key to declare, unless its name is taken. */
  protected Catalog.Key usualKey(int label, int property, Catalog catalog) {
    return new Catalog.Key(
        catalog.labels().name(label) + "_" + catalog.properties().name(property), label, property);
  }

  @Override
  public void requireStored(BlobStore blobs, List<Change> attachments) {
    CommandLease.confirm(session, blobs, attachments);
  }

  @Override
  public void attach(List<Change> attachments, List<Long> uploaders) {
    SortedMap<Integer, List<Change>> byPartition =
        attachments.stream()
            .collect(
                Collectors.groupingBy(
                    change -> change.vertex().partition(partitionCount),
                    TreeMap::new,
                    Collectors.toList()));
    List<Catalog.Fence> needed = new ArrayList<>(List.of(heldFence()));
    uploaders.forEach(uploader -> needed.add(new Catalog.Fence(uploader, NOTHING, NOTHING)));
    session.run(cluster -> cluster.commit(needed, byPartition));
  }

  private boolean isHeld(int[] labels, int[] types) {
    return catalog().fences().stream()
        .anyMatch(held -> overlap(held.labels(), labels) || overlap(held.types(), types));
  }

  private static boolean overlap(int[] some, int[] others) {
    return IntStream.of(some).anyMatch(new IntOpenHashSet(others)::contains);
  }

  /** Keys, other constraints and indexes share their names. */
  public static Set<String> takenNames(Catalog catalog) {
    Set<String> taken = new HashSet<>();
    catalog.keys().forEach(key -> taken.add(key.name()));
    catalog.declaredUniques().forEach(unique -> taken.add(unique.name()));
    catalog.indexes().forEach(index -> taken.add(index.name()));
    return taken;
  }

  public static String freeName(String usual, Set<String> taken) {
    String name = usual;
    for (int number = 2; taken.contains(name); number++) {
      name = usual + "_" + number;
    }
    return name;
  }

  private void reopen(Catalog.@Nullable Fence held) {
    if (held != null) {
      session.run(cluster -> cluster.reopen(held));
    }
  }

  private Catalog.Fence heldFence() {
    return Objects.requireNonNull(fence, "no fence is held");
  }

  /** Most reads are quick, and need no pin. */
  private <T> T read(Function<Administration.Reader, T> work) {
    try {
      return session.call(cluster -> cluster.read(work));
    } catch (KeystoneException e) {
      if (!mayBeSlowness(e)) {
        throw e;
      }
      return readPatiently(pinned -> work.apply(pinned.reader()));
    }
  }

  /** A slow bucket or a crowded disk must not throw away all that the import has parsed. */
  private <T> T readPatiently(Function<Administration.Pinned, T> work) {
    for (int attempt = 1; ; attempt++) {
      // This fails if it is the directory that does not answer.
      var _ = catalog();
      try {
        return readOnce(work);
      } catch (KeystoneException e) {
        if (!mayBeSlowness(e) || attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private <T> T readOnce(Function<Administration.Pinned, T> work) {
    return session.call(cluster -> cluster.readPinned(work));
  }

  private static boolean mayBeSlowness(KeystoneException failure) {
    return failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.OVERLOADED;
  }

  private static boolean drain(Administration.Reader reader, ReadSpec scan, Consumer<Rows> sink) {
    try (Read read = reader.open(scan, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        sink.accept(rows);
      }
    }
    return true;
  }

  private static Optional<Rows> firstRows(Administration.Reader reader, ReadSpec scan) {
    try (Read read = reader.open(scan, ReadInput.NONE)) {
      Rows rows = read.next();
      while (rows != null && rows.size() == 0) {
        rows = read.next();
      }
      return Optional.ofNullable(rows);
    }
  }

  private static BitSet existing(Administration.Reader reader, VertexColumn vertices) {
    BitSet found = new BitSet();
    ReadSpec fetch = new ReadSpec.Fetch(List.of(), Projection.COUNT);
    try (Read read = reader.open(fetch, ReadInput.of(vertices))) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        for (int group = 0; group < rows.groupCount(); group++) {
          found.set(rows.input(group));
        }
      }
    }
    return found;
  }
}
