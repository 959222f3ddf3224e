package keystone.cypher.function;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.Map;
import keystone.cypher.temporal.BadField;
import keystone.cypher.temporal.Between;
import keystone.cypher.temporal.DurationText;
import keystone.cypher.temporal.Durations;
import keystone.cypher.temporal.InstantBuilder;
import keystone.cypher.temporal.InstantText;
import keystone.cypher.temporal.InstantType;
import keystone.cypher.temporal.Truncation;
import keystone.model.GqlStatus;

/** Routes the functions that make dates, times and durations. */
final class TemporalFunctions {
  private TemporalFunctions() {}

  static Object apply(ScalarFunction function, Object[] arguments, Environment clock) {
    try {
      return call(function, arguments, clock);
    } catch (DateTimeException e) {
      throw BadField.asError(e);
    } catch (ArithmeticException e) {
      throw Errors.arithmetic(GqlStatus.DURATION_OVERFLOW, e);
    }
  }

  private static Object call(ScalarFunction function, Object[] arguments, Environment clock) {
    return switch (function) {
      case TIMESTAMP -> clock.statementTime().toEpochMilli();
      case FROM_EPOCH ->
          Instant.ofEpochSecond(
                  (Long) arguments[0],
                  ChronoField.NANO_OF_SECOND.checkValidValue((Long) arguments[1]))
              .atZone(ZoneOffset.UTC);
      case FROM_EPOCH_MILLIS -> Instant.ofEpochMilli((Long) arguments[0]).atZone(ZoneOffset.UTC);
      case DURATION ->
          switch (arguments[0]) {
            case String text -> DurationText.parse(text);
            case Map<?, ?> amounts -> Durations.fromMap(amounts);
            default -> arguments[0];
          };
      case DURATION_BETWEEN -> Between.of(arguments[0], arguments[1]).inAllUnits();
      case DURATION_IN_MONTHS -> Between.of(arguments[0], arguments[1]).inMonths();
      case DURATION_IN_DAYS -> Between.of(arguments[0], arguments[1]).inDays();
      case DURATION_IN_SECONDS -> Between.of(arguments[0], arguments[1]).inSeconds();
      default -> instant(function.signature(), arguments, clock);
    };
  }

  /** A function such as {@code date} or {@code date.truncate}, for any of the five types. */
  private static Temporal instant(Signature signature, Object[] arguments, Environment clock) {
    InstantType type = InstantType.of(signature.result());
    Object first = arguments.length > 0 ? arguments[0] : null;
    return switch (signature.name().substring(signature.name().indexOf('.') + 1)) {
      case "transaction" -> type.at(clock.transactionTime(), first);
      case "statement" -> type.at(clock.statementTime(), first);
      case "realtime" -> type.at(clock.realTime(), first);
      case "truncate" ->
          Truncation.truncate(
              type,
              (String) arguments[0],
              arguments.length > 1 ? (Temporal) arguments[1] : type.at(clock.statementTime(), null),
              arguments.length > 2 ? (Map<?, ?>) arguments[2] : Map.of(),
              clock.statementTime());
      default ->
          switch (first) {
            case null -> type.at(clock.statementTime(), null);
            case String text -> InstantText.parse(type, text, clock.statementTime());
            case Map<?, ?> fields -> InstantBuilder.fromMap(type, fields, clock.statementTime());
            default ->
                InstantBuilder.fromMap(type, Map.of(type.selector(), first), clock.statementTime());
          };
    };
  }
}
