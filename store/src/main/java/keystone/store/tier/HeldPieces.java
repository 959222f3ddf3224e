package keystone.store.tier;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that one read has fetched, which it finds without building a key for each lookup. One
 * whose hash is taken goes under the next number. For one thread at a time.
 */
final class HeldPieces {
  private final Long2ObjectOpenHashMap<Piece> byHash = new Long2ObjectOpenHashMap<>();

  /** Holds a piece in place of any like it, and returns that one. */
  @Nullable Piece put(Piece piece) {
    long hash = piece.hash;
    for (Piece held = byHash.get(hash); held != null && !held.isSameAs(piece); ) {
      held = byHash.get(++hash);
    }
    return byHash.put(hash, piece);
  }

  @Nullable Piece page(StoredObject object, long offset) {
    for (long hash = Piece.hashOfPage(object, offset); ; hash++) {
      Piece held = byHash.get(hash);
      if (held == null || held.isPage(object, offset)) {
        return held;
      }
    }
  }

  @Nullable Piece list(Segment segment, VertexKey vertex, int list) {
    for (long hash = Piece.hashOfList(segment, vertex, list); ; hash++) {
      Piece held = byHash.get(hash);
      if (held == null || held.isList(segment, vertex, list)) {
        return held;
      }
    }
  }

  /** Keeps only footers and failures. */
  void dropBytes() {
    List<Piece> all = new ArrayList<>(byHash.values());
    byHash.clear();
    all.stream().filter(piece -> !(piece.result instanceof byte[])).forEach(this::put);
  }
}
