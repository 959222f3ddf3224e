package keystone.store.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Fiber;
import keystone.store.column.Chunk;
import keystone.store.page.Page;
import keystone.store.page.Pages;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.ColumnCopies;
import keystone.store.segment.ColumnCopies.Extent;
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
  private long passedSlabs;
  private int lastSlab = -1;
  private byte[] lastSlabData = {};
  private byte[] blockData = {};
  private int position;
  private int blockEnd;
  private long longListBytes;
  private long fetchedBytes;

  SegmentCursor(Segment segment, Tiers tiers) {
    this(segment, footerOf(segment, tiers), tiers);
  }

  SegmentCursor(Segment segment, SegmentFooter footer, Tiers tiers) {
    this.segment = segment;
    this.footer = footer;
    blobs = tiers.blobs();
  }

  static SegmentFooter footerOf(Segment segment, Tiers tiers) {
    return (SegmentFooter) Fiber.await(tiers.footers().fetch(segment, Urgency.BACKGROUND));
  }

  SegmentFooter footer() {
    return footer;
  }

  /** How much it has asked of the disk cache or the blob store. */
  long fetchedBytes() {
    return fetchedBytes;
  }

  /** Moves to the first record whose hash is not below this one, if there is any. */
  boolean seek(long hash) {
    block = footer.blocks().count() == 0 ? -1 : footer.blocks().find(hash).number() - 1;
    position = blockEnd;
    blockOffset = 0;
    boolean found = next();
    while (found && Long.compareUnsigned(vertex.hash(), hash) < 0) {
      found = next();
    }
    return found;
  }

  /** Moves to the next record, if there is one. */
  boolean next() {
    if (position == blockEnd) {
      if (++block == footer.blocks().count()) {
        return false;
      }
      // A block's long lists lie between it and the block before, so nothing earlier is needed.
      long passed = blockOffset / Page.SLAB_BYTES;
      if (passed > passedSlabs) {
        passedSlabs = passed;
        slabs.keySet().removeIf(slab -> slab < passed);
      }
      BlockIndex.Block next = footer.blocks().get(block);
      blockOffset = next.offset();
      ByteReader page = page(next.offset(), next.sizeBytes());
      blockData = page.array();
      position = page.position();
      blockEnd = position + page.remaining();
    }
    position = record.wrap(blockData, position, footer.shapes()).end();
    record.readKey(vertex);
    longListBytes = 0;
    return true;
  }

  /** How much of the vertex in hand has been read. A group counts once, however it is divided. */
  long bytesOfVertex() {
    return record.sizeBytes() + longListBytes;
  }

  /** Visits the chunks of the record's current part that may have ids in a range. */
  void forEachChunk(long fromId, long toId, Consumer<Chunk> visitor) {
    if (!record.isLong()) {
      record.forEachChunk(chunk, visitor);
      return;
    }
    for (LongList.Group group : record.longList().groups()) {
      if (group.maxId() >= fromId && group.minId() <= toId) {
        long bytes = forEachChunk(group, visitor);
        longListBytes += group.minId() >= fromId ? bytes : 0;
      }
    }
  }

  /**
   * Visits the current part's last group of chunks, and those before it for as long as more are
   * wanted.
   */
  void forLastChunks(BooleanSupplier wantsMore, Consumer<Chunk> visitor) {
    if (!record.isLong()) {
      record.forEachChunk(chunk, visitor);
      return;
    }
    for (LongList.Group group : record.longList().groups().reversed()) {
      longListBytes += forEachChunk(group, visitor);
      if (!wantsMore.getAsBoolean()) {
        return;
      }
    }
  }

  /** Returns the size of the group, with its index of far ends. */
  private long forEachChunk(LongList.Group group, Consumer<Chunk> visitor) {
    GroupDirectory directory = Objects.requireNonNull(GroupDirectory.open(group, this));
    long bytes = (long) Integer.BYTES * group.rows();
    for (int i = 0; i < directory.chunkCount(); i++) {
      ByteReader page = Objects.requireNonNull(directory.chunk(i));
      bytes += page.remaining();
      visitor.accept(chunk.wrapFramed(page));
    }
    return bytes;
  }

  @Override
  public ByteReader page(long offset, int pageBytes) {
    ByteReader resident = segment.residentPage(offset, pageBytes);
    if (resident != null) {
      return resident;
    }
    if (Page.withinOneSlab(offset, pageBytes)) {
      byte[] slab = coldSlab((int) (offset / Page.SLAB_BYTES));
      return Fiber.await(open(slab, (int) (offset % Page.SLAB_BYTES), offset, pageBytes));
    }
    return Fiber.await(pages(List.of(new Extent(offset, pageBytes))).getFirst());
  }

  /** The stretches that have copies, in order. */
  List<ColumnCopies> columnCopies() {
    List<ColumnCopies> stretches = new ArrayList<>();
    for (CompletableFuture<ByteReader> page : pages(footer.copies())) {
      for (ByteReader in = Fiber.await(page); in.remaining() > 0; ) {
        stretches.add(ColumnCopies.read(in));
      }
    }
    return stretches;
  }

  /** Fetches neighbouring pages with one request, and nothing around them. */
  List<CompletableFuture<ByteReader>> pages(List<Extent> run) {
    List<CompletableFuture<ByteReader>> pages = new ArrayList<>();
    CompletableFuture<byte[]> fetched = null;
    for (Extent page : run) {
      ByteReader resident = segment.residentPage(page.offset(), page.sizeBytes());
      if (resident != null) {
        pages.add(CompletableFuture.completedFuture(resident));
        continue;
      }
      long start = run.getFirst().offset();
      if (fetched == null) {
        int runBytes = Math.toIntExact(run.getLast().offset() + run.getLast().sizeBytes() - start);
        fetchedBytes += runBytes;
        fetched = blobs.get(segment.name(), start, runBytes, Urgency.BACKGROUND);
      }
      pages.add(
          fetched.thenCompose(bytes ->
              open(bytes, (int) (page.offset() - start), page.offset(), page.sizeBytes())));
    }
    return pages;
  }

  /** Reads a page where it lies, unless it is corrupt there. */
  private CompletableFuture<ByteReader> open(byte[] bytes, int start, long offset, int pageBytes) {
    try {
      return CompletableFuture.completedFuture(Page.open(bytes, start, pageBytes));
    } catch (FormatException _) {
      return segment.checked(
          CompletableFuture.completedFuture(Arrays.copyOfRange(bytes, start, start + pageBytes)),
          offset,
          page -> Page.open(page, 0, pageBytes),
          blobs,
          Urgency.BACKGROUND);
    }
  }

  private byte[] coldSlab(int slab) {
    if (slab != lastSlab) {
      CompletableFuture<byte[]> wanted = fetch(slab);
      for (int ahead = 1; ahead <= SLABS_AHEAD && slab + ahead < segment.slabCount(); ahead++) {
        fetch(slab + ahead);
      }
      while (slabs.size() > SLABS_KEPT) {
        slabs.pollFirstEntry();
      }
      lastSlabData = Fiber.await(wanted);
      lastSlab = slab;
    }
    return lastSlabData;
  }

  private CompletableFuture<byte[]> fetch(int slab) {
    return slabs.computeIfAbsent(
        slab,
        _ -> {
          fetchedBytes += Math.min(Page.SLAB_BYTES, segment.bodyBytes());
          return segment.fetchSlab(slab, blobs, Urgency.BACKGROUND);
        });
  }
}
