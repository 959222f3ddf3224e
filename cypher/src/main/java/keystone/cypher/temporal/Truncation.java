package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.util.Map;
import keystone.model.GqlStatus;
import keystone.model.Strings;

/** {@code date.truncate(unit, value, fields)} and its kin. */
public final class Truncation {
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "day", ChronoUnit.DAYS,
          "hour", ChronoUnit.HOURS,
          "minute", ChronoUnit.MINUTES,
          "second", ChronoUnit.SECONDS,
          "millisecond", ChronoUnit.MILLIS,
          "microsecond", ChronoUnit.MICROS);

  private Truncation() {}

  /** Clears everything below the unit, and then sets the fields. A zone replaces the value's. */
  public static Temporal truncate(
      InstantType type, String unitName, Temporal value, Map<?, ?> map, Instant now) {
    String unit = Strings.lowerAscii(unitName);
    Parts parts = Parts.of(value);
    Fields fields = new Fields(map);
    ChronoUnit timeUnit = TIME_UNITS.get(unit);
    if (timeUnit == null ? !type.hasDate : timeUnit != ChronoUnit.DAYS && !type.hasTime) {
      throw new BadField(
          GqlStatus.TEMPORAL_FIELD_NAME, "Cannot truncate this type of value to " + unitName);
    }
    LocalDate date = LocalDate.EPOCH;
    if (type.hasDate) {
      date = timeUnit == null ? truncateDate(parts.requireDate(), unit) : parts.requireDate();
    }
    LocalTime time = LocalTime.MIDNIGHT;
    if (timeUnit != null && (timeUnit != ChronoUnit.DAYS || !type.hasDate)) {
      time = withFinerFractions(parts.requireTime().truncatedTo(timeUnit), timeUnit, fields);
    }
    Object zoneName = type.hasZone ? fields.take("timezone") : null;
    ZoneId zone = zoneName == null ? type.zoneOf(value) : InstantText.zone(zoneName);
    Temporal result = type.assemble(date, time, zone == null ? ZoneOffset.UTC : zone, now);
    result = type.hasDate ? InstantBuilder.withDate(result, fields, false) : result;
    result = type.hasTime ? InstantBuilder.withTime(result, fields, false) : result;
    fields.finish(GqlStatus.INVALID_TEMPORAL);
    return result;
  }

  /** Fractions below the unit are counted within it. Any other replaces the whole fraction. */
  private static LocalTime withFinerFractions(LocalTime time, ChronoUnit unit, Fields fields) {
    return unit.compareTo(ChronoUnit.SECONDS) < 0
        ? time.plusNanos(InstantBuilder.takeNanos(fields, unit.getDuration().toNanos()))
        : time;
  }

  private static LocalDate truncateDate(LocalDate date, String unit) {
    return switch (unit) {
      case "millennium" -> startOfYears(date, 1_000);
      case "century" -> startOfYears(date, 100);
      case "decade" -> startOfYears(date, 10);
      case "year" -> startOfYears(date, 1);
      case "weekyear" -> date.with(IsoFields.WEEK_OF_WEEK_BASED_YEAR, 1).with(DayOfWeek.MONDAY);
      case "quarter" -> date.with(IsoFields.DAY_OF_QUARTER, 1);
      case "month" -> date.withDayOfMonth(1);
      case "week" -> date.with(DayOfWeek.MONDAY);
      default -> throw new DateTimeException("Unknown unit: " + unit);
    };
  }

  private static LocalDate startOfYears(LocalDate date, int years) {
    return LocalDate.of(date.getYear() / years * years, 1, 1);
  }
}
