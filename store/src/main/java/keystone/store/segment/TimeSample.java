package keystone.store.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import keystone.model.VertexHash;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.store.manifest.TimeSpread;

/** Keeps every so many of one type's times, to give their {@link TimeSpread} in constant space. */
final class TimeSample {
  private static final int MOST_KEPT = 256;
  private static final int STEPS = 8;

  private final int type;
  private final TimeKind kind;
  private final LongArrayList kept = new LongArrayList();
  private long stride = 1;
  private long count;
  private TimePoint earliest = new TimePoint(Long.MAX_VALUE, 0);
  private TimePoint latest = TimePoint.NEVER;

  TimeSample(int type, TimeKind kind) {
    this.type = type;
    this.kind = kind;
  }

  /**
   * Takes a time that is rounded down. If it returns true, {@link #widenTo} needs the exact one.
   */
  boolean add(long time) {
    sample(time);
    return time <= earliest.whole() || time >= latest.whole();
  }

  void widenTo(TimePoint time) {
    earliest = time.compareTo(earliest) < 0 ? time : earliest;
    latest = latest.orLater(time);
  }

  private void sample(long time) {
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
    LongArrayList quantiles = LongArrayList.of(earliest.whole());
    for (int step = 1; step < STEPS; step++) {
      quantiles.add(kept.getLong(step * kept.size() / STEPS));
    }
    quantiles.add(latest.whole());
    return new TimeSpread(type, kind, count, earliest, latest, new LongImmutableList(quantiles));
  }
}
