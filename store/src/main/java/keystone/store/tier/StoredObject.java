package keystone.store.tier;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import keystone.blob.BlobStore;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.blob.cache.Rank;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.store.manifest.SegmentRef.Age;
import keystone.store.page.Footer;
import keystone.store.page.Page;
import org.jspecify.annotations.Nullable;

/** This node's handle on an immutable object of pages. {@link Tiers} keeps one for each name. */
public abstract class StoredObject {
  private final String name;
  private final long sizeBytes;
  private final int footerBytes;
  private volatile byte @Nullable [][] slabs;

  // Written by Footers. The size is a guess until the footer has been read once.
  volatile @Nullable Footer keptFooter;
  volatile long footerMemoryBytes;

  final KeptKeyPages keyPages = new KeptKeyPages();

  /** What a segment's key pages and footer take, once the footer has been read. They come last. */
  volatile long endBytes;

  // Written by HotData.
  volatile boolean hasToldPieces;

  /** How much of it the primary last had in memory or on disk, if that is another node. */
  volatile long bytesAtPrimary = Long.MAX_VALUE;

  // Set before the handle is shared. It is never reused on this node.
  int number;
  Heat heat = new Heat();

  // Guarded by the ObjectTable that made the handle.
  int users;
  int pins;
  int idleRounds;
  boolean loading;

  /** The lists that the latest load leaves out. */
  Omission loadingWithout = Omission.NONE;

  boolean replaced;

  /** Null unless the disk cache has been asked for a copy. */
  @Nullable CompletableFuture<Void> diskCopy;

  Rank diskRank = Rank.SPARE;
  boolean endOnDisk;

  /** What the last plan made of it, or null before the first. */
  ResidencyPlan.@Nullable Choice planned;

  int roundsWithoutCopy;

  volatile boolean dropped;

  protected StoredObject(String name, long sizeBytes, int footerBytes) {
    this.name = name;
    this.sizeBytes = sizeBytes;
    this.footerBytes = footerBytes;
    footerMemoryBytes = footerBytes * 3L / 2;
  }

  public final String name() {
    return name;
  }

  /** The size of all but the footer. */
  public final long bodyBytes() {
    return sizeBytes - footerBytes;
  }

  /** Whether the footer is in memory at the moment. */
  public final boolean isOpen() {
    return keptFooter != null;
  }

  protected final @Nullable Footer keptFooter() {
    return keptFooter;
  }

  /** Decodes the footer's payload. Any thread, any number of times. */
  protected abstract Footer decode(ByteReader payload);

  Age age() {
    return Age.ANY;
  }

  /** Whether the object is likely to be read far more than its share. */
  public final boolean isYoung() {
    return age() == Age.FRESH || age() == Age.RECENT;
  }

  /** Whether a read within a recent window can pass it over without its footer. */
  boolean isSummarised() {
    return false;
  }

  /** What the body takes when it is resident. */
  long residentBytes() {
    return bodyBytes();
  }

  /** The same without some lists, or a guess. No less than the whole if it cannot omit them. */
  long residentBytes(Omission omission) {
    return residentBytes();
  }

  /** What the body takes at the moment. */
  long heldBytes() {
    return slabs == null ? 0 : residentBytes();
  }

  /** The lists that it lacks if it is partly resident, and otherwise 0. */
  long omitted() {
    return 0;
  }

  /** Whether it is, whole or in part. */
  final boolean isResident() {
    return slabs != null || omitted() != 0;
  }

  /** What the body and the footer take. */
  final long wholeBytes() {
    return residentBytes() + footerMemoryBytes;
  }

  /** The body, if all of it is resident. */
  public final byte @Nullable [][] slabs() {
    return slabs;
  }

  /**
   * A page of the resident body, or null if there is none or the page is corrupt there. The store
   * may have been mended since it was loaded, so the caller fetches it as it would a cold one.
   */
  public final @Nullable ByteReader residentPage(long offset, int pageBytes) {
    byte[][] body = slabs;
    try {
      return body == null ? null : Page.open(body, offset, pageBytes);
    } catch (FormatException corrupt) {
      if (name.isEmpty()) {
        throw corrupt;
      }
      return null;
    }
  }

  /**
   * Gives what a check makes of some bytes that are being fetched. If it finds them corrupt, the
   * disk cache drops its copy of them, and the store is asked.
   */
  public final <T> CompletableFuture<T> checked(
      CompletableFuture<byte[]> fetched,
      long offset,
      Function<byte[], T> check,
      CachingBlobStore blobs,
      Urgency urgency) {
    return fetched.thenCompose(bytes -> {
      try {
        return CompletableFuture.completedFuture(check.apply(bytes));
      } catch (FormatException _) {
        blobs.invalidate(name, offset, bytes.length);
        return blobs.get(name, offset, bytes.length, urgency).thenApply(check);
      }
    });
  }

  /**
   * Makes the body resident. The object is open.
   *
   * @param stored is asked for the slabs in order, and may wait
   */
  void load(IntFunction<byte[]> stored, long omitted, ListHeat lists) {
    byte[][] body = new byte[slabCount()][];
    Arrays.setAll(body, stored);
    slabs = body;
  }

  void evict() {
    slabs = null;
  }

  public final int slabCount() {
    return (int) Math.ceilDiv(bodyBytes(), Page.SLAB_BYTES);
  }

  public final CompletableFuture<byte[]> fetchSlab(int slab, BlobStore blobs, Urgency urgency) {
    long offset = (long) slab * Page.SLAB_BYTES;
    return blobs.get(name, offset, (int) Math.min(Page.SLAB_BYTES, bodyBytes() - offset), urgency);
  }

  final long sizeBytes() {
    return sizeBytes;
  }

  final int footerBytes() {
    return footerBytes;
  }

  /** Takes all the slabs of an object that is in no store, and that {@link Tiers} does not hold. */
  protected final void keepForGood(List<byte[]> whole) {
    keptFooter = footerOfWritten(whole);
    slabs = whole.toArray(byte[][]::new);
  }

  /** The footer, out of all of the object's slabs as they were written. */
  final Footer footerOfWritten(List<byte[]> written) {
    return footerOfPage(Page.copyOf(written.toArray(byte[][]::new), bodyBytes(), footerBytes));
  }

  final Footer footerOfPage(byte[] page) {
    Footer footer = decode(Page.open(page, 0, footerBytes));
    footerMemoryBytes = footer.memoryBytes();
    return footer;
  }
}
