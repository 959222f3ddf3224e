package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.BloomFilter;
import keystone.model.io.ByteReader;
import keystone.model.read.ReadSpec;
import keystone.store.column.Shape;
import keystone.store.column.Shapes;
import keystone.store.page.Footer;
import keystone.store.page.PageWriter;
import keystone.store.segment.ColumnCopies.Extent;
import org.jspecify.annotations.Nullable;

/**
 * The page that opens a segment. With it in memory, any vertex is one ranged read away. Immutable.
 *
 * <pre>
 * footer = magic:int version:int recordCount
 *          count (tag shape)*                      the shapes that records name by number
 *          count (tag shape)*                      {@link ListSummaries}
 *          count label*                            the labels that have a row or row tombstone
 *          index                                   {@link BlockIndex}
 *          filter                                  of the records' hashes
 *          keys                                    {@link KeyPages}; not in version 1
 *          count (offset size)*                    any directory of {@link ColumnCopies}; since 3
 *          counts                                  {@link ListCounts}; since 4
 *          (tag filter)*                           {@link PairFilters}, to the end
 * </pre>
 *
 * <p>Records with equal hashes are always in one block. Version 2 adds the columns of {@link
 * Shape#secondsOf}.
 */
public final class SegmentFooter implements Footer {
  static final int MAGIC = 0x4745534B;
  static final int FORMAT_VERSION = 4;

  private static final int FIXED_OVERHEAD_BYTES = 600;

  private final int recordCount;
  private final Shape[] shapes;
  private final ListSummaries summaries;
  private final IntSet labels;
  private final BlockIndex blocks;
  private final BloomFilter filter;
  private final KeyPages keys;
  private final List<Extent> copies;
  private final @Nullable ListCounts counts;
  private final PairFilters pairs;
  private final boolean hasTombstones;

  /** Decodes a footer page's payload. */
  public SegmentFooter(ByteReader in, Shapes interned) {
    int version = PageWriter.checkFormat(in, MAGIC, FORMAT_VERSION, "segment");
    recordCount = in.readVarInt();
    shapes = new Shape[in.readCount()];
    Shape scratch = new Shape();
    for (int i = 0; i < shapes.length; i++) {
      scratch.read(in.readVarInt(), in);
      // A shape for one list alone is rarely met again, and would only fill the node's table.
      shapes[i] = isGeneral(scratch) ? interned.intern(scratch) : scratch.copy();
    }
    summaries = new ListSummaries(in);
    hasTombstones =
        summaries
            .tags()
            .intStream()
            .anyMatch(tag -> ListTag.isEdges(tag) && ListTag.isTombstones(tag));
    labels = new IntOpenHashSet(in.readIntArray());
    blocks = BlockIndex.read(in, version);
    filter = BloomFilter.read(in);
    keys = version == 1 ? KeyPages.NONE : KeyPages.read(in, version);
    copies = version < 3 ? List.of() : in.readList(Extent::read);
    counts = version < 4 ? null : new ListCounts(in);
    pairs = new PairFilters(in);
  }

  public int recordCount() {
    return recordCount;
  }

  /** The shapes that records name. The caller must not change the array. */
  public Shape[] shapes() {
    return shapes;
  }

  /** The bounds of all rows with a tag, or null if the segment has none. */
  public @Nullable Shape summary(int tag) {
    return summaries.of(tag);
  }

  public ListSummaries summaries() {
    return summaries;
  }

  public boolean hasEdgeTombstones() {
    return hasTombstones;
  }

  /** The labels of the vertices that have a row here, or a row's tombstone. */
  public IntSet labels() {
    return labels;
  }

  /**
   * False if it has no row or row's tombstone of a label, which may be {@link ReadSpec#ANY_LABEL}.
   */
  public boolean hasRowsOf(int label) {
    return label == ReadSpec.ANY_LABEL ? !labels.isEmpty() : labels.contains(label);
  }

  public boolean mayContain(long hash) {
    return filter.mayContain(hash);
  }

  public KeyPages keys() {
    return keys;
  }

  /** The page that lists its {@link ColumnCopies}, if it has any. */
  public List<Extent> copies() {
    return copies;
  }

  /** Null if an earlier release wrote it. */
  public @Nullable ListCounts counts() {
    return counts;
  }

  public PairFilters pairs() {
    return pairs;
  }

  public BlockIndex blocks() {
    return blocks;
  }

  public int largestBlockBytes() {
    return IntStream.range(0, blocks.count()).map(at -> blocks.get(at).sizeBytes()).max().orElse(0);
  }

  @Override
  public long memoryBytes() {
    return FIXED_OVERHEAD_BYTES
        + 48L * shapes.length
        + summaries.memoryBytes()
        + blocks.memoryBytes()
        + filter.sizeBytes()
        + keys.memoryBytes()
        + (counts == null ? 0 : counts.memoryBytes())
        + pairs.memoryBytes();
  }

  /** Whether every column's bounds are aligned to its width or nearly so, from a small base. */
  private static boolean isGeneral(Shape shape) {
    for (int column = 0; column < shape.columns(); column++) {
      if (Math.abs(shape.min(column) >> Math.min(shape.width(column), Long.SIZE - 1)) > 4096) {
        return false;
      }
    }
    return true;
  }
}
