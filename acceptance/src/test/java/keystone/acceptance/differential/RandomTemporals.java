package keystone.acceptance.differential;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Calls of the functions that build, parse, truncate and subtract dates and times. Their values lie
 * where calendars and clocks are irregular. They are parameters, so that few plans are needed.
 */
final class RandomTemporals {
  /** A statement that returns one value. */
  record Call(String text, Map<String, @Nullable Object> parameters) {}

  private static final List<String> TYPES =
      List.of("date", "date", "datetime", "datetime", "localdatetime", "time", "localtime");
  private static final List<List<String>> CALENDARS =
      List.of(
          List.of("year", "month", "day"),
          List.of("year", "week", "dayOfWeek"),
          List.of("year", "quarter", "dayOfQuarter"),
          List.of("year", "ordinalDay"));
  private static final List<String> CLOCK = List.of("hour", "minute", "second");
  private static final List<String> FRACTIONS = List.of("millisecond", "microsecond", "nanosecond");
  private static final List<String> DATE_UNITS =
      List.of("millennium", "century", "decade", "year", "weekYear", "quarter", "month", "week");
  private static final List<String> TIME_UNITS =
      List.of("hour", "minute", "second", "millisecond", "microsecond");

  private final Dice dice;
  private final String type;
  private final boolean hasDate;
  private final boolean hasTime;

  private RandomTemporals(Dice dice) {
    this.dice = dice;
    this.type = dice.of(TYPES);
    this.hasDate = type.contains("date");
    this.hasTime = type.contains("time");
  }

  static Call generate(Dice dice) {
    RandomTemporals calls = new RandomTemporals(dice);
    return switch (dice.below(20)) {
      case 0, 1, 2 -> call(calls.type + "($a)", calls.fields(90));
      case 3, 4, 5, 6, 7, 8 -> call(calls.type + "($a)", calls.fromOthers());
      case 9, 10, 11, 12, 13, 14 -> calls.truncation();
      case 15, 16 -> call(calls.type + "($a)", dice.percent(90) ? calls.text() : calls.any());
      case 17, 18 ->
          call(
              "duration.%s($a, $b)"
                  .formatted(dice.of("between", "inMonths", "inDays", "inSeconds")),
              calls.any(),
              calls.any());
      default ->
          call(
              "$a %s duration($b)".formatted(dice.of("+", "-")),
              calls.any(),
              dice.of("P1M", "P1Y2M3DT4H5M6.7S", "PT-0.5S", "P1D", "PT36H", "P-1DT25H", "P0.5M"));
    };
  }

  private static Call call(String expression, Object... arguments) {
    Map<String, @Nullable Object> parameters = new HashMap<>();
    for (int i = 0; i < arguments.length; i++) {
      parameters.put(List.of("a", "b", "c").get(i), arguments[i]);
    }
    return new Call("RETURN toString(%s) AS v".formatted(expression), parameters);
  }

  private Call truncation() {
    List<String> units = new ArrayList<>(List.of("day"));
    units.addAll(hasDate || dice.percent(5) ? DATE_UNITS : List.of());
    units.addAll(hasTime || dice.percent(5) ? TIME_UNITS : List.of());
    return call(
        type + ".truncate($a, $b, $c)",
        dice.of(units),
        hasDate ? withDate() : withTime(),
        fields(25));
  }

  private Map<String, @Nullable Object> fromOthers() {
    Map<String, @Nullable Object> fields = fields(40);
    if (type.equals("datetime") && dice.percent(15)) {
      fields.put(dice.of("epochSeconds", "epochMillis"), dice.of(List.of(0L, -1L, 1729992600L)));
    } else if (dice.percent(hasDate && hasTime ? 40 : 3)) {
      fields.put("datetime", withDate());
    } else {
      if (dice.percent(hasDate ? 90 : 3)) {
        fields.put("date", withDate());
      }
      if (dice.percent(hasTime ? 80 : 3)) {
        fields.put("time", withTime());
      }
    }
    return fields;
  }

