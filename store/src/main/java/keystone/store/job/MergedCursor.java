package keystone.store.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import keystone.store.manifest.HashRange;
import keystone.store.partition.Layer;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.Tiers;

/**
 * Reads several segments side by side, a vertex at a time. Each is opened only when its live range
 * is reached, so a job that stops early never touches the rest of a run.
 */
final class MergedCursor {
  private final Tiers tiers;
  private final PriorityQueue<Unopened> unopened =
      new PriorityQueue<>((a, b) -> Long.compareUnsigned(a.live.from(), b.live.from()));
  private final List<Holder> open = new ArrayList<>();

  /** The segments that have the vertex in hand, newest first. */
  final List<Holder> holders = new ArrayList<>();

  private long passedBytes;

  private record Unopened(Layer layer, int position, HashRange live) {}

  /** A segment, and its position among those that the cursor was given. */
  record Holder(SegmentCursor cursor, int position, HashRange live) {
    VertexRecord record() {
      return cursor.record;
    }
  }

  /** Takes layers, oldest first, of which none is the output of an unfinished merge. */
  MergedCursor(List<Layer> layers, Tiers tiers) {
    this.tiers = tiers;
    for (int position = 0; position < layers.size(); position++) {
      HashRange live = layers.get(position).ref().live();
      if (live != null) {
        unopened.add(new Unopened(layers.get(position), position, live));
      }
    }
  }

  /** Moves to the next vertex, if there is one. */
  boolean next() {
    for (Holder holder : holders) {
      passedBytes += holder.cursor.bytesOfVertex();
      if (!holder.cursor.next() || !holder.live.contains(holder.cursor.vertex.hash())) {
        open.remove(holder);
      }
    }
    findHolders();
    while (!unopened.isEmpty()
        && (holders.isEmpty()
            || Long.compareUnsigned(unopened.element().live.from(), vertex().hash()) <= 0)) {
      Unopened next = unopened.remove();
      SegmentCursor cursor = new SegmentCursor(next.layer.segment(), tiers);
      if (cursor.seek(next.live.from()) && next.live.contains(cursor.vertex.hash())) {
        open.add(new Holder(cursor, next.position, next.live));
        open.sort(Comparator.comparingInt(holder -> -holder.position));
        findHolders();
      }
    }
    return !holders.isEmpty();
  }

  VertexKey vertex() {
    return holders.getFirst().cursor.vertex;
  }

  /** How much of the segments has been read so far. */
  long readBytes() {
    long bytes = passedBytes;
    for (Holder holder : holders) {
      bytes += holder.cursor.bytesOfVertex();
    }
    return bytes;
  }

  private void findHolders() {
    holders.clear();
    for (Holder each : open) {
      int order = holders.isEmpty() ? 0 : each.cursor.vertex.compareTo(vertex());
      if (order < 0) {
        holders.clear();
      }
      if (order <= 0) {
        holders.add(each);
      }
    }
  }
}
