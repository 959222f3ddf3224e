package keystone.model.catalog;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * An edge's time or a cutoff, on the scale of its {@link TimeKind}.
 *
 * @param whole a number rounded down, or seconds since 1970
 * @param nanos the billionths beyond that
 */
public record TimePoint(long whole, int nanos) implements Comparable<TimePoint> {
  /** The cutoff that nothing is before. */
  public static final TimePoint NEVER = new TimePoint(Long.MIN_VALUE, 0);

  private static final int LAST_NANO = 999_999_999;

  /**
   * That of a value which has a {@link TimeKind}. One without a zone is in UTC, as for {@code
   * datetime(...)}. A date stands for its last moment, so that it expires only once it has ended.
   */
  public static TimePoint of(Object time) {
    return switch (time) {
      case Long integer -> new TimePoint(integer, 0);
      case Double number -> {
        double floor = Math.floor(number);
        yield new TimePoint(
            (long) floor, Math.clamp((long) ((number - floor) * 1e9), 0, LAST_NANO));
      }
      case ZonedDateTime zoned -> new TimePoint(zoned.toEpochSecond(), zoned.getNano());
      case LocalDateTime local -> of(local.atZone(ZoneOffset.UTC));
      case LocalDate date -> of(date.atTime(LocalTime.MAX));
      default -> throw new IllegalArgumentException("not a time: " + time);
    };
  }

  /** The first whole number that is not before this. */
  public long ceiling() {
    return nanos == 0 ? whole : whole + 1;
  }

  /** The first float that is not before this. Many floats may share a billionth. */
  public double firstFloat() {
    double before = Math.nextDown(whole - 1.0);
    double first = Math.nextUp(whole + 1.0);
    while (Math.nextUp(before) < first) {
      double middle = before + (first - before) / 2;
      if (of(middle).compareTo(this) < 0) {
        before = middle;
      } else {
        first = middle;
      }
    }
    return first;
  }

  public TimePoint orLater(TimePoint other) {
    return compareTo(other) < 0 ? other : this;
  }

  @Override
  public int compareTo(TimePoint other) {
    return whole != other.whole
        ? Long.compare(whole, other.whole)
        : Integer.compare(nanos, other.nanos);
  }

  public static TimePoint read(ByteReader in) {
    return in.readBoolean() ? new TimePoint(in.readSignedVarLong(), in.readVarInt()) : NEVER;
  }

  public void write(ByteWriter out) {
    out.writeBoolean(!equals(NEVER));
    if (!equals(NEVER)) {
      out.writeSignedVarLong(whole);
      out.writeVarInt(nanos);
    }
  }
}
