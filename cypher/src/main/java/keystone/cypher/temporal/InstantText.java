package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** Reads dates and times in ISO 8601's forms, with or without separators. */
public final class InstantText {
  private static final Pattern DATE =
      Pattern.compile(
          "(?<year>\\d{4}|[+-]\\d{1,9}(?=-|$))(?:"
              + "-?(?<month>\\d{2})(?:-?(?<day>\\d{2}))?"
              + "|-(?<shortMonth>\\d{1,2})(?:-(?<shortDay>\\d{1,2}))?"
              + "|-?W(?<week>\\d{2})(?:-?(?<dayOfWeek>\\d))?"
              + "|-?Q(?<quarter>\\d)(?:-?(?<dayOfQuarter>\\d{2}|(?<=-)\\d))?"
              + "|-?(?<ordinalDay>\\d{3}))?");
  private static final Pattern TIME =
      Pattern.compile(
          "T?(?<hour>\\d{2}|\\d(?!\\d))(?::?(?<minute>%1$s)(?::?(?<second>%1$s)"
                  .formatted("\\d{2}|(?<=:)\\d(?!\\d)")
              + "(?:[.,](?<fraction>\\d{1,9}))?)?)?"
              + "(?<offset>Z|[+-]\\d{2}(?::?\\d{2}){0,2})?(?:\\[(?<zone>[^]]+)])?",
          Pattern.CASE_INSENSITIVE);

  /** The zones' names, to be found in any letter case. */
  private static final Map<String, String> ZONE_IDS = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    ZoneId.getAvailableZoneIds().forEach(id -> ZONE_IDS.put(id, id));
    ZONE_IDS.put("Z", "Z");
  }

  private InstantText() {}

  public static Temporal parse(InstantType type, String text, Instant now) {
    String datePart = type.hasDate ? text : "";
    String timePart = type.hasDate ? "00" : text;
    int split = text.replace('t', 'T').indexOf('T');
    if (type.hasDate && type.hasTime && split >= 0) {
      datePart = text.substring(0, split);
      timePart = text.substring(split);
    }
    Matcher date = DATE.matcher(datePart);
    Matcher time = TIME.matcher(timePart);
    if ((type.hasDate && !date.matches())
        || !time.matches()
        || (!type.hasZone && (time.group("offset") != null || time.group("zone") != null))) {
      throw new KeystoneException(
          ErrorCode.SYNTAX,
          GqlStatus.INVALID_TEMPORAL,
          "Text cannot be parsed to a %s: \"%s\""
              .formatted(ValueType.valueOf(type.name()).displayName(), Strings.cut(text, 100)));
    }
    LocalDate day = type.hasDate ? date(date, now) : LocalDate.EPOCH;
    ZoneOffset offset =
        time.group("offset") == null
            ? null
            : ZoneOffset.of(time.group("offset").toUpperCase(Locale.ROOT));
    ZoneId named = time.group("zone") == null ? null : zone(time.group("zone"));
    if (named != null && !type.hasDate) {
      throw new DateTimeException("A time without a date takes an offset, not a named time zone");
    }
    LocalTime clock = fromText(() -> time(time));
    if (offset != null && named != null) {
      if (!named.getRules().isValidOffset(day.atTime(clock), offset)) {
        throw new BadField(
            GqlStatus.OUT_OF_RANGE,
            "%s does not have the offset %s at that time".formatted(named, offset));
      }
      return ZonedDateTime.ofStrict(day.atTime(clock), offset, named);
    }
    return type.assemble(
        day, clock, offset != null ? offset : named != null ? named : ZoneOffset.UTC, now);
  }

  /** As in Neo4j, a text that names no such day, time or zone is a syntax error. */
  private static <T> T fromText(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (DateTimeException e) {
      throw new BadField(ErrorCode.SYNTAX, GqlStatus.INVALID_DATA, String.valueOf(e.getMessage()));
    }
  }

  /** A zone by its name or its offset. */
  static ZoneId zone(Object name) {
    if (!(name instanceof String text)) {
      throw new BadField(
          ErrorCode.TYPE, GqlStatus.TEMPORAL_FIELD_VALUE, "A time zone must be a string");
    }
    String id = text.replace(' ', '_');
    return fromText(() -> ZoneId.of(ZONE_IDS.getOrDefault(id, id)));
  }

  private static LocalDate date(Matcher matcher, Instant now) {
    Map<String, Long> fields = new HashMap<>();
    for (String group : matcher.namedGroups().keySet()) {
      if (matcher.group(group) != null) {
        fields.put(group.replace("short", ""), Long.valueOf(matcher.group(group)));
      }
    }
    LocalDate date =
        (LocalDate) fromText(() -> InstantBuilder.fromMap(InstantType.DATE, fields, now));
    // A map's 53rd week or 92nd day may run on into the next year or quarter. A text's may not.
    for (String name : List.of("week", "dayOfQuarter")) {
      Long given = fields.get(name);
      if (given != null && !given.equals(Components.of(date, name))) {
        throw new DateTimeException("Invalid value for " + name + ": " + given);
      }
    }
    return date;
  }

  private static LocalTime time(Matcher matcher) {
    String fraction = Objects.requireNonNullElse(matcher.group("fraction"), "");
    return LocalTime.of(
        number(matcher.group("hour")),
        number(matcher.group("minute")),
        number(matcher.group("second")),
        number(fraction + "0".repeat(9 - fraction.length())));
  }

  private static int number(@Nullable String digits) {
    return digits == null ? 0 : Integer.parseInt(digits);
  }
}
