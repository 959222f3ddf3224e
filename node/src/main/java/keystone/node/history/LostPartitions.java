package keystone.node.history;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.column.VertexColumn;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.node.history.RowFitting.Origin;
import keystone.runtime.Fiber;
import keystone.store.Store;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.partition.Partition;
import keystone.wire.directory.ClusterImage;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.ChangesReply;

/**
 * The partitions of a rebuild, from the archive's last version of them on. What is done to them is
 * also spilled, so that the archive can go on through the rebuild (Q4). Its methods block the
 * calling fiber.
 */
final class LostPartitions {
  private static final long NO_SESSION = 0;

  private final Store store;
  private final HistoryUploads uploads;
  private final ClusterImage image;
  private final RowFitting fitting;
  private final Catalog flushedWith;
  private final IntFunction<String> prefixes;
  private final Map<Integer, Partition> lost = new TreeMap<>();
  private final List<ChangeFileRef> spills = new ArrayList<>();
  private long version;

  /** Takes a group of rows that a read gave for a vertex. */
  interface GroupUse {
    void accept(VertexId vertex, Rows rows, int group);
  }

  /**
   * Starts from the partitions as the archive has them.
   *
   * @param flushedWith lays the rows out, and says which edges may be dropped
   * @param version no manifest or change is past it
   * @param prefixes gives a new one each time
   */
  LostPartitions(
      Store store,
      HistoryUploads uploads,
      ClusterImage image,
      RowFitting fitting,
      Catalog flushedWith,
      Map<Integer, Manifest> manifests,
      long version,
      IntFunction<String> prefixes) {
    this.store = store;
    this.uploads = uploads;
    this.image = image;
    this.fitting = fitting;
    this.flushedWith = flushedWith;
    this.version = version;
    this.prefixes = prefixes;
    manifests.forEach((id, manifest) ->
        lost.computeIfAbsent(id, _ -> store.newPartition(id, image.partitionCount()))
            .install(manifest));
  }

  /** Whether an earlier rebuild made this commit. */
  static boolean isOfRebuild(ChangeFile.Part part) {
    return part.id().session() == NO_SESSION;
  }

  int partitionCount() {
    return image.partitionCount();
  }

  boolean hold(VertexId vertex) {
    return include(partitionOf(vertex));
  }

  boolean include(int partition) {
    return lost.containsKey(partition);
  }

  void read(Collection<VertexId> vertices, ReadSpec spec, GroupUse use) {
    LocalReads reads = new LocalReads(store.newReader(), Map.of());
    reads.run(
        store,
        lost.values(),
        0,
        () ->
            vertices.stream()
                .collect(groupingBy(this::partitionOf))
                .forEach((partition, own) ->
                    reads.start(
                        new LocalReads.Request(
                            requireNonNull(lost.get(partition)),
                            version,
                            spec,
                            VertexColumn.of(own.toArray(VertexId[]::new)),
                            rows ->
                                IntStream.range(0, rows.groupCount())
                                    .forEach(group ->
                                        use.accept(own.get(rows.input(group)), rows, group)),
                            () -> {}))));
  }

  /**
   * Moves every partition to the next version, with its share of these, fitted to today's catalog.
   */
  void commit(Origin origin, List<Change> changes) {
    version++;
    TransactionId id = new TransactionId(NO_SESSION, version);
    Map<Integer, List<Change>> shares =
        changes.stream()
            .map(change -> fitted(change, origin))
            .collect(groupingBy(change -> partitionOf(change.vertex())));
    for (Partition data : lost.values()) {
      List<Change> share = shares.getOrDefault(data.id(), List.of());
      data.commit(data.prepare(id, share), version);
      ManifestEdit edit =
          Fiber.await(store.flush(data, version, prefixes.apply(data.id()), flushedWith));
      data.install(requireNonNull(edit.applyTo(data.manifest())));
      if (!share.isEmpty()) {
        spill(data.id(), id, share);
      }
    }
  }

  /** The manifests are all at one version. */
  Map<Integer, Manifest> finish() {
    Map<Integer, Manifest> manifests = new TreeMap<>();
    lost.forEach((id, data) -> manifests.put(id, data.manifest()));
    lost.values().forEach(Partition::close);
    return manifests;
  }

  List<ChangeFileRef> spillsOf(int partition) {
    return spills.stream().filter(spill -> spill.firstPartition() == partition).toList();
  }

  private Change fitted(Change change, Origin origin) {
    return change instanceof Change.PutVertex(var vertex, var row)
        ? new Change.PutVertex(vertex, fitting.fitted(vertex, row, origin))
        : change;
  }

  private void spill(int partition, TransactionId id, List<Change> share) {
    ByteWriter prepare = new ByteWriter();
    prepare.setLevel(image.level());
    id.write(prepare);
    prepare.writeVarLong(version - 1);
    ChangeCodec.writeAll(prepare, share);
    ByteReader body = new ByteReader(prepare.toArray());
    body.setLevel(image.level());
    ByteWriter section = new ByteWriter();
    ChangeFile.writePart(version, body, section);
    ChangeFile file = new ChangeFile();
    file.add(
        partition,
        new ChangesReply.Chunk(version, List.of(), List.of(), section.toArray(), new byte[0]));
    spills.add(uploads.put(HistoryUploads.layoutOf(image), file, version - 1, version));
  }

  int partitionOf(VertexId vertex) {
    return vertex.partition(image.partitionCount());
  }
}
