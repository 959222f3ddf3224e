package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.MonthDay;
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
              new Field("year", IsoFields.WEEK_BASED_YEAR),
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
    Object whole = fields.take("datetime");
    if (whole == null && type == InstantType.DATE_TIME) {
      whole = epoch(fields, zone == null ? ZoneOffset.UTC : zone);
    }
    Object dateSource = !type.hasDate ? null : whole != null ? whole : fields.take("date");
    Object timeSource = !type.hasTime ? null : whole != null ? whole : fields.take("time");

    LocalDate date = dateSource == null ? BLANK : Parts.of(dateSource).requireDate();
    if (type.hasDate) {
      date = withDate(date, fields, dateSource == null);
    }
    LocalTime time = timeSource == null ? LocalTime.MIDNIGHT : Parts.of(timeSource).requireTime();
    if (type.hasTime) {
      if (!type.hasDate && timeSource == null && !fields.has("hour")) {
        throw new DateTimeException("hour must be specified");
      }
      time = withTime(time, fields, timeSource == null);
    }
    fields.finish();
    return inZone(type, date, time, timeSource, zone, now);
  }

  /** A time that was taken from a zoned value keeps its instant when another zone is asked for. */
  private static Temporal inZone(
      InstantType type,
      LocalDate date,
      LocalTime time,
      @Nullable Object timeSource,
      @Nullable ZoneId zone,
      Instant now) {
    ZoneId own = timeSource == null ? null : Parts.of(timeSource).zone();
    if (own == null || !type.hasZone) {
      return type.assemble(date, time, zone == null ? ZoneOffset.UTC : zone, now);
    }
    ZoneOffset offset = ZoneOffset.from((Temporal) Objects.requireNonNull(timeSource));
    if (type == InstantType.TIME) {
      return time.atOffset(offset)
          .withOffsetSameInstant(zone == null ? offset : zone.getRules().getOffset(now));
    }
    return ZonedDateTime.ofLocal(date.atTime(time), own, offset)
        .withZoneSameInstant(zone == null ? own : zone);
  }

  private static @Nullable Temporal epoch(Fields fields, ZoneId zone) {
    Long seconds = fields.takeInteger("epochSeconds");
    if (seconds != null) {
      return Instant.ofEpochSecond(seconds).atZone(zone);
    }
    Long millis = fields.takeInteger("epochMillis");
    return millis == null ? null : Instant.ofEpochMilli(millis).atZone(zone);
  }

  /** With {@code blank}, there is no date to start from, so no larger field may be missing. */
  static LocalDate withDate(LocalDate start, Fields fields, boolean blank) {
    if (blank && !fields.has("year")) {
      throw new DateTimeException("year must be specified");
    }
    List<Field> calendar =
        OTHER_CALENDARS.stream()
            .filter(other -> other.stream().skip(1).anyMatch(field -> fields.has(field.name())))
            .findFirst()
            .orElse(BY_MONTH);
    boolean keepsDay = !fields.has(calendar.getLast().name());
    LocalDate date = (LocalDate) with(start, calendar, fields, blank);
    // A new year or month moves a day that it lacks to its last, and that must be refused.
    if (keepsDay && calendar.equals(BY_MONTH)) {
      return date.withDayOfMonth(start.getDayOfMonth());
    }
    if (keepsDay && calendar.contains(YEAR) && !MonthDay.from(start).isValidYear(date.getYear())) {
      throw new DateTimeException(date.getYear() + " is not a leap year");
    }
    return date;
  }

  static LocalTime withTime(LocalTime start, Fields fields, boolean blank) {
    if (blank && !fields.has("second") && FRACTIONS.stream().anyMatch(fields::has)) {
      throw new DateTimeException("A fraction of a second cannot be specified without second");
    }
    LocalTime time = (LocalTime) with(start, CLOCK, fields, blank);
    return FRACTIONS.stream().anyMatch(fields::has) ? time.withNano(takeNanos(fields)) : time;
  }

  /** Each fraction is counted within the next larger one that is given. */
  static int takeNanos(Fields fields) {
    long nanos = 0;
    long room = CypherDuration.NANOS_PER_SECOND;
    long unit = CypherDuration.NANOS_PER_SECOND;
    for (String name : FRACTIONS) {
      unit /= 1_000;
      fields.replaceNull(name, 0);
      Long amount = fields.takeInteger(name);
      if (amount != null) {
        if (amount < 0 || amount >= room / unit) {
          throw new DateTimeException("Invalid value for " + name + ": " + amount);
        }
        nanos += amount * unit;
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
        result.range(field.field()).checkValidValue(value, field.field());
        result = result.with(field.field(), value);
      }
    }
    return result;
  }
}
