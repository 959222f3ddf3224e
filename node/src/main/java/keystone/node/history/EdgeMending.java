package keystone.node.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadSpec;
import keystone.runtime.Fiber;
import keystone.store.Store;
import keystone.store.column.Chunk;
import keystone.store.job.StoredRows;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Partition;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.ChangeFile;

/**
 * Brings rebuilt partitions into line with the others (Q3). Each half holds its whole edge, so
 * every change to a half whose far end was lost is repeated there. Its methods block the calling
 * fiber.
 */
final class EdgeMending {
  private static final int HALVES_A_FLUSH = 100_000;

  private final Store store;
  private final StoredRows stored;
  private final Catalog catalog;
  private final int partitionCount;
  private final IntFunction<String> prefixes;
  private final Map<Integer, Partition> lost = new TreeMap<>();
  private final Map<Long, Change.EdgeChange> unflushed = new LinkedHashMap<>();
  private final List<VertexId> bareVertices = new ArrayList<>();
  private long version;
  private long mended;

  /**
   * Starts from the partitions as the archive has them.
   *
   * @param version no manifest or change is past it
   * @param prefixes gives a new one each time
   */
  EdgeMending(
      Store store,
      StoredRows stored,
      ClusterImage image,
      Map<Integer, Manifest> manifests,
      long version,
      IntFunction<String> prefixes) {
    this.store = store;
    this.stored = stored;
    this.catalog = image.catalog();
    this.partitionCount = image.partitionCount();
    this.version = version;
    this.prefixes = prefixes;
    manifests.forEach((id, manifest) ->
        lost.computeIfAbsent(id, _ -> store.newPartition(id, partitionCount)).install(manifest));
  }

  /** Takes each of the other partitions' commits in order. */
  void follow(ChangeFile.Part part) {
    for (Change change : part.changes()) {
      switch (change) {
        case Change.EdgeChange half -> mirror(half);
        case Change.AttachSegment attach ->
            stored.forEachPart(part.partition(), SegmentRef.of(attach), this::mirrorImported);
        default -> {}
      }
    }
  }

  /**
   * The manifests are all at one version, which is later than the first by the number of flushes.
   */
  Map<Integer, Manifest> finish() {
    flush();
    Map<Integer, Manifest> manifests = new TreeMap<>();
    lost.forEach((id, data) -> manifests.put(id, data.manifest()));
    lost.values().forEach(Partition::close);
    return manifests;
  }

  long mended() {
    return mended;
  }

  /** The ends of mended edges whose own creation was lost, and which now have an empty row. */
  List<VertexId> bareVertices() {
    return bareVertices;
  }

  private void mirrorImported(VertexKey vertex, int tag, Chunk rows) {
    for (int row = 0;
        ListTag.isEdges(tag) && !ListTag.isTombstones(tag) && row < rows.rows();
        row++) {
      VertexColumn far = new VertexColumn(1);
      rows.appendFarEnds(new int[] {row}, 1, far);
      mirror(
          new Change.AddEdge(
              vertex.toId(),
              ListTag.direction(tag),
              ListTag.type(tag),
              far.get(0),
              rows.bits(Chunk.ID_COLUMN, row),
              rows.properties(row)));
    }
  }

  /** It keeps one net change for each edge. */
  private void mirror(Change.EdgeChange half) {
    VertexId lostEnd = half.far();
    VertexId keptEnd = half.vertex();
    if (!lost.containsKey(lostEnd.partition(partitionCount))) {
      return;
    }
    Direction back = half.direction() == Direction.OUT ? Direction.IN : Direction.OUT;
    PropertyMap row = half.row();
    unflushed.compute(
        half.edgeId(),
        (id, earlier) -> {
          if (half instanceof Change.AddEdge || earlier instanceof Change.AddEdge) {
            return row == null
                ? null
                : new Change.AddEdge(lostEnd, back, half.type(), keptEnd, id, row);
          }
          return row == null
              ? new Change.DeleteEdge(lostEnd, back, half.type(), keptEnd, id)
              : new Change.ReplaceEdge(lostEnd, back, half.type(), keptEnd, id, row);
        });
    if (unflushed.size() >= HALVES_A_FLUSH) {
      flush();
    }
  }

  private void flush() {
    version++;
    mended += unflushed.size();
    Map<Integer, List<Change.EdgeChange>> byPartition =
        unflushed.values().stream()
            .collect(groupingBy(half -> half.vertex().partition(partitionCount)));
    unflushed.clear();
    for (Partition data : lost.values()) {
      List<Change.EdgeChange> halves = byPartition.getOrDefault(data.id(), List.of());
      List<Change> changes = new ArrayList<>();
      for (VertexId vertex : absentEnds(data, halves)) {
        bareVertices.add(vertex);
        changes.add(new Change.PutVertex(vertex, PropertyMap.EMPTY));
      }
      changes.addAll(halves);
      data.commit(data.prepare(new TransactionId(0, version), changes), version);
      ManifestEdit edit =
          Fiber.await(store.flush(data, version, prefixes.apply(data.id()), catalog));
      data.install(requireNonNull(edit.applyTo(data.manifest())));
    }
  }

  private Set<VertexId> absentEnds(Partition data, List<Change.EdgeChange> halves) {
    VertexId[] ends =
        halves.stream()
            .filter(Change.AddEdge.class::isInstance)
            .map(Change::vertex)
            .distinct()
            .toArray(VertexId[]::new);
    Set<VertexId> absent = new LinkedHashSet<>(List.of(ends));
    LocalReads reads = new LocalReads(store.newReader(), Map.of());
    reads.start(
        new LocalReads.Request(
            data,
            version,
            ReadSpec.Fetch.EXISTENCE,
            VertexColumn.of(ends),
            rows ->
                IntStream.range(0, rows.groupCount())
                    .forEach(group -> absent.remove(ends[rows.input(group)])),
            () -> {}));
    reads.finish();
    return absent;
  }
}
