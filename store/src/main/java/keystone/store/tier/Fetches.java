package keystone.store.tier;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.blob.Urgency;
import keystone.model.io.ByteReader;
import keystone.runtime.MemoryLedger;
import keystone.store.page.Footer;
import keystone.store.page.Page;
import keystone.store.page.Pages;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.ListMask;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * One read's access to stored bytes. Nothing here waits: what is not at hand is noted as wanted,
 * the read carries on to find what else it lacks, and {@link #load} then fetches it all in one
 * round. What arrives is held here until the read ends, so the next attempt finds it even if the
 * cache did not admit it.
 *
 * <p>One thread at a time uses it. A caller must not trust any result reached while {@link
 * #wantedCount} rose or {@link #takeFailure} had something to say.
 */
public final class Fetches {
  /** A read that finds this many of its lists in the cache for each that it lacks is a warm one. */
  private static final int WARM_HITS_A_MISS = 4;

  /** The copies of a smaller page are too few and too brief to count. */
  private static final int LARGE_PAGE_BYTES = 1 << 20;

  /** A list is copied on its way out of its page, and a row on its way into a reply. */
  private static final int COPIES_OF_A_PAGE = 3;

  private static final int COPIES_OF_A_ROW = 4;

  /** For how long what is fetched counts against the node's memory. */
  public enum Charge {
    /** For a reader that uses it at once, or never. */
    UNTIL_ARRIVAL,
    /** Until {@link #releaseRoom}. */
    UNTIL_RELEASE,
    /** The reader holds a claim that covers it, and so must not wait for another. */
    PREPAID
  }

  private final Tiers tiers;
  private final List<Piece> wanted = new ArrayList<>();
  private @Nullable Round lastRound;
  private long wantedBytes;
  private long heldBytes;
  private FetchBudget.@Nullable Room keptRoom;
  private MemoryLedger.@Nullable Claim copies;
  private long heldLargeBytes;
  private int youngPages;
  private int cachedLists;
  private boolean isRefused;
  private @Nullable HeldPieces held;
  private @Nullable Throwable failure;
  private @Nullable Set<StoredObject> wantedFooters;

  /** The objects whose footers are among the held bytes. */
  private List<StoredObject> fetchedFooters = List.of();

  public Fetches(Tiers tiers) {
    this.tiers = tiers;
  }

  /** An object's footer, or null if it is not at hand. */
  public @Nullable Footer footerOf(StoredObject object) {
    Footer kept = object.keptFooter;
    if (kept != null) {
      return kept;
    }
    if (held != null && resultOf(held.page(object, Piece.FOOTER)) instanceof Footer fetched) {
      return fetched;
    }
    if (wantedFooters == null) {
      wantedFooters = new HashSet<>();
    }
    // All the targets in a partition want its footers, which must not count as a full round.
    Piece piece = Piece.page(object, Piece.FOOTER, object.footerBytes(), false);
    piece.addedBytes = wantedFooters.add(object) ? piece.sizeBytes : 0;
    want(piece);
    return null;
  }

  public @Nullable SegmentFooter footer(Segment segment) {
    return (SegmentFooter) footerOf(segment);
  }

  /**
   * Moves the view to a vertex's record. False if there is none, or it is not at hand.
   *
   * @param list the only row or list that the caller will look at, or {@link ListTag#ALL}
   */
  public boolean record(Segment segment, VertexKey vertex, int list, VertexRecord record) {
    ResidentRecords resident = segment.residentWith(ListMask.of(list));
    return resident != null
        ? (list == ListTag.ALL || resident.mayHave(ResidentRecords.nameOf(vertex.hash(), list)))
            && resident.find(vertex, record)
        : coldRecord(segment, vertex, list, record);
  }

  /** The pages of an object. Those that a scan reads once are not worth caching. */
  public Pages pages(StoredObject object, boolean worthCaching) {
    return (offset, pageBytes) -> page(object, offset, pageBytes, worthCaching);
  }

  public int wantedCount() {
    return wanted.size();
  }

  public long wantedBytes() {
    return wantedBytes;
  }

  /** How many different blocks, pages and footers are wanted. */
  public long wantedPlaces() {
    return wanted.stream()
        .mapToLong(piece -> Piece.hashOfPage(piece.object, piece.offset))
        .distinct()
        .count();
  }

  /** What earlier rounds of {@link #loadIfRoom} have fetched. */
  public long heldBytes() {
    return heldBytes;
  }

  /** How often a page of a young segment has been asked for, other than by a scan. */
  public int youngPages() {
    return youngPages;
  }

  /** Whether the read is one that is made often: it lacks few of its lists, or only young ones. */
  public boolean isUsuallyWarm() {
    if (wanted.size() <= cachedLists / WARM_HITS_A_MISS) {
      return true;
    }
    for (Piece piece : wanted) {
      if (!piece.object.isYoung()) {
        return false;
      }
    }
    return true;
  }

  /** Whether the latest round needed more than the disk cache. */
  public boolean askedBucket() {
    return lastRound != null && lastRound.asksBucket();
  }

  /** Lets go of all that was fetched, but for footers. */
  public void forgetPages() {
    if (held != null) {
      held.dropBytes();
    }
  }

  /** Withdraws all but the first wants. */
  public void truncateWanted(int count) {
    while (wanted.size() > count) {
      Piece withdrawn = wanted.removeLast();
      wantedBytes -= withdrawn.addedBytes;
      if (wantedFooters != null && withdrawn.offset == Piece.FOOTER && withdrawn.addedBytes > 0) {
        wantedFooters.remove(withdrawn.object);
      }
    }
  }

  /** Why something that was needed since the last call could not be fetched, or null. */
  public @Nullable Throwable takeFailure() {
    Throwable taken = failure;
    if (taken != null) {
      failure = null;
    }
    return taken;
  }

  /** Fetches what is wanted. The future never fails: the next attempt meets the failure. */
  public CompletableFuture<Void> load(Urgency urgency) {
    if (held == null) {
      held = new HeldPieces();
    }
    Round round = new Round(tiers, urgency);
    lastRound = round;
    for (Piece piece : wanted) {
      Piece earlier = held.put(piece);
      if (earlier != null && round.includes(earlier)) {
        held.put(earlier);
      } else {
        round.add(piece);
      }
    }
    tiers.countColdReads(round.size(), wantedBytes);
    truncateWanted(0);
    return round.send();
  }

  /**
   * As {@link #load}, unless the node's reads hold too much already: then every want fails. Large
   * pages may have to wait for room. The future then tells when to want them again.
   *
   * @param replyBytes what else the read holds while it waits
   */
  public CompletableFuture<Void> loadIfRoom(Urgency urgency, long replyBytes, Charge charge) {
    if (charge == Charge.PREPAID) {
      heldBytes += wantedBytes;
      return load(urgency);
    }
    releaseFetched();
    List<StoredObject> footers = fetchedAndWantedFooters();
    FetchBudget.Room room = roomFor(heldBytes + wantedBytes + replyBytes, footers);
    if (!tiers.fetchBudget().tryReserve(room)) {
      return refuse();
    }
    keptRoom = room;
    long largeBytes = claimCopies();
    if (copies != null && copies.isWaiting()) {
      truncateWanted(0);
      return charge == Charge.UNTIL_RELEASE ? copies.settled() : refuse();
    }
    heldBytes += wantedBytes;
    heldLargeBytes += largeBytes;
    fetchedFooters = footers;
    if (charge == Charge.UNTIL_RELEASE) {
      return load(urgency);
    }
    MemoryLedger.Claim claim = copies;
    keptRoom = null;
    copies = null;
    return load(urgency)
        .whenComplete((_, _) -> {
          tiers.fetchBudget().release(room);
          if (claim != null) {
            claim.close();
          }
        });
  }

  private CompletableFuture<Void> refuse() {
    releaseRoom();
    isRefused = true;
    truncateWanted(0);
    return CompletableFuture.completedFuture(null);
  }

  /** Returns the size of the large pages that are wanted. */
  private long claimCopies() {
    long sum = 0;
    long largest = 0;
    for (int at = 0; wantedBytes >= LARGE_PAGE_BYTES && at < wanted.size(); at++) {
      Piece piece = wanted.get(at);
      if (piece.sizeBytes >= LARGE_PAGE_BYTES && piece.offset != Piece.FOOTER) {
        sum += piece.sizeBytes;
        largest = Math.max(largest, piece.sizeBytes);
      }
    }
    long bytes = COPIES_OF_A_PAGE * sum + COPIES_OF_A_ROW * Math.max(largest, heldLargeBytes);
    if (bytes > (copies == null ? 0 : copies.bytes())) {
      releaseCopies();
      copies = tiers.fetchBudget().claimCopies(bytes);
    }
    return sum;
  }

  /** Whether {@link #loadIfRoom} would now take a round of that size, even beside other reads. */
  public boolean hasRoomFor(long roundBytes) {
    long keptBytes = keptRoom == null ? 0 : keptRoom.ownBytes();
    return roundBytes
        <= tiers.fetchBudget().freeBytes() + keptBytes - heldBytes + footerBytes(fetchedFooters);
  }

  public void releaseRoom() {
    releaseFetched();
    releaseCopies();
  }

  private void releaseCopies() {
    if (copies != null) {
      copies.close();
      copies = null;
    }
  }

  private void releaseFetched() {
    if (keptRoom != null) {
      tiers.fetchBudget().release(keptRoom);
      keptRoom = null;
    }
  }

  /** Withdraws the last round's requests, so that those still queued cost no bandwidth. */
  public void cancel() {
    releaseRoom();
    if (lastRound != null) {
      lastRound.cancel();
    }
  }

  private List<StoredObject> fetchedAndWantedFooters() {
    if (wantedFooters == null || wantedFooters.isEmpty()) {
      return fetchedFooters;
    }
    List<StoredObject> footers = new ArrayList<>(fetchedFooters);
    footers.addAll(wantedFooters);
    return footers;
  }

  /** Reads that wait for an object's footer share one request, and then the footer that it gave. */
  private FetchBudget.Room roomFor(long bytes, List<StoredObject> footers) {
    if (footers.isEmpty()) {
      return new FetchBudget.Room(bytes, List.of());
    }
    List<FetchBudget.Shared> shared = new ArrayList<>();
    for (StoredObject object : footers) {
      Piece piece = held == null ? null : held.page(object, Piece.FOOTER);
      Object thing = piece != null && piece.result instanceof Footer footer ? footer : object;
      shared.add(new FetchBudget.Shared(thing, object.footerBytes()));
    }
    return new FetchBudget.Room(bytes - footerBytes(footers), shared);
  }

  private static long footerBytes(List<StoredObject> footers) {
    long bytes = 0;
    for (StoredObject object : footers) {
      bytes += object.footerBytes();
    }
    return bytes;
  }

  private boolean coldRecord(Segment segment, VertexKey vertex, int list, VertexRecord record) {
    SegmentFooter footer = footer(segment);
    if (footer == null) {
      return false;
    }
    byte[] fetched = held == null ? null : bytesOf(held.list(segment, vertex, list));
    if (fetched != null) {
      record.wrap(fetched, 0, footer.shapes());
      return true;
    }
    // A hit spares the filter, whose seven probes are each a miss in the processor's cache.
    PieceCache cache = tiers.cache();
    long hash = Piece.hashOfList(segment, vertex, list);
    ByteReader cached =
        cache.get(hash, segment.number, PieceCache.detailOfList(list), held == null);
    if (cached != null && record.find(cached, vertex, footer.shapes())) {
      cachedLists += held == null ? 1 : 0;
      return true;
    }
    if (!footer.mayContain(vertex.hash())) {
      return false;
    }
    BlockIndex.Block block = footer.blocks().find(vertex.hash());
    ByteReader records = blockAtHand(segment, block.offset(), block.sizeBytes());
    boolean isRow = list == ListTag.ROW;
    if (records == null && isRow) {
      records = RowGroup.get(segment, block.offset(), vertex.label(), cache, held == null);
    }
    if (records == null) {
      want(Piece.list(segment, footer, block, vertex, list, isRow && cache.hasRoom()));
    }
    return records != null && record.find(records, vertex, footer.shapes());
  }

  /** A scan may hold the page, and a resident segment may be too large for a hash table. */
  private @Nullable ByteReader blockAtHand(StoredObject object, long offset, int pageBytes) {
    ByteReader resident = object.residentPage(offset, pageBytes);
    if (resident != null) {
      return resident;
    }
    byte[] page = held == null ? null : bytesOf(held.page(object, offset));
    return page == null ? null : Page.payload(page, pageBytes);
  }

  private @Nullable ByteReader page(
      StoredObject object, long offset, int pageBytes, boolean worthCaching) {
    youngPages += worthCaching && object.isYoung() ? 1 : 0;
    ByteReader atHand = blockAtHand(object, offset, pageBytes);
    if (atHand != null) {
      return atHand;
    }
    ByteReader cached =
        tiers
            .cache()
            .get(
                Piece.hashOfPage(object, offset),
                object.number,
                PieceCache.detailOfPage(offset),
                held == null);
    if (cached == null) {
      want(Piece.page(object, offset, pageBytes, worthCaching));
    }
    return cached;
  }

  private byte @Nullable [] bytesOf(@Nullable Piece piece) {
    return resultOf(piece) instanceof byte[] bytes ? bytes : null;
  }

  private @Nullable Object resultOf(@Nullable Piece piece) {
    Object result = piece == null ? null : piece.result;
    if (result instanceof Throwable error) {
      failure = error;
    }
    return result;
  }

  private void want(Piece piece) {
    if (isRefused && failure == null) {
      failure = BlobException.noRoom(BlobException.Queue.MEMORY, "too many cold reads are waiting");
    }
    if (wanted.size() >= RequestWindow.NARROW) {
      AdjacentPages.follow(wanted, piece);
    }
    wanted.add(piece);
    wantedBytes += piece.addedBytes;
  }
}
