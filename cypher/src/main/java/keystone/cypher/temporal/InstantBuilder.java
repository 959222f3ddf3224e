package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.GqlStatus;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/**
 * Builds a date or a time from a map such as {@code {year: 2024, week: 10}} or {@code {date: d}}.
 */
public final class InstantBuilder {
  private record Field(String name, TemporalField field) {}

  private static final Field YEAR = new Field("year", ChronoField.YEAR);
  private static final List<Field> BY_MONTH =
      List.of(
          YEAR,
          new Field("month", ChronoField.MONTH_OF_YEAR),
          new Field("day", ChronoField.DAY_OF_MONTH));
  private static final List<List<Field>> OTHER_CALENDARS =
      List.of(
          List.of(
              YEAR,
              new Field("week", IsoFields.WEEK_OF_WEEK_BASED_YEAR),
              new Field("dayOfWeek", ChronoField.DAY_OF_WEEK)),
          List.of(
              YEAR,
              new Field("quarter", IsoFields.QUARTER_OF_YEAR),
              new Field("dayOfQuarter", IsoFields.DAY_OF_QUARTER)),
          List.of(YEAR, new Field("ordinalDay", ChronoField.DAY_OF_YEAR)));
  private static final List<Field> CLOCK =
      List.of(
          new Field("hour", ChronoField.HOUR_OF_DAY),
          new Field("minute", ChronoField.MINUTE_OF_HOUR),
          new Field("second", ChronoField.SECOND_OF_MINUTE));
  private static final List<String> FRACTIONS = List.of("millisecond", "microsecond", "nanosecond");

  /** A Monday that starts a year by every calendar, so that missing fields default to the first. */
  private static final LocalDate BLANK = LocalDate.of(2001, 1, 1);

  private InstantBuilder() {}

  public static Temporal fromMap(InstantType type, Map<?, ?> map, Instant now) {
    Fields fields = new Fields(map);
    if (fields.size() == 1 && fields.has("timezone")) {
      return type.at(now, fields.take("timezone"));
    }
    Object zoneName = type.hasZone ? fields.take("timezone") : null;
    ZoneId zone = zoneName == null ? null : InstantText.zone(zoneName);
    Object whole = type.hasDate && type.hasTime ? fields.take("datetime") : null;
    if (whole == null && type == InstantType.DATE_TIME) {
      whole = epoch(fields, zone == null ? ZoneOffset.UTC : zone);
    }
    Object dateSource = !type.hasDate ? null : whole != null ? whole : fields.take("date");
    Object timeSource = !type.hasTime ? null : whole != null ? whole : fields.take("time");

    ZoneId own = timeSource == null ? null : type.zoneOf(timeSource);
    // A time that has no zone gets one only after its fields are set.
    ZoneId meanwhile = timeSource == null ? zone : own;
    Temporal value =
        type == InstantType.DATE_TIME && whole instanceof ZonedDateTime exact
            ? exact
            : type.assemble(
                dateSource == null ? BLANK : Parts.of(dateSource).requireDate(),
                timeSource == null ? LocalTime.MIDNIGHT : Parts.of(timeSource).requireTime(),
                Objects.requireNonNullElse(meanwhile, ZoneOffset.UTC),
                now);
    if (type.hasDate) {
      if (dateSource == null && (timeSource != null || fields.has("hour"))) {
        requireAll(calendarOf(fields), fields);
      }
      value = withDate(value, fields, dateSource == null);
    }
    if (type.hasTime) {
      if (!type.hasDate && timeSource == null) {
        requireAll(CLOCK.subList(0, 1), fields);
      }
      value = withTime(value, fields, timeSource == null);
    }
    fields.finish(GqlStatus.INVALID_TEMPORAL);
    return zone == null ? value : inZone(value, zone, own != null, now);
  }

  /** A time that was taken from a zoned value keeps its instant, and any other its reading. */
  private static Temporal inZone(Temporal value, ZoneId zone, boolean sameInstant, Instant now) {
    if (value instanceof ZonedDateTime full) {
      return sameInstant ? full.withZoneSameInstant(zone) : full.withZoneSameLocal(zone);
    }
    ZoneOffset offset = zone.getRules().getOffset(now);
    OffsetTime time = (OffsetTime) value;
    return sameInstant ? time.withOffsetSameInstant(offset) : time.withOffsetSameLocal(offset);
  }

