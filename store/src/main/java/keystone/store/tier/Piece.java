package keystone.store.tier;

import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.store.column.Shape;
import keystone.store.page.Page;
import keystone.store.segment.BlockIndex;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.segment.VertexRecord;
import org.jspecify.annotations.Nullable;

/**
 * What one ranged read yields for one {@link Fetches}: an object's footer, one of its pages, or one
 * list of one vertex out of a block.
 */
final class Piece {
  /** In place of an offset. */
  static final long FOOTER = -1;

  /**
   * A list comes with the footer that its block is read by, which may be evicted meanwhile.
   *
   * @param blockBytes any bytes of the piece beyond these are the next block
   */
  private record Cut(VertexKey vertex, int list, SegmentFooter footer, int blockBytes) {}

  final StoredObject object;
  final long offset;
  final int sizeBytes;
  final long hash;
  final boolean worthCaching;
  private final @Nullable Cut cut;

  /** What it adds to the bytes that its round wants. */
  int addedBytes;

  /** Whether it is read in one range with the piece of its object that was wanted before it. */
  boolean follows;

  /** The bytes, a decoded footer, or why they could not be had. Set before its round completes. */
  @Nullable Object result;

  /** The round that fetches it. */
  @Nullable Round round;

  private Piece(
      StoredObject object,
      long offset,
      int sizeBytes,
      long hash,
      boolean worthCaching,
      @Nullable Cut cut) {
    this.object = object;
    this.offset = offset;
    this.sizeBytes = sizeBytes;
    this.hash = hash;
    this.worthCaching = worthCaching;
    this.cut = cut;
    addedBytes = sizeBytes;
  }

  static Piece page(StoredObject object, long offset, int sizeBytes, boolean worthCaching) {
    return new Piece(object, offset, sizeBytes, hashOfPage(object, offset), worthCaching, null);
  }

  /**
   * The list is a tag, or {@link ListTag#ALL}.
   *
   * @param readsAhead whether to fetch the next block too, if that is a record that crosses a page.
   *     Such a record has no neighbours in its block, so no other miss would bring its row
   */
  static Piece list(
      Segment segment,
      SegmentFooter footer,
      BlockIndex.Block block,
      VertexKey vertex,
      int list,
      boolean readsAhead) {
    return new Piece(
        segment,
        block.offset(),
        block.sizeBytes() + (readsAhead ? footer.blocks().crossingBytesAfter(block) : 0),
        hashOfList(segment, vertex, list),
        true,
        new Cut(new VertexKey().set(vertex), list, footer, block.sizeBytes()));
  }

  static long hashOfList(StoredObject segment, VertexKey vertex, int list) {
    return VertexHash.of(segment.number, VertexHash.mix(vertex.hash() + list));
  }

  static long hashOfPage(StoredObject object, long offset) {
    return VertexHash.of(object.number, offset);
  }

  /** The hash that a cached piece of another node has on this one. */
  static long hashOf(StoredObject object, long detail, ByteReader bytes) {
    if (PieceCache.isList(detail)) {
      VertexRecord record = new VertexRecord().wrap(bytes.array(), bytes.position(), new Shape[0]);
      return hashOfList(object, record.readKey(new VertexKey()), PieceCache.listOf(detail));
    }
    return PieceCache.isPage(detail)
        ? hashOfPage(object, PieceCache.offsetOf(detail))
        : RowGroup.hash(object, detail);
  }

  boolean isPage(StoredObject other, long otherOffset) {
    return cut == null && object.equals(other) && offset == otherOffset;
  }

  boolean isList(StoredObject other, VertexKey vertex, int list) {
    return cut != null
        && object.equals(other)
        && cut.list == list
        && cut.vertex.compareTo(vertex) == 0;
  }

  boolean isSameAs(Piece other) {
    return cut == null ? other.isPage(object, offset) : other.isList(object, cut.vertex, cut.list);
  }

  /** Checks the page that was read, offers the cache what is worth it, and returns the result. */
  byte[] take(byte[] page, PieceCache cache) {
    if (cut == null) {
      ByteReader payload = Page.open(page, 0, page.length);
      if (worthCaching) {
        cache.offer(hash, object.number, PieceCache.detailOfPage(offset), payload);
      }
      return page;
    }
    ByteReader block = Page.open(page, 0, cut.blockBytes);
    ByteWriter list = cutFrom(block, cut);
    if (cut.list != ListTag.ROW || !offerRows(offset, block, cut, cache)) {
      cache.offer(
          hash,
          object.number,
          PieceCache.detailOfList(cut.list),
          new ByteReader(list.array(), 0, list.size()));
    }
    if (page.length > cut.blockBytes) {
      ByteReader next = Page.open(page, cut.blockBytes, page.length - cut.blockBytes);
      offerRows(offset + cut.blockBytes, next, cut, cache);
    }
    // The padding that unpacking needs.
    list.writeLong(0);
    return list.toArray();
  }

  private boolean offerRows(long blockOffset, ByteReader block, Cut wanted, PieceCache cache) {
    return RowGroup.offer(
        object, blockOffset, block, wanted.vertex.label(), wanted.footer.shapes(), cache);
  }

  /** A record with only the list. It has no parts if the block has no such list. */
  private static ByteWriter cutFrom(ByteReader block, Cut wanted) {
    VertexRecord record = new VertexRecord();
    boolean found = record.find(block, wanted.vertex, wanted.footer.shapes());
    ByteWriter directory = new ByteWriter(16);
    ByteWriter payloads = new ByteWriter(found ? record.sizeBytes() : 0);
    if (found) {
      record.copyParts(
          tag -> wanted.list == ListTag.ALL || ListTag.listOf(tag) == wanted.list,
          directory,
          payloads);
    }
    ByteWriter out = new ByteWriter(payloads.size() + 48);
    VertexRecord.write(wanted.vertex, directory, payloads, out);
    return out;
  }
}