  /** Takes the chance of each field. Never nothing or a zone alone, which ask for the clock. */
  private Map<String, @Nullable Object> fields(int chance) {
    List<String> names = new ArrayList<>();
    if (hasDate || dice.percent(3)) {
      dice.of(CALENDARS).stream().filter(_ -> dice.percent(chance)).forEach(names::add);
    }
    if (dice.percent(hasTime ? 70 : 3)) {
      CLOCK.stream().filter(_ -> dice.percent(chance)).forEach(names::add);
      FRACTIONS.stream().filter(_ -> dice.percent(25)).forEach(names::add);
    }
    if (dice.percent(5) || (names.isEmpty() && chance > 25)) {
      names.add(hasDate ? dice.of(dice.of(CALENDARS)) : dice.of(CLOCK));
    }
    if (dice.percent(type.equals("time") || type.equals("datetime") ? 40 : 3)) {
      names.add("timezone");
    }
    Map<String, @Nullable Object> fields = new HashMap<>();
    names.forEach(name -> fields.put(name, dice.percent(2) ? odd() : valueOf(name)));
    // Neo4j takes the year 0 for one that is null, or missing beside an ordinal day. Keystone
    // refuses both.
    if (fields.containsKey("year") || fields.containsKey("ordinalDay")) {
      fields.putIfAbsent("year", 2024);
    }
    return fields;
  }

  private @Nullable Object odd() {
    return dice.percent(30) ? null : dice.of(List.<Object>of(0, -1, 13, 24, 60, 1000, 1.0, "1"));
  }

  private Object valueOf(String field) {
    return dice.<Object>of(
        switch (field) {
          case "year" -> List.of(2020, 2021, 2023, 2024, 2026, -4);
          case "month" -> List.of(1, 2, 3, 10, 12);
          case "day" -> List.of(1, 15, 27, 29, 30, 31);
          case "week" -> List.of(1, 10, 43, 52, 53);
          case "dayOfWeek" -> List.of(1, 3, 7);
          case "quarter" -> List.of(1, 2, 3, 4);
          case "dayOfQuarter" -> List.of(1, 45, 90, 91, 92);
          case "ordinalDay" -> List.of(1, 60, 301, 365, 366);
          case "hour" -> List.of(0, 2, 23);
          case "minute", "second" -> List.of(0, 30, 59);
          case "millisecond" -> List.of(0, 5, 999);
          case "microsecond", "nanosecond" -> List.of(0, 7, 999, 123456);
          default -> List.of("Z", "+05:00", "-11:30", "Europe/Stockholm", "America/Sao_Paulo");
        });
  }

  private String text() {
    String date =
        dice.of("2024", "2021", "+12024", "-0004")
            + dice.of(
                "", "-02", "02", "-2-9", "-02-29", "1027", "-10-27", "-03-31", "-13", "-W53",
                "W537", "-W01-1", "-W10-8", "-Q1", "Q191", "-Q2-92", "-Q4-9", "-366", "060");
    String time =
        dice.of("02", "2", "0230", "02:30", "2:3", "2:30:5", "023005.5", "23:59:59,999999999", "24")
            + dice.maybe(40, dice.of("Z", "+01", "+0200", "+01:00", "-11:30", "+01:00:30", "+19"))
            + dice.maybe(25, dice.of("[Europe/Stockholm]", "[UTC]", "[Nowhere]"));
    return hasDate ? date + dice.maybe(hasTime ? 85 : 5, "T" + time) : dice.maybe(20, "T") + time;
  }

  private Temporal any() {
    return dice.percent(60) ? withDate() : withTime();
  }

  private Temporal withDate() {
    return dice.percent(30) ? date() : dice.percent(4) ? time() : withBoth();
  }

  private Temporal withTime() {
    return switch (dice.below(5)) {
      case 0 -> time();
      case 1 -> time().atOffset(ZoneOffset.of(dice.of("Z", "+01:00", "-11:30")));
      default -> dice.percent(4) ? date() : withBoth();
    };
  }

  private Temporal withBoth() {
    if (dice.percent(35)) {
      return date().atTime(time());
    }
    ZoneId zone =
        ZoneId.of(
            dice.of("Z", "-11:30", "Europe/Stockholm", "Europe/Stockholm", "Pacific/Honolulu"));
    ZonedDateTime value = ZonedDateTime.of(date(), time(), zone);
    return dice.percent(50) ? value.withLaterOffsetAtOverlap() : value;
  }

  private LocalDate date() {
    return LocalDate.parse(
        dice.of(
            "2024-02-29",
            "2021-01-01",
            "2020-12-31",
            "2024-12-30",
            "2023-01-01",
            "2024-01-31",
            "2024-03-30",
            "2024-03-31",
            "2024-10-27",
            "2024-10-27",
            "2024-05-31",
            "-0005-03-01"));
  }

  private LocalTime time() {
    return LocalTime.parse(
        dice.of("00:00", "02:30", "02:30:05.5", "12:31:14.645876123", "23:59:59.999999999"));
  }
}
