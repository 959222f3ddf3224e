package keystone.bench.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** When repeated work completed, by {@link System#nanoTime}. Any thread may call. */
final class Completions {
  private final List<Long> nanos = new ArrayList<>();

  Completions(long startNanos) {
    nanos.add(startNanos);
  }

  synchronized void add(long atNanos) {
    nanos.add(atNanos);
  }

  /** The longest time without one that reaches into a span, counted up to the span's end. */
  synchronized Duration longestGap(long fromNanos, long toNanos) {
    long longest = 0;
    long end = toNanos;
    for (long at : nanos.reversed()) {
      if (at - toNanos < 0 && end - fromNanos > 0) {
        longest = Math.max(longest, end - at);
        end = at;
      }
    }
    return Duration.ofNanos(longest);
  }
}
