package keystone.cypher.temporal;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.GqlStatus;
import keystone.model.value.CypherDuration;

/**
 * Builds and scales durations, and adds them to dates and times. The arithmetic is decimal. A
 * fraction of a month or a day spills into the next smaller part, at that unit's average length.
 */
public final class Durations {
  private static final BigDecimal MONTH_SECONDS =
      BigDecimal.valueOf(CypherDuration.SECONDS_PER_MONTH);
  private static final BigDecimal DAY_SECONDS = BigDecimal.valueOf(CypherDuration.SECONDS_PER_DAY);

  private Durations() {}

  /** {@code duration({days: 1.5, minutes: 3})}. A null is left out, and some field must remain. */
  public static CypherDuration fromMap(Map<?, ?> map) {
    Fields fields = Fields.withoutNulls(map);
    if (fields.size() == 0) {
      throw new DateTimeException("A duration needs at least one field that is not null");
    }
    BigDecimal months =
        take(fields, "years", "12")
            .add(take(fields, "quarters", "3"))
            .add(take(fields, "months", "1"));
    BigDecimal days = take(fields, "weeks", "7").add(take(fields, "days", "1"));
    BigDecimal seconds =
        take(fields, "hours", "3600")
            .add(take(fields, "minutes", "60"))
            .add(take(fields, "seconds", "1"))
            .add(take(fields, "milliseconds", "1e-3"))
            .add(take(fields, "microseconds", "1e-6"))
            .add(take(fields, "nanoseconds", "1e-9"));
    fields.finish(GqlStatus.DURATION_FIELD_NAME);
    return quotient(months, days, seconds, BigDecimal.ONE);
  }

  public static CypherDuration multiply(CypherDuration duration, Number factor) {
    return scale(duration, decimal(factor), BigDecimal.ONE);
  }

  public static CypherDuration divide(CypherDuration duration, Number divisor) {
    return scale(duration, BigDecimal.ONE, decimal(divisor));
  }

  /** The average of so many durations. As in Neo4j, its hours are carried unless negative. */
  public static CypherDuration average(CypherDuration sum, long count) {
    CypherDuration mean = divide(sum, count);
    long days = Math.max(0, mean.seconds() / CypherDuration.SECONDS_PER_DAY);
    return CypherDuration.of(
        mean.months(),
        Math.addExact(mean.days(), days),
        mean.seconds() - days * CypherDuration.SECONDS_PER_DAY,
        mean.nanos());
  }

  /** A date takes whole days from the seconds. A time ignores months and days, and wraps around. */
  public static Temporal addTo(Temporal value, CypherDuration duration) {
    Temporal result = value;
    if (value.isSupported(ChronoUnit.DAYS)) {
      result =
          result.plus(duration.months(), ChronoUnit.MONTHS).plus(duration.days(), ChronoUnit.DAYS);
    }
    if (value.isSupported(ChronoUnit.SECONDS)) {
      return result.plus(Duration.ofSeconds(duration.seconds(), duration.nanos()));
    }
    long wholeSeconds =
        duration.seconds() + (duration.seconds() < 0 && duration.nanos() > 0 ? 1 : 0);
    return result.plus(wholeSeconds / CypherDuration.SECONDS_PER_DAY, ChronoUnit.DAYS);
  }

  private static CypherDuration scale(
      CypherDuration duration, BigDecimal factor, BigDecimal divisor) {
    BigDecimal seconds =
        BigDecimal.valueOf(duration.seconds()).add(BigDecimal.valueOf(duration.nanos(), 9));
    return quotient(
        BigDecimal.valueOf(duration.months()).multiply(factor),
        BigDecimal.valueOf(duration.days()).multiply(factor),
        seconds.multiply(factor),
        divisor);
  }

  /** Divides each part, and carries what is left of it down before dividing the next. */
  private static CypherDuration quotient(
      BigDecimal months, BigDecimal days, BigDecimal seconds, BigDecimal divisor) {
    BigDecimal[] wholeMonths = months.divideAndRemainder(divisor);
    BigDecimal[] wholeDays =
        days.multiply(DAY_SECONDS)
            .add(wholeMonths[1].multiply(MONTH_SECONDS))
            .divideAndRemainder(divisor.multiply(DAY_SECONDS));
    BigDecimal[] wholeSeconds =
        seconds
            .add(wholeDays[1])
            .divide(divisor, 9, RoundingMode.DOWN)
            .divideAndRemainder(BigDecimal.ONE);
    return CypherDuration.of(
        wholeMonths[0].longValueExact(),
        wholeDays[0].longValueExact(),
        wholeSeconds[0].longValueExact(),
        wholeSeconds[1].movePointRight(9).longValueExact());
  }

  private static BigDecimal take(Fields fields, String name, String unit) {
    return switch (fields.take(name)) {
      case null -> BigDecimal.ZERO;
      case Number amount -> decimal(amount).multiply(new BigDecimal(unit));
      default ->
          throw new BadField(
              ErrorCode.TYPE,
              GqlStatus.DURATION_FIELD_VALUE,
              "The field " + name + " must be a number");
    };
  }

  private static BigDecimal decimal(Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new ArithmeticException("A duration must be finite");
    }
    return new BigDecimal(number.toString());
  }
}
