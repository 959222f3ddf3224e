package keystone.model.catalog;

import java.time.ZonedDateTime;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which edges of a type have expired: those whose time lies before a cutoff (E1). Integers and
 * datetimes each have their own, since an integer may count in any unit. Other values never expire.
 *
 * @param integersBefore {@link #NEVER} if no integer has
 * @param secondsBefore the cutoff for datetimes, in seconds since 1970, or {@link #NEVER}
 * @param floats whether whole floats count as integers. Before format 3 they were always kept
 */
public record Expiry(
    int type, int property, long integersBefore, long secondsBefore, boolean floats) {
  public static final long NEVER = Long.MIN_VALUE;

  /** One that keeps all floats. */
  public Expiry(int type, int property, long integersBefore, long secondsBefore) {
    this(type, property, integersBefore, secondsBefore, false);
  }

  /** Whether a float is an integer too, as JavaScript's driver sends one. */
  public static boolean isWhole(double time) {
    return time == Math.rint(time) && Math.abs(time) < 0x1p63;
  }

  public boolean hasExpired(@Nullable Object time) {
    return switch (time) {
      case Long integer -> integer < integersBefore;
      case Double number -> floats && isWhole(number) && number.longValue() < integersBefore;
      case ZonedDateTime dateTime -> dateTime.toEpochSecond() < secondsBefore;
      case null, default -> false;
    };
  }

  /** What has expired by either of the two, which must be of one type. */
  public Expiry orLater(Expiry other) {
    return new Expiry(
        type,
        property,
        Math.max(integersBefore, other.integersBefore),
        Math.max(secondsBefore, other.secondsBefore),
        floats || other.floats);
  }

  public static Expiry read(ByteReader in) {
    return read(in, 3);
  }

  public static Expiry read(ByteReader in, int format) {
    return new Expiry(
        in.readVarInt(),
        in.readVarInt(),
        in.readSignedVarLong(),
        in.readSignedVarLong(),
        format >= 3 && in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(type);
    out.writeVarInt(property);
    out.writeSignedVarLong(integersBefore);
    out.writeSignedVarLong(secondsBefore);
    out.writeBoolean(floats);
  }
}
