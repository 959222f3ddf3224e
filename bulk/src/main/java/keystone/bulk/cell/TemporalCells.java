package keystone.bulk.cell;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.regex.Pattern;
import keystone.cypher.temporal.DurationText;
import keystone.cypher.temporal.InstantText;
import keystone.cypher.temporal.InstantType;
import keystone.model.KeystoneException;

/** Reads dates, times and durations as Cypher does, and also as SQL writes them, with a space. */
final class TemporalCells {
  private static final Pattern SPACE_BEFORE_TIME = Pattern.compile("(?<=\\d) (?=\\d)");

  private TemporalCells() {}

  static String withT(String text) {
    return SPACE_BEFORE_TIME.matcher(text).replaceFirst("T");
  }

  static Object parse(ScalarType type, String text) {
    try {
      return type == ScalarType.DURATION
          ? DurationText.parse(text)
          : InstantText.parse(
              InstantType.valueOf(
                  type.name().replace("LOCAL", "LOCAL_").replace("DATETIME", "DATE_TIME")),
              withT(text),
              Instant.EPOCH);
    } catch (KeystoneException e) {
      throw new DateTimeException(e.getMessage(), e);
    }
  }
}
