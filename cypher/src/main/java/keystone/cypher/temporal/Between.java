package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import keystone.model.value.CypherDuration;

/** The time from one value to another. Each takes from the other any date or zone that it lacks. */
public final class Between {
  // As it was given. Months and days are added to it before it takes the other's zone.
  private final Temporal start;
  private final Temporal from;
  private final Temporal to;
  // How many of the two values came with a date.
  private final int dates;

  private Between(Object from, Object to) {
    Parts first = Parts.of(from);
    Parts second = Parts.of(to);
    this.start = (Temporal) from;
    this.from = complete(from, second);
    this.to = complete(to, first);
    this.dates = (first.date() == null ? 0 : 1) + (second.date() == null ? 0 : 1);
  }

  public static Between of(Object from, Object to) {
    return new Between(from, to);
  }

  private static Temporal complete(Object value, Parts other) {
    if (value instanceof ZonedDateTime whole) {
      return whole;
    }
    Parts own = Parts.of(value);
    LocalDate date = own.date() != null ? own.date() : other.date();
    ZoneId zone = own.zone() != null ? own.zone() : other.zone();
    LocalDateTime local = own.timeOrMidnight().atDate(date == null ? LocalDate.EPOCH : date);
    return zone == null ? local : local.atZone(zone);
  }

  /** Whole months, then whole days, then the rest. */
  public CypherDuration inAllUnits() {
    if (dates < 2) {
      return inSeconds();
    }
    long months = from.until(to, ChronoUnit.MONTHS);
    Temporal afterMonths = start.plus(months, ChronoUnit.MONTHS);
    long days = of(afterMonths, to).count(ChronoUnit.DAYS);
    return new CypherDuration(months, days, 0, 0)
        .plus(of(afterMonths.plus(days, ChronoUnit.DAYS), to).inSeconds());
  }

  public CypherDuration inMonths() {
    return new CypherDuration(count(ChronoUnit.MONTHS), 0, 0, 0);
  }

  public CypherDuration inDays() {
    return new CypherDuration(0, count(ChronoUnit.DAYS), 0, 0);
  }

  private long count(ChronoUnit unit) {
    if (dates == 0) {
      throw new DateTimeException("Cannot count days or months between values that are only times");
    }
    return from.until(to, unit);
  }

  public CypherDuration inSeconds() {
    Duration exact = Duration.between(from, to);
    long seconds = exact.toSeconds();
    return CypherDuration.of(0, 0, seconds, exact.toNanosPart());
  }
}
