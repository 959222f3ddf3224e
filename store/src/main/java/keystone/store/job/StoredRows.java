package keystone.store.job;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.column.Chunk;
import keystone.store.column.Shapes;
import keystone.store.index.IndexObject;
import keystone.store.index.IndexRun;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Page;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Tiers;

/**
 * Reads everything that an object holds, as it is stored and with no node, so that a tool can check
 * it. Call it on a fiber of the loop.
 */
public final class StoredRows {
  private static final Chunk NO_ROWS = new Chunk();

  private final BlobStore blobs;
  private final Tiers tiers;

  /** Takes a vertex's parts in the order that they are stored. */
  public interface Visitor {
    /** Takes some rows of the part with a {@link ListTag}. A row's tombstone has none. */
    void visit(VertexKey vertex, int tag, Chunk rows);
  }

  public StoredRows(BlobStore blobs, Loop loop) {
    this.blobs = blobs;
    this.tiers = new Tiers(blobs, new Shapes(), 0, loop);
  }

  /** Visits the vertices in the segment's live range. */
  public void forEachPart(int partition, SegmentRef segment, Visitor visitor) {
    HashRange live = segment.live();
    if (live == null) {
      return;
    }
    SegmentCursor cursor = new SegmentCursor(tiers.segment(partition, segment), tiers);
    Consumer<Chunk> ofPart = rows -> visitor.visit(cursor.vertex, cursor.record.tag(), rows);
    for (boolean more = cursor.seek(live.from());
        more && live.contains(cursor.vertex.hash());
        more = cursor.next()) {
      for (cursor.record.rewind(); cursor.record.next(); ) {
        if (cursor.record.tag() == ListTag.ROW_TOMBSTONE) {
          ofPart.accept(NO_ROWS);
        } else {
          cursor.forEachChunk(Long.MIN_VALUE, Long.MAX_VALUE, ofPart);
        }
      }
    }
  }

  /**
   * Visits, with its run, each page of an index file, whose columns {@link IndexObject} describes.
   */
  public void forEachPage(
      int partition, SegmentRef.IndexFile file, BiConsumer<IndexRun, Chunk> visitor) {
    if (file.isEmpty()) {
      return;
    }
    IndexObject object = IndexObject.of(tiers, partition, file);
    var footer =
        (IndexObject.Contents) Fiber.await(tiers.footers().fetch(object, Urgency.BACKGROUND));
    byte[][] slabs = Objects.requireNonNullElseGet(object.slabs(), () -> fetchBody(object));
    Chunk entries = new Chunk();
    for (IndexRun run : footer.runs()) {
      for (int page = 0; page < run.pageCount(); page++) {
        visitor.accept(
            run, entries.wrapFramed(Page.open(slabs, run.offset(page), run.sizeBytes(page))));
      }
    }
  }

  private byte[][] fetchBody(IndexObject object) {
    byte[][] slabs = new byte[object.slabCount()][];
    Arrays.setAll(slabs, slab -> Fiber.await(object.fetchSlab(slab, blobs, Urgency.BACKGROUND)));
    return slabs;
  }
}
