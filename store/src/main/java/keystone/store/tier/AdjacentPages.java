package keystone.store.tier;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the pages that one round of a scan wants, and reads those that adjoin as one range. A
 * disk serves that in the time of a few single pages, and other queries' reads don't queue behind
 * thousands. So are the lookups of a wide round that come in the order of their segment and lie
 * close together, which then take no longer than to scan it. For one thread.
 */
final class AdjacentPages {
  private static final int MAX_RUN_BYTES = 256 << 10;

  /** Blocks may have gaps between them, which are read too. */
  private static final int MAX_GAP_BYTES = 256;

  /** Between lookups, this much is cheaper to read than another request is to make. */
  private static final int MAX_SKIPPED_BYTES = 32 << 10;

  /** Lookups want a piece of each segment in turn, so an object's last one is among so many. */
  private static final int MAX_SEGMENTS = 16;

  /** About what a piece takes that shares its block with another. */
  private static final int PIECE_BYTES = 256;

  private final List<Run> runs = new ArrayList<>(0);

  private static final class Run {
    final Piece first;
    final CompletableFuture<byte[]> bytes = new CompletableFuture<>();
    int sizeBytes;

    Run(Piece first) {
      this.first = first;
    }

    boolean canTake(Piece page) {
      long gap = page.offset - first.offset - sizeBytes;
      return (page.follows
              ? page.offset >= first.offset && gap <= MAX_SKIPPED_BYTES
              : gap >= 0 && gap <= MAX_GAP_BYTES)
          && sizeBytes + gap + page.sizeBytes <= MAX_RUN_BYTES;
    }
  }

  /** Notes if a piece lies shortly after the last of its object, and then what it adds to that. */
  static void follow(List<Piece> wanted, Piece piece) {
    Piece last = lastOf(piece.object, wanted, each -> each);
    if (last != null && last.offset != Piece.FOOTER && piece.offset >= last.offset) {
      long gap = piece.offset - last.offset - last.sizeBytes;
      piece.follows = gap <= MAX_SKIPPED_BYTES;
      piece.addedBytes =
          piece.follows ? (int) Math.max(PIECE_BYTES, gap + piece.sizeBytes) : piece.addedBytes;
    }
  }

  private static <T> @Nullable T lastOf(
      StoredObject object, List<T> items, Function<T, Piece> piece) {
    for (int at = items.size() - 1; at >= Math.max(0, items.size() - MAX_SEGMENTS); at--) {
      if (piece.apply(items.get(at)).object.equals(object)) {
        return items.get(at);
      }
    }
    return null;
  }

  /** The page's bytes, some time after {@link #send}. */
  CompletableFuture<byte[]> add(Piece page) {
    Run run = lastOf(page.object, runs, each -> each.first);
    if (run == null || !run.canTake(page)) {
      run = new Run(page);
      runs.add(run);
    }
    int from = (int) (page.offset - run.first.offset);
    run.sizeBytes = Math.max(run.sizeBytes, from + page.sizeBytes);
    return run.bytes.thenApply(bytes -> Arrays.copyOfRange(bytes, from, from + page.sizeBytes));
  }

  void send(RequestWindow requests) {
    for (Run run : runs) {
      CompletableFuture<byte[]> request =
          requests.get(run.first.object.name(), run.first.offset, run.sizeBytes);
      request.whenComplete((bytes, failure) -> {
        if (failure == null) {
          run.bytes.complete(bytes);
        } else {
          run.bytes.completeExceptionally(failure);
        }
      });
    }
  }
}
