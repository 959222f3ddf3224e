package keystone.store.job;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.column.VertexSet;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.Hiding;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.memory.Entry;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.Visibility;
import keystone.store.page.MemorySink;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * Writes a partition's changes up to a version as a segment. It reads the memory table as any
 * reader does, while the writer carries on. A patched row is written whole, so that a segment never
 * needs an older one to make sense of a row.
 */
public final class FlushJob {
  private static final long ALWAYS_ABSORBED_BYTES = 32 * 1024;

  private final JobContext context;
  private final PartitionView view;
  private final Visibility visibility;
  private final long afterVersion;
  private final int layersBefore;
  private final @Nullable Layer absorbable;
  private final ListMerge list;

  /** Edges that arrive late must not reach the bucket, or a partition would never stay purged. */
  private final ExpiredRows expired;

  private final LongArrayList edges = new LongArrayList();
  private final VertexKey vertex = new VertexKey();
  private final Entry entry = new Entry();
  private final Chunk chunk = new Chunk();
  private final long epochMillis;
  private long hidesSince = Long.MAX_VALUE;

  private FlushJob(
      JobContext context,
      PartitionView view,
      long afterVersion,
      long version,
      long epochMillis,
      @Nullable Layer absorbable) {
    this.epochMillis = epochMillis;
    this.afterVersion = afterVersion;
    this.absorbable = absorbable;
    this.context = context;
    list = new ListMerge(context);
    expired = new ExpiredRows(context.catalog, version);
    visibility = new Visibility(version, Map.of());
    layersBefore = view.seenBy(new Visibility(afterVersion, Map.of())).layers().size();
    this.view = view.seenBy(visibility);
  }

  /**
   * The caller ensures that no pending transaction can still commit at or before the version.
   *
   * @param pins rising versions, from the view's snapshot to below the new one. The changes between
   *     each and the one before are also written apart, so pins add no segment to what others read
   * @param absorbable the newest segment, if the flush may fold it into its own
   */
  public static ManifestEdit run(
      JobContext context,
      PartitionView view,
      long version,
      long epochMillis,
      List<Long> pins,
      @Nullable Layer absorbable) {
    long from = view.snapshotVersion();
    List<Supplier<ManifestEdit.Append>> parts = new ArrayList<>();
    FlushJob whole = new FlushJob(context, view, from, version, epochMillis, absorbable);
    parts.add(() -> whole.run(true));
    for (int i = 0; i < pins.size(); i++) {
      long after = i == 0 ? from : pins.get(i - 1);
      long pin = pins.get(i);
      parts.add(() -> new FlushJob(context, view, after, pin, epochMillis, null).run(false));
    }
    // A small flush spends its time waiting for the blob store. A large one has memory for one
    // part.
    List<ManifestEdit.Append> done =
        !pins.isEmpty() && whole.writesLittle()
            ? context.together(parts)
            : parts.stream().map(Supplier::get).toList();
    return new ManifestEdit.Append(
        from,
        version,
        done.getFirst().absorbed(),
        done.getFirst().added(),
        done.stream()
            .skip(1)
            .map(part -> new ManifestEdit.Cut(part.toVersion(), part.added()))
            .toList(),
        context.writtenNames());
  }

  private ManifestEdit.Append run(boolean warms) {
    List<VertexId> vertices = changedVertices();
    long version = visibility.version();
    List<Layer> layers = view.layers();
    if (absorbable != null
        && layers.size() == layersBefore
        && isWorthAbsorbing(absorbable, vertices.size())) {
      MemorySink sink = new MemorySink();
      SegmentWriter writer =
          new SegmentWriter(sink, context.catalog, context.limits, SegmentRef.Age.FRESH);
      writeAll(writer, vertices);
      SegmentRef ref = writer.finish().at(version, hiding());
      Layer changes =
          new Layer(ref, context.tiers.scratchSegment(ref, sink.slabs()), List.of(), null);
      MergePlan plan =
          new MergePlan(
              Run.of(List.of(absorbable, changes)),
              layersBefore == 1,
              false,
              0,
              SegmentRef.Age.FRESH);
      List<SegmentRef> added = new MergeJob(context, plan, expired).run().added();
      return new ManifestEdit.Append(
          afterVersion,
          version,
          List.of(absorbable.ref()),
          added,
          List.of(),
          context.writtenNames());
    }
    JobContext.Output output = context.newSegment(SegmentRef.Age.FRESH);
    writeAll(output.writer(), vertices);
    List<SegmentRef> added = new ArrayList<>();
    layers.subList(layersBefore, layers.size()).forEach(imported -> added.add(imported.ref()));
    added.addAll(context.finish(output, version, hiding(), warms));
    return new ManifestEdit.Append(
        afterVersion, version, List.of(), added, List.of(), context.writtenNames());
  }

