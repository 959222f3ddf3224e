package keystone.model.catalog;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which edges of a type have expired: those whose time lies before a cutoff (E1). Each kind of time
 * has its own, so that one which begins to expire later inherits nothing that was asked of the
 * others. Other values never expire.
 *
 * <p>Every read of such edges carries one, so it is cheap to send and to decode. Immutable.
 */
public final class Expiry {
  public static final long NEVER = Long.MIN_VALUE;

  private static final TimeKind[] KINDS = TimeKind.values();

  private final int type;
  private final int property;

  /** At each kind's ordinal. */
  private final @Nullable TimePoint[] cutoffs;

  private volatile byte @Nullable [] encoded;

  /**
   * @param cutoffs it lacks the kinds that a type keeps because an earlier release kept them
   */
  public Expiry(int type, int property, Map<TimeKind, TimePoint> cutoffs) {
    this(type, property, byKind(cutoffs::get));
  }

  private Expiry(int type, int property, @Nullable TimePoint[] cutoffs) {
    this.type = type;
    this.property = property;
    this.cutoffs = cutoffs;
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

  private static @Nullable TimePoint[] cutoffsOf(
      Set<TimeKind> kinds, TimePoint numbers, TimePoint temporals) {
    return byKind(kind -> !kinds.contains(kind) ? null : kind.isNumber() ? numbers : temporals);
  }

  private static @Nullable TimePoint[] byKind(Function<TimeKind, @Nullable TimePoint> cutoffOf) {
    @Nullable TimePoint[] cutoffs = new TimePoint[KINDS.length];
    for (TimeKind kind : KINDS) {
      cutoffs[kind.ordinal()] = cutoffOf.apply(kind);
    }
    return cutoffs;
  }

  public int type() {
    return type;
  }

  public int property() {
    return property;
  }

  /** The kinds that have a cutoff, even one that nothing is before. */
  public Set<TimeKind> kinds() {
    Set<TimeKind> kinds = EnumSet.allOf(TimeKind.class);
    kinds.removeIf(kind -> cutoffs[kind.ordinal()] == null);
    return kinds;
  }

  public TimePoint cutoff(TimeKind kind) {
    TimePoint cutoff = cutoffs[kind.ordinal()];
    return cutoff == null ? TimePoint.NEVER : cutoff;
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
    Set<TimeKind> kinds = kinds();
    kinds.addAll(other.kinds());
    return new Expiry(
        type,
        property,
        byKind(kind -> kinds.contains(kind) ? cutoff(kind).orLater(other.cutoff(kind)) : null));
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
    @Nullable TimePoint[] cutoffs = new TimePoint[KINDS.length];
    for (int left = in.readVarInt(); left > 0; left--) {
      cutoffs[in.readEnum(KINDS).ordinal()] = TimePoint.read(in);
    }
    return new Expiry(type, property, cutoffs);
  }

  public void write(ByteWriter out) {
    byte[] bytes = encoded();
    out.writeRaw(bytes, 0, bytes.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Expiry expiry && Arrays.equals(encoded(), expiry.encoded());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded());
  }

  @Override
  public String toString() {
    return "Expiry[type=%d, property=%d, cutoffs=%s]"
        .formatted(type, property, Arrays.toString(cutoffs));
  }

  private byte[] encoded() {
    byte[] bytes = encoded;
    if (bytes == null) {
      ByteWriter out = new ByteWriter();
      out.writeVarInt(type);
      out.writeVarInt(property);
      out.writeList(
          kinds(),
          (kind, to) -> {
            to.writeEnum(kind);
            cutoff(kind).write(to);
          });
      bytes = out.toArray();
      encoded = bytes;
    }
    return bytes;
  }
}
