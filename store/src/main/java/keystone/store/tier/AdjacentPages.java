package keystone.store.tier;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers the pages that one round of a scan wants, and reads those that adjoin as one range. A
 * disk serves that in the time of a few single pages, and other queries' reads don't queue behind
 * thousands. For one thread.
 */
final class AdjacentPages {
  private static final int MAX_RUN_BYTES = 256 << 10;

  /** Blocks may have gaps between them, which are read too. */
  private static final int MAX_GAP_BYTES = 256;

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
      return page.object.equals(first.object)
          && gap >= 0
          && gap <= MAX_GAP_BYTES
          && sizeBytes + gap + page.sizeBytes <= MAX_RUN_BYTES;
    }
  }

  /** The page's bytes, some time after {@link #send}. */
  CompletableFuture<byte[]> add(Piece page) {
    if (runs.isEmpty() || !runs.getLast().canTake(page)) {
      runs.add(new Run(page));
    }
    Run run = runs.getLast();
    int from = (int) (page.offset - run.first.offset);
    run.sizeBytes = from + page.sizeBytes;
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
