package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalField;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.CypherDuration;
import keystone.model.value.ValueType;

/** The parts of a temporal value that read like properties, such as {@code d.year}. */
public final class Components {
  private static final Map<String, TemporalField> FIELDS =
      Map.ofEntries(
          Map.entry("year", ChronoField.YEAR),
          Map.entry("quarter", IsoFields.QUARTER_OF_YEAR),
          Map.entry("month", ChronoField.MONTH_OF_YEAR),
          Map.entry("week", IsoFields.WEEK_OF_WEEK_BASED_YEAR),
          Map.entry("weekyear", IsoFields.WEEK_BASED_YEAR),
          Map.entry("day", ChronoField.DAY_OF_MONTH),
          Map.entry("ordinalday", ChronoField.DAY_OF_YEAR),
          Map.entry("dayofweek", ChronoField.DAY_OF_WEEK),
          Map.entry("weekday", ChronoField.DAY_OF_WEEK),
          Map.entry("dayofquarter", IsoFields.DAY_OF_QUARTER),
          Map.entry("quarterday", IsoFields.DAY_OF_QUARTER),
          Map.entry("hour", ChronoField.HOUR_OF_DAY),
          Map.entry("minute", ChronoField.MINUTE_OF_HOUR),
          Map.entry("second", ChronoField.SECOND_OF_MINUTE),
          Map.entry("millisecond", ChronoField.MILLI_OF_SECOND),
          Map.entry("microsecond", ChronoField.MICRO_OF_SECOND),
          Map.entry("nanosecond", ChronoField.NANO_OF_SECOND),
          Map.entry("offsetseconds", ChronoField.OFFSET_SECONDS),
          Map.entry("epochseconds", ChronoField.INSTANT_SECONDS));

  private Components() {}

  public static Object of(Temporal value, String key) {
    String name = Strings.lowerAscii(key);
    try {
      TemporalField field = FIELDS.get(name);
      if (field != null) {
        return value.getLong(field);
      }
      return switch (name) {
        case "timezone" -> ZoneId.from(value).getId();
        case "offset" -> ZoneOffset.from(value).getId();
        case "offsetminutes" -> value.getLong(ChronoField.OFFSET_SECONDS) / 60;
        case "epochmillis" -> Instant.from(value).toEpochMilli();
        default -> throw missing(value, key);
      };
    } catch (DateTimeException | ArithmeticException _) {
      throw missing(value, key);
    }
  }

  public static Object of(CypherDuration value, String key) {
    long months = value.months();
    long seconds = value.seconds();
    long nanos = value.nanos();
    return switch (Strings.lowerAscii(key)) {
      case "years" -> months / 12;
      case "quarters" -> months / 3;
      case "months" -> months;
      case "weeks" -> value.days() / 7;
      case "days" -> value.days();
      case "hours" -> seconds / 3_600;
      case "minutes" -> seconds / 60;
      case "seconds" -> seconds;
      case "milliseconds" -> inFractions(value, 1_000);
      case "microseconds" -> inFractions(value, 1_000_000);
      case "nanoseconds" -> inFractions(value, CypherDuration.NANOS_PER_SECOND);
      case "quartersofyear" -> months / 3 % 4;
      case "monthsofyear" -> months % 12;
      case "monthsofquarter" -> months % 3;
      case "daysofweek" -> value.days() % 7;
      case "minutesofhour" -> seconds / 60 % 60;
      case "secondsofminute" -> seconds % 60;
      case "millisecondsofsecond" -> nanos / 1_000_000;
      case "microsecondsofsecond" -> nanos / 1_000;
      case "nanosecondsofsecond" -> nanos;
      default -> throw missing(value, key);
    };
  }

  private static long inFractions(CypherDuration value, int perSecond) {
    try {
      return Math.addExact(
          Math.multiplyExact(value.seconds(), perSecond),
          value.nanos() / (CypherDuration.NANOS_PER_SECOND / perSecond));
    } catch (ArithmeticException _) {
      throw new KeystoneException(ErrorCode.ARITHMETIC, "The duration is too long for that unit");
    }
  }

  private static KeystoneException missing(Object value, String key) {
    return new KeystoneException(
        ErrorCode.TYPE,
        GqlStatus.TEMPORAL_FIELD_NAME,
        "This " + ValueType.of(value).displayName() + " has no field " + key);
  }
}
