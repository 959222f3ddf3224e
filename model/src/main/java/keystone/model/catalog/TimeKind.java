package keystone.model.catalog;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The kinds of value by which an edge can expire. The ordinals are stored, so new ones go last. */
public enum TimeKind {
  INTEGER("integers"),
  /** JavaScript's driver sends every plain number as a float. */
  WHOLE_FLOAT("whole floats"),
  FRACTIONAL_FLOAT("floats with a fraction"),
  DATETIME("datetimes"),
  LOCAL_DATETIME("localdatetimes"),
  DATE("dates");

  public static final Set<TimeKind> ALL = Set.of(values());

  private final String plural;

  TimeKind(String plural) {
    this.plural = plural;
  }

  /** Null for a value that is no time. Nor is a float beyond the range of integers one. */
  public static @Nullable TimeKind of(@Nullable Object value) {
    return switch (value) {
      case Long _ -> INTEGER;
      case Double number when Math.abs(number) < 0x1p63 ->
          number == Math.rint(number) ? WHOLE_FLOAT : FRACTIONAL_FLOAT;
      case ZonedDateTime _ -> DATETIME;
      case LocalDateTime _ -> LOCAL_DATETIME;
      case LocalDate _ -> DATE;
      case null, default -> null;
    };
  }

  /** The kinds that expired before format 4, where whole floats were a choice. */
  static Set<TimeKind> ofEarlierReleases(boolean wholeFloats) {
    return wholeFloats ? Set.of(INTEGER, WHOLE_FLOAT, DATETIME) : Set.of(INTEGER, DATETIME);
  }

  public String plural() {
    return plural;
  }

  /** A number counts in a unit of the user's choice, and the other kinds in seconds since 1970. */
  public boolean isNumber() {
    return this == INTEGER || this == WHOLE_FLOAT || this == FRACTIONAL_FLOAT;
  }
}
