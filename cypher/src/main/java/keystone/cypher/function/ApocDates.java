package keystone.cypher.function;

import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import keystone.model.Strings;
import org.jspecify.annotations.Nullable;

/** {@code apoc.date.convertFormat}, whose formats are Java's patterns or have names. */
final class ApocDates {
  private static final int MAX_PATTERN_CHARS = 256;
  private static final Map<String, DateTimeFormatter> NAMED = new HashMap<>();

  static {
    NAMED.put("basic_iso_date", DateTimeFormatter.BASIC_ISO_DATE);
    NAMED.put("iso_date", DateTimeFormatter.ISO_DATE);
    NAMED.put("iso_date_time", DateTimeFormatter.ISO_DATE_TIME);
    NAMED.put("iso_instant", DateTimeFormatter.ISO_INSTANT);
    NAMED.put("iso_local_date", DateTimeFormatter.ISO_LOCAL_DATE);
    NAMED.put("iso_local_date_time", DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    NAMED.put("iso_local_time", DateTimeFormatter.ISO_LOCAL_TIME);
    NAMED.put("iso_offset_date", DateTimeFormatter.ISO_OFFSET_DATE);
    NAMED.put("iso_offset_date_time", DateTimeFormatter.ISO_OFFSET_DATE_TIME);
    NAMED.put("iso_offset_time", DateTimeFormatter.ISO_OFFSET_TIME);
    NAMED.put("iso_ordinal_date", DateTimeFormatter.ISO_ORDINAL_DATE);
    NAMED.put("iso_time", DateTimeFormatter.ISO_TIME);
    NAMED.put("iso_week_date", DateTimeFormatter.ISO_WEEK_DATE);
    NAMED.put("iso_zoned_date_time", DateTimeFormatter.ISO_ZONED_DATE_TIME);
    NAMED.put("rfc_1123_date_time", DateTimeFormatter.RFC_1123_DATE_TIME);
    name("year", "yyyy");
    name("year_month", "yyyy-MM");
    name("year_month_day", "yyyy-MM-dd");
    Map.of(
            "hour",
            "HH",
            "hour_minute",
            "HH:mm",
            "hour_minute_second",
            "HH:mm:ss",
            "hour_minute_second_millis",
            "HH:mm:ss.SSS",
            "hour_minute_second_fraction",
            "HH:mm:ss.SSS")
        .forEach((name, clock) -> {
          name(name, clock);
          name("date_" + name, "yyyy-MM-dd'T'" + clock);
        });
    nameWithBasic("date", "yyyy-MM-dd");
    nameWithBasic("ordinal_date", "yyyy-DDD");
    Map.of("", "", "t_", "'T'", "date_", "yyyy-MM-dd'T'", "ordinal_date_", "yyyy-DDD'T'")
        .forEach((name, day) -> {
          nameWithBasic(name + "time", day + "HH:mm:ss.SSSZ");
          nameWithBasic(name + "time_no_millis", day + "HH:mm:ssZ");
        });
  }

  private ApocDates() {}

  static @Nullable Object convertFormat(Apoc call) {
    String text = call.optional(0, String.class, "");
    if (text.isEmpty()) {
      return null;
    }
    try {
      return format(call, call.optional(2, String.class, "date"))
          .format(format(call, call.text(1)).parse(text));
    } catch (DateTimeException | IllegalArgumentException | ArithmeticException e) {
      throw call.failure(e.getMessage());
    }
  }

  private static DateTimeFormatter format(Apoc call, String written) {
    if (written.length() > MAX_PATTERN_CHARS) {
      throw call.failure("a pattern may have at most " + MAX_PATTERN_CHARS + " characters");
    }
    DateTimeFormatter named = NAMED.get(Strings.lowerAscii(written));
    return named != null ? named : DateTimeFormatter.ofPattern(written, Locale.ENGLISH);
  }

  private static void name(String name, String pattern) {
    NAMED.put(name, DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH));
  }

  /** The basic form has no separators. */
  private static void nameWithBasic(String name, String pattern) {
    name(name, pattern);
    name("basic_" + name, pattern.replaceAll("[-:]", ""));
  }
}
