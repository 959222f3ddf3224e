package keystone.store.job;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Finds where a window ends: at the latest time that the bulk of the data leads up to without a
 * gap. A few edges that are dated far ahead, as by milliseconds for seconds, therefore do not move
 * it.
 */
final class LatestTime {
  private static final int BUCKETS_PER_WINDOW = 32;

  /** So one edge can move the window's end by at most three buckets, a tenth of the window. */
  private static final int MAX_STEP = 2;

  /** Up to one edge in this many may be dated ahead. */
  private static final int AHEAD = 10;

  private static final int MAX_BUCKETS = 1 << 16;

  private final long window;
  private final long width;
  private final Long2ObjectOpenHashMap<Bucket> buckets = new Long2ObjectOpenHashMap<>();
  private long lowestKey = Long.MIN_VALUE;
  private long count;

  private static final class Bucket {
    long count;
    long latest = Long.MIN_VALUE;
  }

  LatestTime(long window) {
    this.window = window;
    width = Math.max(1, window / BUCKETS_PER_WINDOW);
  }

  void add(long time) {
    long key = Math.floorDiv(time, width);
    count++;
    if (key < lowestKey) {
      return;
    }
    Bucket bucket = buckets.computeIfAbsent(key, _ -> new Bucket());
    bucket.count++;
    bucket.latest = Math.max(bucket.latest, time);
    if (buckets.size() > MAX_BUCKETS) {
      // Only the latest times matter.
      lowestKey = sortedKeys()[MAX_BUCKETS / 2];
      buckets.keySet().removeIf((long each) -> each < lowestKey);
    }
  }

  /** The earliest time in the window, unless there are no times. */
  OptionalLong startOfWindow() {
    if (count == 0) {
      return OptionalLong.empty();
    }
    long[] keys = sortedKeys();
    int at = keys.length - 1;
    // An edge counts twice if both its halves are here.
    long ahead = Math.max(2, count / AHEAD);
    while (at > 0 && (ahead -= buckets.get(keys[at]).count) >= 0) {
      at--;
    }
    while (at + 1 < keys.length && keys[at + 1] - MAX_STEP <= keys[at]) {
      at++;
    }
    return OptionalLong.of(
        Math.max(buckets.get(keys[at]).latest, Long.MIN_VALUE + 1 + window) - window);
  }

  private long[] sortedKeys() {
    long[] keys = buckets.keySet().toLongArray();
    Arrays.sort(keys);
    return keys;
  }
}