  /** Rewriting the segment on top costs once; looking into one more costs on every read. */
  private boolean isWorthAbsorbing(Layer top, int changedVertices) {
    long topBytes = top.ref().sizeBytes();
    return changedVertices > 0
        && writesLittle()
        && top.ref().age() == SegmentRef.Age.FRESH
        && top.segment().slabs() != null
        && topBytes <= context.limits.absorbedBytes()
        && topBytes
            <= Math.max(
                ALWAYS_ABSORBED_BYTES,
                (long) changedVertices * context.policy.absorbedBytesPerVertex());
  }

  /** What is folded in is first written to memory. A patch writes its whole row. */
  private boolean writesLittle() {
    long patchedBytes = (long) view.memory().rowCount() * view.largestStoredRowBytes();
    return view.memory().end() + patchedBytes <= context.limits.bufferBytes();
  }

  private void writeAll(SegmentWriter writer, List<VertexId> vertices) {
    RowStream rows =
        new RowStream(
            context.tiers,
            view,
            visibility,
            vertices.stream().filter(id -> hasRowChange(vertex.set(id))).toList());
    for (VertexId id : vertices) {
      vertex.set(id);
      writer.vertex(id.label(), id.key(), id.text());
      if (rows.isNext(id)) {
        writeRow(writer, rows.next());
      }
      writeLists(writer);
    }
  }

  private List<VertexId> changedVertices() {
    VertexSet changed = new VertexSet(64);
    view.memory()
        .forEach(each -> {
          if ((each.isRow() || each.isEdge()) && isVisible(each)) {
            changed.add(each.label(), each.key(), each.text());
            if (each.kind() != Entry.ADD_EDGE) {
              hidesSince = Math.min(hidesSince, visibility.of(each));
            }
          }
        });
    return IntStream.range(0, changed.size())
        .mapToObj(changed.vertices()::get)
        .sorted(VertexKey.ORDER)
        .toList();
  }

  private boolean hasSegmentsBelow() {
    return !view.layers().isEmpty() || afterVersion > view.snapshotVersion();
  }

  private Hiding hiding() {
    return hidesSince != Long.MAX_VALUE && hasSegmentsBelow()
        ? new Hiding(hidesSince, epochMillis)
        : Hiding.NOTHING;
  }

  private boolean hasRowChange(VertexKey key) {
    view.memory().newest(MemoryTable.rowChain(key.hash()), entry);
    while (entry.exists() && !(entry.isRow() && entry.isOf(key) && isVisible(entry))) {
      entry.moveBack();
    }
    return entry.exists();
  }

  private void writeRow(SegmentWriter writer, @Nullable PropertyMap row) {
    if (row != null) {
      RowBuffer buffer = writer.nextRowOf(ListTag.ROW);
      buffer.addRow();
      buffer.putAll(row);
      context.worked(1, buffer.memoryBytes());
    } else if (hasSegmentsBelow()) {
      writer.rowTombstone();
    }
  }

  private void writeLists(SegmentWriter writer) {
    for (Direction direction : Direction.values()) {
      // Each is a tag above an entry's offset, so that sorting brings a list's entries together.
      edges.clear();
      view.memory().newest(MemoryTable.edgeChain(vertex.hash(), direction), entry);
      for (; entry.exists(); entry.moveBack()) {
        if (entry.isEdge() && entry.isOf(vertex) && isVisible(entry)) {
          if (!ListTag.isEdges(entry.tag())) {
            // An earlier release could log one. Its tag would be taken for that of another part.
            throw new IllegalStateException("the log holds an edge whose type has no name");
          }
          edges.add((long) entry.tag() << 32 | entry.offset());
        }
      }
      Arrays.sort(edges.elements(), 0, edges.size());
      for (int from = 0, to = 0; from < edges.size(); from = to) {
        int tag = (int) (edges.getLong(from) >>> 32);
        while (to < edges.size() && edges.getLong(to) >>> 32 == tag) {
          to++;
        }
        list.run(tag, new Entries(writer, from, to), writer);
      }
    }
  }

  /** One list's entries: a range of {@link #edges}. */
  private final class Entries implements ListMerge.Ends {
    private final SegmentWriter writer;
    private final int from;
    private final int to;

    Entries(SegmentWriter writer, int from, int to) {
      this.writer = writer;
      this.from = from;
      this.to = to;
    }

    @Override
    public void addLayers(int tag) {
      for (int i = to - 1; i >= from; i--) {
        if (entry.moveTo((int) edges.getLong(i)).kind() == Entry.DELETE_EDGE) {
          list.addTombstone(entry.deletedEdgeId());
        } else {
          list.addRows(entry.edge(context.shapes, chunk), 0);
          if (entry.kind() == Entry.REPLACE_EDGE) {
            list.addTombstone(chunk.bits(Chunk.ID_COLUMN, 0));
          }
        }
      }
    }

    @Override
    public void write(int tag, RowBuffer rows, int row, int layer) {
      if (!expired.include(tag, rows, row)) {
        writer.nextRowOf(tag).addFrom(rows, row);
      }
    }
  }

  private boolean isVisible(Entry change) {
    return visibility.of(change) > afterVersion;
  }
}
