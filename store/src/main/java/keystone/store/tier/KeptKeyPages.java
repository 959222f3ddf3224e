package keystone.store.tier;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keystone.model.io.ByteReader;
import keystone.store.page.Page;
import keystone.store.page.Pages;
import org.jspecify.annotations.Nullable;

/**
 * The key pages that have been read from one cold segment, once the plan has found room for all of
 * them. In the cache they would lose to any list that was read once, since it goes by uses for each
 * byte, and it is a write that waits when one is missing. Any thread may call.
 */
final class KeptKeyPages {
  private volatile @Nullable Map<Long, byte[]> byOffset;
  private volatile long wantedBytes;

  /** Reads the segment's key pages, which take so much in all. */
  Pages through(Fetches fetches, Segment segment, long sizeBytes) {
    if (wantedBytes == 0) {
      wantedBytes = sizeBytes;
    }
    Map<Long, byte[]> kept = byOffset;
    if (kept == null) {
      return fetches.pages(segment, true);
    }
    return (offset, pageBytes) -> {
      byte[] page = kept.get(offset);
      if (page == null) {
        ByteReader fetched = fetches.pages(segment, false).page(offset, pageBytes);
        if (fetched == null) {
          return null;
        }
        // Unpacking reads a little past the payload, so the copy keeps room for the trailer.
        page =
            Arrays.copyOfRange(fetched.array(), fetched.position(), fetched.position() + pageBytes);
        kept.put(offset, page);
      }
      return Page.payload(page, pageBytes);
    };
  }

  /** The room that they need, or 0 if nobody has asked for any. */
  long wantedBytes() {
    return wantedBytes;
  }

  long reservedBytes() {
    return byOffset == null ? 0 : wantedBytes;
  }

  /** One thread at a time may call. */
  void setKept(boolean kept) {
    if (kept != (byOffset != null)) {
      byOffset = kept ? new ConcurrentHashMap<>() : null;
    }
  }
}
