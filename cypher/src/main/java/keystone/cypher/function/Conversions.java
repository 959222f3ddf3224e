package keystone.cypher.function;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.value.CypherDuration;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/** Conversions between simple types. Each gives null for a value that it cannot convert. */
public final class Conversions {
  private static final int MAX_NUMBER_CHARS = 1_000;
  private static final Pattern UNDERSCORE = Pattern.compile("(?<=\\p{XDigit})_(?=\\p{XDigit})");
  private static final Pattern OTHER_BASE = Pattern.compile("(-?)0([xo])(\\p{XDigit}{1,32})");

  private Conversions() {}

  static @Nullable Boolean toBoolean(Object value) {
    return switch (value) {
      case Boolean truth -> truth;
      case Long number -> number != 0;
      case String text when text.trim().equalsIgnoreCase("true") -> true;
      case String text when text.trim().equalsIgnoreCase("false") -> false;
      default -> null;
    };
  }

  /** Drops any fraction. Text that holds too large a number is an error unless {@code lenient}. */
  static @Nullable Long toInteger(Object value, boolean lenient) {
    return switch (value) {
      case Number number -> number.longValue();
      case Boolean truth -> truth ? 1L : 0L;
      case String text when text.length() <= MAX_NUMBER_CHARS -> parseInteger(text, lenient);
      default -> null;
    };
  }

  private static @Nullable Long parseInteger(String text, boolean lenient) {
    BigDecimal number;
    try {
      number = new BigDecimal(decimal(text));
    } catch (NumberFormatException _) {
      return null;
    }
    if (number.abs().compareTo(BigDecimal.ONE) < 0) {
      return 0L;
    }
    if (number.compareTo(BigDecimal.valueOf(Long.MIN_VALUE)) >= 0
        && number.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0) {
      return number.longValue();
    }
    if (lenient) {
      return null;
    }
    throw new KeystoneException(
        ErrorCode.TYPE, GqlStatus.OUT_OF_RANGE, "The integer " + text + " is too large");
  }

  static @Nullable Double toFloat(Object value) {
    try {
      return switch (value) {
        case Number number -> number.doubleValue();
        case String text ->
            Double.valueOf(text.length() <= MAX_NUMBER_CHARS ? decimal(text) : text);
        default -> null;
      };
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Rewrites the forms that only Cypher's literals have, such as 1_000, 0x1F and 0o17. */
  private static String decimal(String text) {
    String plain = UNDERSCORE.matcher(text.trim()).replaceAll("");
    Matcher other = OTHER_BASE.matcher(plain);
    if (!other.matches()) {
      return plain;
    }
    return other.group(1) + new BigInteger(other.group(3), other.group(2).equals("o") ? 8 : 16);
  }

  /** What {@code toString()} gives. */
  public static @Nullable String toText(Object value) {
    return switch (value) {
      case String _, Number _, Boolean _, CypherDuration _, LocalDate _, Point _ ->
          value.toString();
      case LocalTime time -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case OffsetTime time -> DateTimeFormatter.ISO_OFFSET_TIME.format(time);
      case LocalDateTime local -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(local);
      case ZonedDateTime zoned -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(zoned);
      default -> null;
    };
  }
}
