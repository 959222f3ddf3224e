package keystone.store.tier;

import java.util.function.IntFunction;
import keystone.model.io.ByteReader;
import keystone.store.column.Shapes;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.Pages;
import keystone.store.segment.ListSummaries;
import keystone.store.segment.SegmentFooter;
import org.jspecify.annotations.Nullable;

/** This node's handle on a segment. Readers on any thread take what is in memory at the moment. */
public final class Segment extends StoredObject {
  private final Shapes shapes;
  private final SegmentRef.Age age;
  // Guessed from the size of their filter, until the footer has been read once.
  private volatile int recordCount;
  private volatile @Nullable ResidentRecords resident;
  private volatile @Nullable ListSummaries oldSummaries;
  // What its last partial copy left out, and took. So a guess that was too low is not made again.
  private volatile long copiedWithout;
  private volatile long copyBytes;

  Segment(SegmentRef ref, Shapes shapes) {
    super(ref.name(), ref.sizeBytes(), ref.footerBytes());
    this.shapes = shapes;
    age = ref.age();
    recordCount = ref.footerBytes() / 3;
  }

  /** The footer, if it is in memory at the moment. */
  public @Nullable SegmentFooter footer() {
    return (SegmentFooter) keptFooter();
  }

  /** Its records, with at least their rows, or null if they have to be fetched one by one. */
  public @Nullable ResidentRecords resident() {
    return resident;
  }

  /** The same, if they also have every list of a {@link keystone.store.segment.ListMask}. */
  public @Nullable ResidentRecords residentWith(long lists) {
    ResidentRecords records = resident;
    return records != null && (records.omitted() & lists) == 0 ? records : null;
  }

  /**
   * The bounds of its lists, or null if they are not at hand. An old segment's outlast its footer,
   * since they are all that a hop within the recent window needs of it.
   */
  public @Nullable ListSummaries summaries(Fetches fetches) {
    ListSummaries kept = oldSummaries;
    SegmentFooter footer = kept == null ? fetches.footer(this) : null;
    return footer == null ? kept : footer.summaries();
  }

  /** Those bounds if it is old, and its footer has ever been read. */
  public @Nullable ListSummaries oldSummaries() {
    return oldSummaries;
  }

  /** The way to its footer's key pages. */
  public Pages keyPages(SegmentFooter footer, Fetches fetches) {
    return slabs() != null
        ? fetches.pages(this, true)
        : keyPages.through(fetches, this, footer.keys().pageBytes());
  }

  /** Whether its edges have left their recent window. */
  public boolean isOld() {
    return age == SegmentRef.Age.OLD;
  }

  @Override
  protected SegmentFooter decode(ByteReader payload) {
    SegmentFooter footer = new SegmentFooter(payload, shapes);
    recordCount = footer.recordCount();
    endBytes = footer.keys().pageBytes() + footerBytes();
    oldSummaries = isOld() ? footer.summaries() : null;
    return footer;
  }

  @Override
  boolean isSummarised() {
    return oldSummaries != null;
  }

  @Override
  SegmentRef.Age age() {
    return age;
  }

  @Override
  long residentBytes() {
    return bodyBytes() + ResidentRecords.tableBytes(recordCount);
  }

  @Override
  long residentBytes(Omission omission) {
    if (omission.isNone()) {
      return residentBytes();
    }
    return omission.lists() == copiedWithout
        ? copyBytes
        : (long) ((1 - omission.freedShare()) * (double) residentBytes());
  }

  @Override
  long heldBytes() {
    return omitted() == 0 ? super.heldBytes() : copyBytes;
  }

  @Override
  long omitted() {
    ResidentRecords records = resident;
    return records == null ? 0 : records.omitted();
  }

  @Override
  void load(IntFunction<byte[]> stored, long omitted, ListHeat lists) {
    SegmentFooter open = footer();
    if (open == null) {
      return;
    }
    lists.noteSegment(residentBytes());
    if (omitted == 0) {
      super.load(stored, omitted, lists);
      byte[][] body = slabs();
      resident = body == null ? null : ResidentRecords.index(open, body, lists);
    } else {
      ResidentRecords copy = PartialCopy.of(open, stored, omitted, lists);
      copyBytes = copy == null ? residentBytes() : copy.memoryBytes();
      copiedWithout = omitted;
      resident = copy;
      super.evict();
    }
  }

  @Override
  void evict() {
    resident = null;
    super.evict();
  }
}
