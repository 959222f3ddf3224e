package keystone.store.segment;

import keystone.blob.cache.CachingBlobStore;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.runtime.ActiveLevel;
import keystone.store.column.Chunk;

/**
 * Where a writer cuts, and at which format level it writes. Readers need not know: tests use tiny
 * limits to reach every form of list with little data.
 *
 * @param blockBytes only a block of one record crosses a multiple of this, so most cold lookups
 *     read one page of the disk cache
 * @param inlineRows a list with more rows than this gets pages of its own
 * @param recordBytes so does one that would take its record past this size
 * @param jobBytes a merge is cut into jobs that each read this much of their inputs' records and
 *     lists.
 * @param level the active one when the object was begun
 */
public record SegmentLimits(
    int blockBytes,
    int chunkRows,
    int inlineRows,
    int recordBytes,
    int groupChunks,
    long jobBytes,
    CopyLimits copies,
    int level) {
  private static final long JOB_BYTES = 192 << 20;

  public static final SegmentLimits DEFAULT =
      new SegmentLimits(
          CachingBlobStore.PAGE_BYTES, Chunk.MAX_ROWS, 4096, 128 * 1024, GroupDirectory.MAX_CHUNKS);

  public SegmentLimits {
    if (chunkRows > Chunk.MAX_ROWS || groupChunks > GroupDirectory.MAX_CHUNKS) {
      throw new IllegalArgumentException("the format allows 512 rows a chunk, 256 chunks a group");
    }
  }

  /** At the build's oldest level, which is safe in any cluster that the build can join. */
  public SegmentLimits(
      int blockBytes, int chunkRows, int inlineRows, int recordBytes, int groupChunks) {
    this(
        blockBytes,
        chunkRows,
        inlineRows,
        recordBytes,
        groupChunks,
        JOB_BYTES,
        // By default both are 4 MiB.
        new CopyLimits(32L * recordBytes, 32L * chunkRows * groupChunks, 1 / 8.0),
        Levels.OF_THIS_BUILD.oldest());
  }

  public SegmentLimits at(ActiveLevel active) {
    return new SegmentLimits(
        blockBytes,
        chunkRows,
        inlineRows,
        recordBytes,
        groupChunks,
        jobBytes,
        copies,
        active.number());
  }

  public SegmentLimits withJobBytes(long bytes) {
    return new SegmentLimits(
        blockBytes, chunkRows, inlineRows, recordBytes, groupChunks, bytes, copies, level);
  }

  public SegmentLimits withCopies(CopyLimits other) {
    return new SegmentLimits(
        blockBytes, chunkRows, inlineRows, recordBytes, groupChunks, jobBytes, other, level);
  }

  /** Whether the object may have the changes that a level brought. */
  public boolean has(Level gate) {
    return gate.isIn(level);
  }

  /** No job takes in more, with the pages that lie between the records: 256 MiB. */
  public long mostJobBytes() {
    return jobBytes / 3 * 4;
  }

  /** A flush rewrites the segment before it, rather than add another, up to this size. */
  public long absorbedBytes() {
    return 8L * recordBytes;
  }

  /**
   * So much of a segment's index files goes in its reference. As objects they would double or
   * treble the requests of a small flush, and the time that it takes.
   */
  public int inlineIndexBytes() {
    return blockBytes / 2;
  }

  public int groupRows() {
    return chunkRows * groupChunks;
  }

  /** A group, or any other buffer of rows, ends once it takes this much: 16 MiB by default. */
  public long bufferBytes() {
    return 128L * groupRows();
  }
}
