package keystone.store.segment;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.store.column.RowBuffer;
import keystone.store.manifest.TimeNotes;
import org.jspecify.annotations.Nullable;

/** Gathers a segment's {@link TimeNotes} from its edges. */
public final class TimeSamples {
  private static final int KINDS = TimeKind.values().length;

  private final Int2ObjectMap<TimeSample> samples = new Int2ObjectLinkedOpenHashMap<>();

  /** Takes the value that a row has under its type's time property. */
  public void add(int type, int property, RowBuffer rows, int row) {
    // Integers and datetimes are seldom decoded.
    long units = rows.time(row, property);
    TimeKind kind = rows.isInteger(row, property) ? TimeKind.INTEGER : TimeKind.DATETIME;
    @Nullable Object value = null;
    if (units == RowBuffer.NO_TIME) {
      value = rows.value(row, property);
      kind = TimeKind.of(value);
      if (kind == null) {
        return;
      }
      units = TimePoint.of(requireNonNull(value)).whole();
    }
    TimeSample sample = sampleOf(type, kind);
    if (sample.add(units)) {
      sample.widenTo(
          TimePoint.of(requireNonNull(value != null ? value : rows.value(row, property))));
    }
  }

  /** Takes some of an array of integers. */
  void add(int type, long[] times, int[] selection, int count) {
    TimeSample sample = sampleOf(type, TimeKind.INTEGER);
    for (int i = 0; i < count; i++) {
      if (sample.add(times[selection[i]])) {
        sample.widenTo(new TimePoint(times[selection[i]], 0));
      }
    }
  }

  private TimeSample sampleOf(int type, TimeKind kind) {
    int key = type * KINDS + kind.ordinal();
    TimeSample sample = samples.get(key);
    if (sample == null) {
      sample = new TimeSample(type, kind);
      samples.put(key, sample);
    }
    return sample;
  }

  /** The catalog is the one that said which times to add. */
  public TimeNotes notes(Catalog catalog) {
    return TimeNotes.under(catalog, samples.values().stream().map(TimeSample::spread).toList());
  }
}
