package keystone.bench.check;

import java.util.ArrayList;
import java.util.List;

/**
 * Every cutoff that was sent, with the times between which it took effect. One thread records them;
 * after that, any number may read.
 */
final class Expiries {
  /** Edges before the first time had expired when a request began. Before the second, some may. */
  record Known(long surelyBefore, long maybeBefore) {}

  private record Cutoff(long beforeSeconds, Span span) {}

  private final List<Cutoff> cutoffs = new ArrayList<>();

  void add(long beforeSeconds, Span span) {
    cutoffs.add(new Cutoff(beforeSeconds, span));
  }

  Known during(Span request) {
    long surely = 0;
    long maybe = 0;
    for (Cutoff cutoff : cutoffs) {
      if (cutoff.span.doneNanos() < request.sentNanos()) {
        surely = Math.max(surely, cutoff.beforeSeconds);
      }
      if (cutoff.span.sentNanos() <= request.doneNanos()) {
        maybe = Math.max(maybe, cutoff.beforeSeconds);
      }
    }
    return new Known(surely, maybe);
  }
}
