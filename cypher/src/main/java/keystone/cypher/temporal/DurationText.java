package keystone.cypher.temporal;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.CypherDuration;

/** Reads a duration in ISO 8601's forms: {@code P1Y2M3DT4H} or {@code P0001-02-03T04:00:00}. */
public final class DurationText {
  private static final String AMOUNT = "[+-]?\\d{1,19}(?:[.,]\\d{1,19})?";
  private static final Pattern BY_UNITS =
      Pattern.compile(
          ("[+-]?P(?=.)(?:(?<years>#)Y)?(?:(?<months>#)M)?(?:(?<weeks>#)W)?(?:(?<days>#)D)?"
                  + "(?:T(?=.)(?:(?<hours>#)H)?(?:(?<minutes>#)M)?(?:(?<seconds>#)S)?)?")
              .replace("#", AMOUNT),
          Pattern.CASE_INSENSITIVE);
  private static final Pattern LIKE_A_DATE =
      Pattern.compile(
          "[+-]?P(?=.)(?:(?<years>\\d{4})-?(?<months>\\d{2})-?(?<days>\\d{2}))?"
              + "(?:T(?<hours>\\d{2}):?(?<minutes>\\d{2})(?::?(?<seconds>\\d{2}(?:[.,]\\d{1,9})?))?)?");

  private DurationText() {}

  public static CypherDuration parse(String text) {
    Matcher matcher = BY_UNITS.matcher(text);
    if (!matcher.matches()) {
      matcher = LIKE_A_DATE.matcher(text);
    }
    if (!matcher.matches()) {
      throw new KeystoneException(
          ErrorCode.SYNTAX,
          GqlStatus.INVALID_TEMPORAL,
          "Text cannot be parsed to a Duration: \"%s\"".formatted(Strings.cut(text, 100)));
    }
    Map<String, BigDecimal> amounts = new HashMap<>();
    for (String unit : matcher.namedGroups().keySet()) {
      String amount = matcher.group(unit);
      if (amount != null) {
        amounts.put(unit, new BigDecimal(amount.replace(',', '.')));
      }
    }
    CypherDuration duration = Durations.fromMap(amounts);
    return text.startsWith("-") ? duration.negated() : duration;
  }
}
