package keystone.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import keystone.model.VertexHash;
import keystone.store.manifest.TimeSpread;

/** Keeps every so many of one type's times, to give their {@link TimeSpread} in constant space. */
final class TimeSample {
  private static final int MOST_KEPT = 256;
  private static final int STEPS = 8;

  private final int type;
  private final boolean datetimes;
  private final LongArrayList kept = new LongArrayList();
  private long stride = 1;
  private long count;
  private long earliest = Long.MAX_VALUE;
  private long latest = Long.MIN_VALUE;

  TimeSample(int type, boolean datetimes) {
    this.type = type;
    this.datetimes = datetimes;
  }

  void add(long time) {
    earliest = Math.min(earliest, time);
    latest = Math.max(latest, time);
    // A vertex's rows rise in time, so a fixed stride could keep meeting the same place in a list.
    if ((VertexHash.mix(++count) & (stride - 1)) != 0) {
      return;
    }
    kept.add(time);
    if (kept.size() == MOST_KEPT) {
      for (int i = 0; i < MOST_KEPT / 2; i++) {
        kept.set(i, kept.getLong(2 * i + (i & 1)));
      }
      kept.size(MOST_KEPT / 2);
      stride *= 2;
    }
  }

  TimeSpread spread() {
    kept.unstableSort(null);
    List<Long> quantiles = new ArrayList<>(List.of(earliest));
    for (int step = 1; step < STEPS; step++) {
      quantiles.add(kept.getLong(step * kept.size() / STEPS));
    }
    quantiles.add(latest);
    return new TimeSpread(type, datetimes, count, List.copyOf(quantiles));
  }
}
