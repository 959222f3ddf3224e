package keystone.store.read;

import keystone.model.PropertyMap;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.manifest.HashRange;
import keystone.store.memory.MemoryTable;
import keystone.store.memory.RowChanges;
import keystone.store.memory.Visibility;
import keystone.store.partition.Layer;
import keystone.store.partition.PartitionView;
import keystone.store.partition.Stack;
import keystone.store.segment.KeyList;
import keystone.store.segment.KeyPages;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.Fetches;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Finds a vertex's row at a version: the newest one in a segment, with later changes applied. A row
 * that no change touches is left packed.
 */
public final class RowResolver {
  /** A mask under which every patch counts. */
  public static final int ALL_TOKENS = -1;

  private static final long BEFORE_ALL = -1;
  private static final int NO_ROW = -1;

  private static final Shape NO_COLUMNS = new Shape();
  private static final byte[] NO_BYTES = {};

  private final Visibility visibility;
  private final Fetches fetches;
  private final @Nullable MemoryTable ownTable;
  private final int tokenMask;
  private final RowChanges committed = new RowChanges();
  private final RowChanges own = new RowChanges();
  private final VertexRecord record = new VertexRecord();
  private final Chunk chunk = new Chunk();
  private @Nullable PropertyMap unpacked;
  private boolean changed;
  private long storedVersion;

  /**
   * Creates a resolver for one read.
   *
   * @param tokenMask the properties that the caller will look at; the others may be out of date
   */
  public RowResolver(
      Visibility visibility, Fetches fetches, @Nullable MemoryTable ownTable, int tokenMask) {
    this.visibility = visibility;
    this.fetches = fetches;
    this.ownTable = ownTable;
    this.tokenMask = tokenMask;
    own.clear();
  }

  /** Finds the row, and returns whether the vertex exists. */
  public boolean resolve(PartitionView view, VertexKey vertex) {
    if (!collectChanges(view, vertex)) {
      return findStored(view, vertex);
    }
    storedVersion = BEFORE_ALL;
    // Only an import can be newer than a change in memory.
    long newestStored =
        view.layers().isEmpty() ? BEFORE_ALL : view.layers().getLast().ref().version();
    boolean replaced = own.replacesRowAfter(BEFORE_ALL) || committed.replacesRowAfter(newestStored);
    PropertyMap stored = !replaced && findStored(view, vertex) ? chunk.properties(0) : null;
    unpacked = own.applyTo(committed.applyTo(stored, storedVersion), BEFORE_ALL);
    return unpacked != null;
  }

  /** Whether memory has changes to the row that the read sees. Notes pending ones as it goes. */
  boolean collectChanges(PartitionView view, VertexKey vertex) {
    changed = committed.collect(view.memory(), vertex, visibility, tokenMask);
    if (ownTable != null) {
      changed |= own.collect(ownTable, vertex, visibility, tokenMask);
    }
    return changed;
  }

  /** Whether memory has any change to the row that was last resolved. */
  public boolean isChanged() {
    return changed;
  }

  /** The row that was found, if it is unchanged. */
  Chunk packed() {
    return chunk;
  }

  /** The row that was found. */
  public PropertyMap properties() {
    return changed && unpacked != null ? unpacked : chunk.properties(0);
  }

  /** Finds the row in the segments alone, and returns whether the vertex exists there. */
  boolean findStored(PartitionView view, VertexKey vertex) {
    Stack stack = view.stackOf(vertex.hash());
    Segment[] segments = stack.segments();
    // Going on past a segment that missed asks for the older ones in the same round.
    for (int position = 0; position < segments.length; position++) {
      int tag = rowIn(segments[position], vertex);
      if (tag != NO_ROW) {
        if (changed) {
          storedVersion = stack.layers().get(position).ref().version();
        }
        return tag == ListTag.ROW;
      }
    }
    return false;
  }

  /** Whether the vertex exists in the first so many of a view's layers. */
  boolean existsBelow(PartitionView view, int layerCount, VertexKey vertex) {
    for (int position = layerCount - 1; position >= 0; position--) {
      Layer layer = view.layers().get(position);
      HashRange live = layer.ref().live();
      int tag =
          live != null && live.contains(vertex.hash()) ? rowIn(layer.segment(), vertex) : NO_ROW;
      if (tag != NO_ROW) {
        return tag == ListTag.ROW;
      }
    }
    return false;
  }

  /** Moves the chunk to a segment's row or tombstone, and returns its tag, or {@link #NO_ROW}. */
  private int rowIn(Segment segment, VertexKey vertex) {
    if (segment.resident() == null) {
      SegmentFooter footer = fetches.footer(segment);
      if (footer == null || !footer.labels().contains(vertex.label())) {
        return NO_ROW;
      }
      KeyList keys = tokenMask == 0 ? footer.keys().listOf(vertex) : null;
      if (keys != null) {
        KeyPages.Answer answer =
            footer.mayContain(vertex.hash())
                ? keys.find(vertex, segment.keyPages(footer, fetches))
                : KeyPages.Answer.NO_ROW;
        if (answer == KeyPages.Answer.HAS_ROW) {
          chunk.wrap(NO_COLUMNS, 1, NO_BYTES, 0);
          return ListTag.ROW;
        }
        // Only the record can say whether there is a tombstone.
        if (answer == KeyPages.Answer.WANTED || footer.summary(ListTag.ROW_TOMBSTONE) == null) {
          return NO_ROW;
        }
      }
    }
    if (!fetches.record(segment, vertex, ListTag.ROW, record) || !record.seekRow()) {
      return NO_ROW;
    }
    record.firstChunk(chunk);
    return record.tag();
  }
}
