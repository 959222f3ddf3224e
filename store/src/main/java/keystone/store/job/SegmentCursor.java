package keystone.store.job;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.store.column.Chunk;
import keystone.store.page.Page;
import keystone.store.page.Pages;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.GroupDirectory;
import keystone.store.segment.LongList;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.Segment;
import keystone.store.tier.Tiers;

/**
 * Reads a segment's records in order, for a job. A cold segment is read in whole slabs, a little
 * ahead, and none of it enters the cache: a job evicts nothing that queries use.
 */
final class SegmentCursor implements Pages {
  /** Enough for a group of a long list, which is read more than once. */
  private static final int SLABS_KEPT = 12;

  private static final int SLABS_AHEAD = 2;

  final VertexRecord record = new VertexRecord();
  final VertexKey vertex = new VertexKey();

  private final Segment segment;
  private final CachingBlobStore blobs;
  private final SegmentFooter footer;
  private final Chunk chunk = new Chunk();
  private final LinkedHashMap<Integer, CompletableFuture<byte[]>> slabs =
      new LinkedHashMap<>(16, 0.75f, true);
  private int block = -1;
  private long blockOffset;
  private byte[] blockData = {};
  private int position;
  private int blockEnd;

  SegmentCursor(Segment segment, Tiers tiers) {
    this.segment = segment;
    blobs = tiers.blobs();
    footer = (SegmentFooter) Fiber.await(tiers.footers().fetch(segment, Urgency.BACKGROUND));
  }

  SegmentFooter footer() {
    return footer;
  }

  /** Moves to the next record, if there is one. */
  boolean next() {
    if (position == blockEnd) {
      if (++block == footer.blocks().count()) {
        return false;
      }
      // A block's long lists lie between it and the block before, so nothing earlier is needed.
      long passed = blockOffset / Page.SLAB_BYTES;
      slabs.keySet().removeIf(slab -> slab < passed);
      BlockIndex.Block next = footer.blocks().get(block);
      blockOffset = next.offset();
      ByteReader page = page(next.offset(), next.sizeBytes());
      blockData = page.array();
      position = page.position();
      blockEnd = position + page.remaining();
    }
    position = record.wrap(blockData, position, footer.shapes()).end();
    record.readKey(vertex);
    return true;
  }

  /** Visits the chunks of the record's current part that may have ids in a range. */
  void forEachChunk(long fromId, long toId, Consumer<Chunk> visitor) {
    if (!record.isLong()) {
      record.forEachChunk(chunk, visitor);
      return;
    }
    for (LongList.Group group : record.longList().groups()) {
      if (group.maxId() >= fromId && group.minId() <= toId) {
        GroupDirectory directory = Objects.requireNonNull(GroupDirectory.open(group, this));
        for (int i = 0; i < directory.chunkCount(); i++) {
          visitor.accept(chunk.wrapFramed(Objects.requireNonNull(directory.chunk(i))));
        }
      }
    }
  }

  @Override
  public ByteReader page(long offset, int pageBytes) {
    ByteReader resident = segment.residentPage(offset, pageBytes);
    if (resident != null) {
      return resident;
    }
    CompletableFuture<byte[]> page;
    if (Page.withinOneSlab(offset, pageBytes)) {
      int start = (int) (offset % Page.SLAB_BYTES);
      byte[] slab = coldSlab((int) (offset / Page.SLAB_BYTES));
      page = CompletableFuture.completedFuture(Arrays.copyOfRange(slab, start, start + pageBytes));
    } else {
      page = blobs.get(segment.name(), offset, pageBytes, Urgency.BACKGROUND);
    }
    return Fiber.await(
        segment.checked(
            page, offset, bytes -> Page.open(bytes, 0, pageBytes), blobs, Urgency.BACKGROUND));
  }

  private byte[] coldSlab(int slab) {
    CompletableFuture<byte[]> wanted = fetch(slab);
    for (int ahead = 1; ahead <= SLABS_AHEAD && slab + ahead < segment.slabCount(); ahead++) {
      fetch(slab + ahead);
    }
    while (slabs.size() > SLABS_KEPT) {
      slabs.pollFirstEntry();
    }
    return Fiber.await(wanted);
  }

  private CompletableFuture<byte[]> fetch(int slab) {
    return slabs.computeIfAbsent(slab, _ -> segment.fetchSlab(slab, blobs, Urgency.BACKGROUND));
  }
}
