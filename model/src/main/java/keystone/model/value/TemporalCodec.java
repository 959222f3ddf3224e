package keystone.model.value;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/** The part of {@link ValueCodec} for dates, times and durations. Every number is a varint. */
final class TemporalCodec {
  /** Days since 1970. */
  private static final int DATE = 8;

  /** Nanoseconds since midnight. */
  private static final int LOCAL_TIME = 9;

  /** A local time, then the offset in seconds. */
  private static final int TIME = 10;

  /** Seconds since 1970 as if in UTC, then nanoseconds. */
  private static final int LOCAL_DATE_TIME = 11;

  /** Seconds since 1970, nanoseconds, then the zone's name or offset as a string. */
  static final int DATE_TIME = 12;

  /** Months, days, seconds, nanoseconds. */
  private static final int DURATION = 13;

  private TemporalCodec() {}

  static void write(ByteWriter out, Object value) {
    switch (value) {
      case LocalDate date -> write(out, DATE, date.toEpochDay());
      case LocalTime time -> write(out, LOCAL_TIME, time.toNanoOfDay());
      case OffsetTime time ->
          write(out, TIME, time.toLocalTime().toNanoOfDay(), time.getOffset().getTotalSeconds());
      case LocalDateTime local ->
          write(
              out,
              LOCAL_DATE_TIME,
              local.toEpochSecond(ZoneOffset.UTC),
              local.getLong(ChronoField.NANO_OF_SECOND));
      case ZonedDateTime zoned -> {
        write(out, DATE_TIME, zoned.toEpochSecond(), zoned.getNano());
        out.writeString(zoned.getZone().getId());
      }
      case CypherDuration(long months, long days, long seconds, int nanos) ->
          write(out, DURATION, months, days, seconds, nanos);
      default -> throw new IllegalArgumentException("not a property value: " + value.getClass());
    }
  }

  private static void write(ByteWriter out, int tag, long... numbers) {
    out.writeByte(tag);
    for (long number : numbers) {
      out.writeSignedVarLong(number);
    }
  }

  static Object read(ByteReader in, int tag) {
    try {
      return switch (tag) {
        case DATE -> LocalDate.ofEpochDay(in.readSignedVarLong());
        case LOCAL_TIME -> LocalTime.ofNanoOfDay(in.readSignedVarLong());
        case TIME ->
            LocalTime.ofNanoOfDay(in.readSignedVarLong())
                .atOffset(ZoneOffset.ofTotalSeconds(readInt(in)));
        case LOCAL_DATE_TIME ->
            LocalDateTime.ofEpochSecond(in.readSignedVarLong(), readInt(in), ZoneOffset.UTC);
        case DATE_TIME ->
            Instant.ofEpochSecond(in.readSignedVarLong(), readInt(in))
                .atZone(ZoneId.of(in.readString()));
        case DURATION ->
            CypherDuration.of(
                in.readSignedVarLong(),
                in.readSignedVarLong(),
                in.readSignedVarLong(),
                readInt(in));
        default -> throw new FormatException("unknown kind of value: " + tag);
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new FormatException("bad temporal value: " + e.getMessage());
    }
  }

  private static int readInt(ByteReader in) {
    return Math.toIntExact(in.readSignedVarLong());
  }
}
