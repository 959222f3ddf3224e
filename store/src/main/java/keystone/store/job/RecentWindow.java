package keystone.store.job;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.io.ByteReader;
import keystone.model.value.ValueCodec;
import keystone.store.column.Chunk;
import keystone.store.column.RowBuffer;
import keystone.store.column.Shape;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexRecord;

/**
 * Which edges are recent: those whose time is within their type's window of the {@link LatestTime}
 * in the data, or after it. No clock is consulted, and the answer only decides which segment an
 * edge goes to. A time is an integer, or a datetime in seconds.
 */
final class RecentWindow {
  static final RecentWindow NONE = new RecentWindow(Catalog.EMPTY);

  private final Catalog catalog;
  private final Int2LongMap earliestByType = new Int2LongOpenHashMap();
  private long lastHash = HashRange.LAST_HASH;
  private long readBytes;

  private RecentWindow(Catalog catalog) {
    this.catalog = catalog;
  }

  static boolean isDeclared(Catalog catalog) {
    return catalog.timeProperties().stream().anyMatch(time -> time.recentWindow() > 0);
  }

  /**
   * Reads the times in a merge's inputs, but for those that have left the window already. It goes
   * about twice as far as a job of so many bytes will, but takes no more than half of them.
   */
  static RecentWindow of(JobContext context, List<Run> inputs, long jobBytes) {
    RecentWindow window = new RecentWindow(context.catalog);
    Int2ObjectMap<LatestTime> latest = new Int2ObjectOpenHashMap<>();
    for (TimeProperty time : context.catalog.timeProperties()) {
      if (time.recentWindow() > 0) {
        latest.put(time.type(), new LatestTime(time.recentWindow()));
      }
    }
    List<Layer> young =
        Run.layersOf(inputs).stream()
            .filter(layer ->
                layer.ref().age() != SegmentRef.Age.OLD
                    || !MergePlan.isLaidOut(layer.ref(), context.catalog))
            .toList();
    double share = (double) new Run(young).sizeBytes() / (double) Run.bytesOf(inputs);
    window.addTimes(
        context, young, (long) (Math.clamp(2 * share, 0.1, 0.5) * (double) jobBytes), latest);
    latest.forEach((type, times) ->
        times.startOfWindow().ifPresent(start -> window.earliestByType.put((int) type, start)));
    return window;
  }

  /** It has seen the times through this hash, and is of no use beyond. */
  long lastHash() {
    return lastHash;
  }

  long readBytes() {
    return readBytes;
  }

  /** The time property of a type that has recent edges, or {@link Catalog#UNKNOWN}. */
  int propertyOf(int type) {
    return earliestByType.containsKey(type) ? catalog.timeProperty(type) : Catalog.UNKNOWN;
  }

  long earliestOf(int type) {
    return earliestByType.get(type);
  }

  boolean isRecent(int tag, RowBuffer rows, int row) {
    int type = ListTag.type(tag);
    return earliestByType.containsKey(type)
        && rows.time(row, catalog.timeProperty(type)) >= earliestByType.get(type);
  }

  /** Whether the cursor's record has a recent edge, in which case its row is wanted with it. */
  boolean hasRecentEdge(SegmentCursor cursor) {
    VertexRecord record = cursor.record;
    boolean[] found = {false};
    for (record.rewind(); !found[0] && record.next(); ) {
      int type = ListTag.type(record.tag());
      if (isEdges(record.tag()) && earliestByType.containsKey(type)) {
        long earliest = earliestByType.get(type);
        found[0] = record.isLong();
        if (!record.isLong()) {
          cursor.forEachChunk(
              0, 0, chunk -> forEachTime(type, chunk, time -> found[0] |= time >= earliest));
        }
      }
    }
    return found[0];
  }

  private void addTimes(
      JobContext context, List<Layer> layers, long mostBytes, Int2ObjectMap<LatestTime> latest) {
    MergedCursor inputs = new MergedCursor(layers, context.tiers);
    BooleanSupplier hasRoom = () -> inputs.readBytes() < mostBytes;
    for (long hash = 0; inputs.next(); hash = inputs.vertex().hash()) {
      if (readBytes >= mostBytes && inputs.vertex().hash() != hash) {
        lastHash = hash;
        return;
      }
      for (MergedCursor.Holder holder : inputs.holders) {
        while (holder.record().next()) {
          int type = ListTag.type(holder.record().tag());
          LatestTime times = isEdges(holder.record().tag()) ? latest.get(type) : null;
          if (times != null) {
            holder
                .cursor()
                .forLastChunks(
                    hasRoom,
                    chunk -> {
                      forEachTime(type, chunk, times::add);
                      context.worked(1 + chunk.rows() / 8, 0);
                    });
          }
        }
      }
      readBytes = inputs.readBytes();
    }
  }

  private void forEachTime(int type, Chunk chunk, LongConsumer visitor) {
    int column = chunk.shape().find(catalog.timeProperty(type));
    int kind = column < 0 ? Shape.BOOLEAN : chunk.shape().kind(column);
    for (int row = 0; kind == Shape.LONG && row < chunk.rows(); row++) {
      visitor.accept(chunk.bits(column, row));
    }
    for (int row = 0; kind == Shape.VALUE && row < chunk.rows(); row++) {
      ByteReader value = chunk.encoded(column, row);
      if (value != null && !ValueCodec.isPrimitive(value)) {
        ValueCodec.epochSecond(value).ifPresent(visitor);
      } else if (value != null && ValueCodec.read(value) instanceof Long time) {
        visitor.accept(time);
      }
    }
  }

  private static boolean isEdges(int tag) {
    return ListTag.isEdges(tag) && !ListTag.isTombstones(tag);
  }
}
