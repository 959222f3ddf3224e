package keystone.proxy.packstream;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.value.CypherDuration;

/**
 * Bolt's structures for dates, times and durations. Zoned instants count seconds in UTC, but for
 * the legacy forms of Bolt 4, which count them in local time.
 */
final class TemporalStructures {
  private static final int DATE = 'D';
  private static final int TIME = 'T';
  private static final int LOCAL_TIME = 't';
  private static final int LOCAL_DATE_TIME = 'd';
  private static final int DATE_TIME_WITH_OFFSET = 'I';
  private static final int DATE_TIME_WITH_ZONE = 'i';
  private static final int LEGACY_WITH_OFFSET = 'F';
  private static final int LEGACY_WITH_ZONE = 'f';
  private static final int DURATION = 'E';

  private TemporalStructures() {}

  /** Reads the fields of a structure whose head has been read. */
  static Object read(PackStreamReader in, int tag, int fields) {
    if (fields != fieldCount(tag)) {
      throw PackStreamReader.malformed("structure '" + (char) tag + "' with " + fields + " fields");
    }
    try {
      return switch (tag) {
        case DATE -> LocalDate.ofEpochDay(in.readInteger());
        case LOCAL_TIME -> LocalTime.ofNanoOfDay(in.readInteger());
        case TIME -> OffsetTime.of(LocalTime.ofNanoOfDay(in.readInteger()), readOffset(in));
        case LOCAL_DATE_TIME -> readLocal(in);
        case LEGACY_WITH_OFFSET -> readLocal(in).atZone(readOffset(in));
        case LEGACY_WITH_ZONE -> readLocal(in).atZone(ZoneId.of(in.readString()));
        case DATE_TIME_WITH_OFFSET -> readInstant(in).atZone(readOffset(in));
        case DATE_TIME_WITH_ZONE -> readInstant(in).atZone(ZoneId.of(in.readString()));
        default ->
            CypherDuration.of(
                in.readInteger(), in.readInteger(), in.readInteger(), in.readInteger());
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "Invalid temporal value: " + e.getMessage());
    }
  }

  static void write(PackStreamWriter out, Object value) {
    switch (value) {
      case LocalDate date -> write(out, DATE, date.toEpochDay());
      case LocalTime time -> write(out, LOCAL_TIME, time.toNanoOfDay());
      case OffsetTime time ->
          write(out, TIME, time.toLocalTime().toNanoOfDay(), time.getOffset().getTotalSeconds());
      case LocalDateTime time -> {
        Instant asUtc = time.toInstant(ZoneOffset.UTC);
        write(out, LOCAL_DATE_TIME, asUtc.getEpochSecond(), asUtc.getNano());
      }
      case ZonedDateTime time -> writeZoned(out, time);
      case CypherDuration span ->
          write(out, DURATION, span.months(), span.days(), span.seconds(), span.nanos());
      default -> throw new IllegalArgumentException("not a Cypher value: " + value.getClass());
    }
  }

  private static void writeZoned(PackStreamWriter out, ZonedDateTime time) {
    boolean legacy = out.dialect() == Dialect.BOLT_4;
    int offsetSeconds = time.getOffset().getTotalSeconds();
    long seconds = time.toEpochSecond() + (legacy ? offsetSeconds : 0);
    if (time.getZone() instanceof ZoneOffset) {
      write(out, legacy ? LEGACY_WITH_OFFSET : DATE_TIME_WITH_OFFSET, seconds, time.getNano());
      out.writeInteger(offsetSeconds);
    } else {
      write(out, legacy ? LEGACY_WITH_ZONE : DATE_TIME_WITH_ZONE, seconds, time.getNano());
      out.writeString(time.getZone().getId());
    }
  }

  private static void write(PackStreamWriter out, int tag, long... leadingFields) {
    out.writeStructureHeader(tag, fieldCount(tag));
    for (long field : leadingFields) {
      out.writeInteger(field);
    }
  }

  private static int fieldCount(int tag) {
    return switch (tag) {
      case DATE, LOCAL_TIME -> 1;
      case TIME, LOCAL_DATE_TIME -> 2;
      case DATE_TIME_WITH_OFFSET, DATE_TIME_WITH_ZONE, LEGACY_WITH_OFFSET, LEGACY_WITH_ZONE -> 3;
      case DURATION -> 4;
      default ->
          throw new KeystoneException(
              ErrorCode.TYPE,
              "A structure with tag 0x" + Integer.toHexString(tag) + " cannot be a parameter");
    };
  }

  private static LocalDateTime readLocal(PackStreamReader in) {
    return LocalDateTime.ofInstant(readInstant(in), ZoneOffset.UTC);
  }

  private static Instant readInstant(PackStreamReader in) {
    return Instant.ofEpochSecond(in.readInteger(), in.readInteger());
  }

  private static ZoneOffset readOffset(PackStreamReader in) {
    return ZoneOffset.ofTotalSeconds(Math.toIntExact(in.readInteger()));
  }
}
