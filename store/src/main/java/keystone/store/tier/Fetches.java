package keystone.store.tier;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import keystone.blob.BlobException;
import keystone.blob.Urgency;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.store.page.Footer;
import keystone.store.page.Page;
import keystone.store.page.Pages;
import keystone.store.segment.BlockIndex;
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

  /** The result for a piece whose whole object has been loaded instead, or has failed to. */
  private static final Object LOOK_AGAIN = new Object();

  private final Tiers tiers;
  private final List<Want> wanted = new ArrayList<>();
  private final List<CompletableFuture<?>> requests = new ArrayList<>(0);
  private long wantedBytes;
  private long heldBytes;
  private boolean isRefused;
  // Each is the piece's bytes, a decoded footer, or why they could not be had.
  private @Nullable Map<Piece, Object> loaded;
  private @Nullable Throwable failure;
  private @Nullable Set<StoredObject> wantedFooters;

  /** A list comes with the footer that its block is read by, which may be evicted meanwhile. */
  private record Want(
      Piece piece, boolean worthCaching, @Nullable SegmentFooter footer, int addedBytes) {
    Want(Piece piece, boolean worthCaching, @Nullable SegmentFooter footer) {
      this(piece, worthCaching, footer, piece.sizeBytes());
    }
  }

  public Fetches(Tiers tiers) {
    this.tiers = tiers;
  }

  /** An object's footer, or null if it is not at hand. */
  public @Nullable Footer footerOf(StoredObject object) {
    Footer kept = object.keptFooter;
    if (kept != null) {
      return kept;
    }
    Piece piece = Piece.page(object, Piece.FOOTER, object.footerBytes());
    if (result(piece) instanceof Footer held) {
      return held;
    }
    if (wantedFooters == null) {
      wantedFooters = new HashSet<>();
    }
    // All the targets in a partition want its footers, which must not count as a full round.
    want(new Want(piece, false, null, wantedFooters.add(object) ? piece.sizeBytes() : 0));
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
    ResidentRecords resident = segment.resident();
    return resident != null
        ? resident.find(vertex, record)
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

  /** What earlier rounds of {@link #loadIfRoom} have fetched. */
  public long heldBytes() {
    return heldBytes;
  }

  /** Lets go of all that was fetched, but for footers. */
  public void forgetPages() {
    if (loaded != null) {
      loaded.values().removeIf(byte[].class::isInstance);
    }
  }

  /** Withdraws all but the first wants. */
  public void truncateWanted(int count) {
    while (wanted.size() > count) {
      Want withdrawn = wanted.removeLast();
      wantedBytes -= withdrawn.addedBytes;
      if (wantedFooters != null
          && withdrawn.piece.offset() == Piece.FOOTER
          && withdrawn.addedBytes > 0) {
        wantedFooters.remove(withdrawn.piece.object());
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
    if (loaded == null) {
      loaded = new ConcurrentHashMap<>();
    }
    Map<Piece, Object> results = loaded;
    requests.clear();
    Set<Piece> asked = new HashSet<>();
    AdjacentPages scanned = new AdjacentPages();
    CompletableFuture<?>[] fetches =
        wanted.stream()
            .filter(want -> asked.add(want.piece))
            .map(want ->
                fetch(want, urgency, scanned)
                    .handle((bytes, error) ->
                        results.put(want.piece, error == null ? bytes : failureOf(want, error))))
            .toArray(CompletableFuture<?>[]::new);
    scanned.send(tiers.blobs(), urgency, requests);
    tiers.countColdReads(fetches.length, wantedBytes);
    truncateWanted(0);
    return CompletableFuture.allOf(fetches);
  }

  /** As {@link #load}, unless the node's reads hold too much already: then every want fails. */
  public CompletableFuture<Void> loadIfRoom(Urgency urgency) {
    long bytes = heldBytes + wantedBytes;
    if (tiers.fetchBudget().tryReserve(bytes)) {
      heldBytes = bytes;
      return load(urgency).whenComplete((_, _) -> tiers.fetchBudget().release(bytes));
    }
    isRefused = true;
    truncateWanted(0);
    return CompletableFuture.completedFuture(null);
  }

  /** Withdraws the last round's requests, so that those still queued cost no bandwidth. */
  public void cancel() {
    requests.forEach(request -> request.cancel(false));
  }

  private Throwable failureOf(Want want, Throwable error) {
    Throwable cause = BlobException.unwrap(error);
    if (cause instanceof FormatException) {
      tiers.blobs().invalidate(want.piece.object().name());
    }
    return cause;
  }

  private boolean coldRecord(Segment segment, VertexKey vertex, int list, VertexRecord record) {
    SegmentFooter footer = footer(segment);
    if (footer == null || !footer.mayContain(vertex.hash())) {
      return false;
    }
    if (segment.slabs() != null) {
      return recordInSlabs(segment, footer, vertex, list, record);
    }
    // A later attempt looks first at what it holds, so that one read counts as one use.
    byte[] bytes =
        loaded == null ? null : heldList(listPiece(segment, footer, vertex, list), footer);
    byte[] group =
        bytes == null && list == ListTag.ROW ? cachedRows(segment, footer, vertex) : null;
    if (group != null) {
      return RowGroup.find(group, vertex, footer.shapes(), record);
    }
    if (bytes == null) {
      bytes =
          tiers
              .cache()
              .get(Piece.hashOfList(vertex.hash(), list), segment, Piece.detailOfList(list));
    }
    if (bytes != null && record.wrap(bytes, 0, footer.shapes()).is(vertex)) {
      return true;
    }
    want(new Want(listPiece(segment, footer, vertex, list), true, footer));
    return false;
  }

  private byte @Nullable [] cachedRows(Segment segment, SegmentFooter footer, VertexKey vertex) {
    long offset = footer.blocks().find(vertex.hash()).offset();
    long detail = RowGroup.detail(offset, vertex.label());
    return RowGroup.canName(offset, vertex.label())
        ? tiers.cache().get(RowGroup.hash(segment, detail), segment, detail)
        : null;
  }

  /** Offers the cache a row together with its neighbours, if they are small enough. */
  private boolean offerRows(Piece piece, ByteReader block, SegmentFooter footer) {
    int label = Objects.requireNonNull(piece.vertex()).label();
    ByteWriter group =
        piece.list() == ListTag.ROW && RowGroup.canName(piece.offset(), label)
            ? RowGroup.cut(block, label, footer.shapes())
            : null;
    if (group != null) {
      long detail = RowGroup.detail(piece.offset(), label);
      tiers
          .cache()
          .offer(
              RowGroup.hash(piece.object(), detail),
              PieceCache.withTrailer(piece.object(), detail, group.array(), group.size()));
    }
    return group != null;
  }

  /** For a resident segment that is too large for a hash table, or has a record that is. */
  private boolean recordInSlabs(
      Segment segment, SegmentFooter footer, VertexKey vertex, int list, VertexRecord record) {
    Piece piece = listPiece(segment, footer, vertex, list);
    ByteReader block = page(segment, piece.offset(), piece.sizeBytes(), false);
    return block != null
        && record.wrap(cutList(piece, block, footer), 0, footer.shapes()).is(vertex);
  }

  private static Piece listPiece(
      Segment segment, SegmentFooter footer, VertexKey vertex, int list) {
    BlockIndex.Block block = footer.blocks().find(vertex.hash());
    return new Piece(segment, block.offset(), block.sizeBytes(), vertex.toId(), list);
  }

  private byte @Nullable [] heldList(Piece piece, SegmentFooter footer) {
    byte[] bytes = held(piece);
    if (bytes != null) {
      return bytes;
    }
    // A scan may be holding the whole block.
    byte[] block = held(Piece.page(piece.object(), piece.offset(), piece.sizeBytes()));
    return block == null ? null : cutList(piece, Page.payload(block, piece.sizeBytes()), footer);
  }

  private @Nullable ByteReader page(
      StoredObject object, long offset, int pageBytes, boolean worthCaching) {
    byte[][] slabs = object.slabs();
    if (slabs != null) {
      return Page.open(slabs, offset, pageBytes);
    }
    Piece piece = Piece.page(object, offset, pageBytes);
    byte[] page = held(piece);
    if (page == null) {
      page = tiers.cache().get(piece.hash(), object, piece.detail());
    }
    if (page == null) {
      want(new Want(piece, worthCaching, null));
      return null;
    }
    return Page.payload(page, pageBytes);
  }

  private byte @Nullable [] held(Piece piece) {
    return result(piece) instanceof byte[] bytes ? bytes : null;
  }

  private @Nullable Object result(Piece piece) {
    Object result = loaded == null ? null : loaded.get(piece);
    if (result instanceof Throwable error) {
      failure = error;
    }
    return result;
  }

  private void want(Want want) {
    if (isRefused && failure == null) {
      failure = new BlobException(BlobException.Kind.THROTTLED, "too many cold reads are waiting");
    }
    wanted.add(want);
    wantedBytes += want.addedBytes;
  }

  /** What follows the fetch runs on whichever thread completes it. */
  private CompletableFuture<?> fetch(Want want, Urgency urgency, AdjacentPages scanned) {
    Piece piece = want.piece;
    CompletableFuture<Void> whole =
        tiers.holdsEverything() ? tiers.loader().hurry(piece.object()) : null;
    if (whole != null) {
      return whole.thenApply(_ -> LOOK_AGAIN);
    }
    if (piece.offset() == Piece.FOOTER) {
      CompletableFuture<Void> due = tiers.whenWorthOpening(piece.object());
      requests.add(due);
      return due.thenCompose(_ -> tiers.footers().fetch(piece.object(), urgency));
    }
    if (!want.worthCaching) {
      return scanned.add(piece).thenApply(Fetches::checked);
    }
    CompletableFuture<byte[]> request =
        tiers.blobs().get(piece.object().name(), piece.offset(), piece.sizeBytes(), urgency);
    requests.add(request);
    return request.thenApply(page -> {
      ByteReader payload = Page.open(page, 0, page.length);
      byte[] bytes =
          want.footer == null
              ? PieceCache.withTrailer(piece.object(), piece.detail(), page, page.length)
              : cutList(piece, payload, want.footer);
      if (want.footer == null || !offerRows(piece, payload, want.footer)) {
        tiers.cache().offer(piece.hash(), bytes);
      }
      return bytes;
    });
  }

  private static byte[] checked(byte[] page) {
    Page.open(page, 0, page.length);
    return page;
  }

  /** A record with only the piece's list. It has no parts if the block has no such list. */
  private static byte[] cutList(Piece piece, ByteReader block, SegmentFooter footer) {
    VertexKey vertex = new VertexKey().set(Objects.requireNonNull(piece.vertex()));
    ByteWriter directory = new ByteWriter(16);
    ByteWriter payloads = new ByteWriter();
    VertexRecord record = new VertexRecord();
    for (int at = block.position(); at < block.position() + block.remaining(); at = record.end()) {
      if (record.wrap(block.array(), at, footer.shapes()).is(vertex)) {
        record.copyParts(piece.list(), directory, payloads);
        break;
      }
    }
    ByteWriter out = new ByteWriter(payloads.size() + 48);
    VertexRecord.write(vertex, directory, payloads, out);
    return PieceCache.withTrailer(piece.object(), piece.detail(), out.array(), out.size());
  }
}
