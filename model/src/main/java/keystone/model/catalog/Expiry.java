package keystone.model.catalog;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which edges of a type have expired: those whose time lies before a cutoff (E1). Each kind of time
 * has its own, so that one which begins to expire later inherits nothing that was asked of the
 * others. Other values never expire.
 *
 * @param cutoffs it lacks the kinds that a type keeps because an earlier release kept them
 */
public record Expiry(int type, int property, Map<TimeKind, TimePoint> cutoffs) {
  public static final long NEVER = Long.MIN_VALUE;

  private static final TimeKind[] KINDS = TimeKind.values();

  public Expiry {
    cutoffs = Collections.unmodifiableMap(new EnumMap<>(cutoffs));
  }

  /** One that keeps all but integers and datetimes. Either cutoff may be {@link #NEVER}. */
  public Expiry(int type, int property, long integersBefore, long secondsBefore) {
    this(type, property, integersBefore, secondsBefore, false);
  }

  /** One as it was stored before format 4. */
  public Expiry(
      int type, int property, long integersBefore, long secondsBefore, boolean wholeFloats) {
    this(
        type,
        property,
        cutoffsOf(
            TimeKind.ofEarlierReleases(wholeFloats),
            new TimePoint(integersBefore, 0),
            new TimePoint(secondsBefore, 0)));
  }

  /** One for these kinds, with a cutoff for those that are numbers, and one for the rest. */
  public static Expiry of(
      int type, int property, Set<TimeKind> kinds, TimePoint numbers, TimePoint temporals) {
    return new Expiry(type, property, cutoffsOf(kinds, numbers, temporals));
  }

  private static Map<TimeKind, TimePoint> cutoffsOf(
      Set<TimeKind> kinds, TimePoint numbers, TimePoint temporals) {
    Map<TimeKind, TimePoint> cutoffs = new EnumMap<>(TimeKind.class);
    kinds.forEach(kind -> cutoffs.put(kind, kind.isNumber() ? numbers : temporals));
    return cutoffs;
  }

  public TimePoint cutoff(TimeKind kind) {
    return cutoffs.getOrDefault(kind, TimePoint.NEVER);
  }

  /** The first integer that has not expired, or {@link #NEVER}. */
  public long integersBefore() {
    return cutoff(TimeKind.INTEGER).ceiling();
  }

  /** The first second, since 1970, that has datetimes which have not expired, or {@link #NEVER}. */
  public long secondsBefore() {
    return cutoff(TimeKind.DATETIME).whole();
  }

  public boolean hasExpired(@Nullable Object time) {
    TimeKind kind = TimeKind.of(time);
    return time != null && kind != null && TimePoint.of(time).compareTo(cutoff(kind)) < 0;
  }

  /** What has expired by either of the two, which must be of one type. */
  public Expiry orLater(Expiry other) {
    Map<TimeKind, TimePoint> later = new EnumMap<>(cutoffs);
    other.cutoffs.forEach((kind, cutoff) -> later.merge(kind, cutoff, TimePoint::orLater));
    return new Expiry(type, property, later);
  }

  public static Expiry read(ByteReader in) {
    return read(in, TimeProperty.FORMAT);
  }

  /** Reads it as that format of a {@link TimeProperty} had it. */
  public static Expiry read(ByteReader in, int format) {
    int type = in.readVarInt();
    int property = in.readVarInt();
    if (format < 4) {
      return new Expiry(
          type,
          property,
          in.readSignedVarLong(),
          in.readSignedVarLong(),
          format == 3 && in.readBoolean());
    }
    Map<TimeKind, TimePoint> cutoffs = new EnumMap<>(TimeKind.class);
    for (int left = in.readVarInt(); left > 0; left--) {
      cutoffs.put(in.readEnum(KINDS), TimePoint.read(in));
    }
    return new Expiry(type, property, cutoffs);
  }

  public void write(ByteWriter out) {
    out.writeVarInt(type);
    out.writeVarInt(property);
    out.writeVarInt(cutoffs.size());
    cutoffs.forEach((kind, cutoff) -> {
      out.writeEnum(kind);
      cutoff.write(out);
    });
  }
}