  private static @Nullable Temporal epoch(Fields fields, ZoneId zone) {
    boolean inSeconds = fields.has("epochSeconds");
    return switch (fields.take(inSeconds ? "epochSeconds" : "epochMillis")) {
      case null -> null;
      case Long count ->
          (inSeconds ? Instant.ofEpochSecond(count) : Instant.ofEpochMilli(count)).atZone(zone);
      default -> throw new DateTimeException("The time since the epoch must be an integer");
    };
  }

  /** With {@code blank}, there is no date to start from, so no larger field may be missing. */
  static Temporal withDate(Temporal start, Fields fields, boolean blank) {
    if (blank) {
      requireAll(List.of(YEAR), fields);
    }
    List<Field> calendar = calendarOf(fields);
    boolean keepsDay = !fields.has(calendar.getLast().name());
    boolean byWeek = fields.has("week");
    Temporal date = with(start, calendar, fields, blank);
    // A new year or month moves a day that it lacks to its last, and that must be refused.
    if (keepsDay && calendar.equals(BY_MONTH)) {
      return date.with(ChronoField.DAY_OF_MONTH, start.get(ChronoField.DAY_OF_MONTH));
    }
    int year = date.get(ChronoField.YEAR);
    if (keepsDay && !byWeek && !MonthDay.from(start).isValidYear(year)) {
      throw new DateTimeException(year + " is not a leap year");
    }
    return date;
  }

  private static List<Field> calendarOf(Fields fields) {
    return OTHER_CALENDARS.stream()
        .filter(other -> other.stream().skip(1).anyMatch(field -> fields.has(field.name())))
        .findFirst()
        .orElse(BY_MONTH);
  }

  private static void requireAll(List<Field> wanted, Fields fields) {
    for (Field field : wanted) {
      if (!fields.has(field.name())) {
        throw new DateTimeException(field.name() + " must be specified");
      }
    }
  }

  static Temporal withTime(Temporal start, Fields fields, boolean blank) {
    if (blank && !fields.has("second") && FRACTIONS.stream().anyMatch(fields::has)) {
      throw new DateTimeException("A fraction of a second cannot be specified without second");
    }
    Temporal time = with(start, CLOCK, fields, blank);
    return FRACTIONS.stream().anyMatch(fields::has)
        ? time.with(ChronoField.NANO_OF_SECOND, takeNanos(fields, CypherDuration.NANOS_PER_SECOND))
        : time;
  }

  /**
   * Takes the fractions below a length. Each is counted within the next larger one, or within the
   * next that is given if the length is a second.
   */
  static int takeNanos(Fields fields, long belowNanos) {
    long nanos = 0;
    long room = belowNanos;
    long unit = CypherDuration.NANOS_PER_SECOND;
    for (String name : FRACTIONS) {
      unit /= 1_000;
      if (unit >= belowNanos) {
        continue;
      }
      fields.replaceNull(name, 0);
      Long amount = fields.takeInteger(name);
      if (amount != null) {
        if (amount < 0 || amount >= room / unit) {
          throw new DateTimeException("Invalid value for " + name + ": " + amount);
        }
        nanos += amount * unit;
      }
      if (amount != null || belowNanos < CypherDuration.NANOS_PER_SECOND) {
        room = unit;
      }
    }
    return (int) nanos;
  }

  private static Temporal with(Temporal start, List<Field> order, Fields fields, boolean blank) {
    Temporal result = start;
    String missing = null;
    for (Field field : order) {
      if (!field.name().equals(YEAR.name())) {
        fields.replaceNull(field.name(), field.field().range().getMinimum());
      }
      Long value = fields.takeInteger(field.name());
      if (value == null) {
        missing = field.name();
      } else if (blank && missing != null) {
        throw new DateTimeException(field.name() + " cannot be specified without " + missing);
      } else {
        // Only beside a week is it the year that the week belongs to.
        boolean ofWeeks = field.equals(YEAR) && fields.has("week");
        result = result.with(ofWeeks ? IsoFields.WEEK_BASED_YEAR : field.field(), value);
      }
    }
    return result;
  }
}
