package keystone.query.procedure;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeKind;
import keystone.model.catalog.TimePoint;
import keystone.model.catalog.TimeProperty;
import keystone.model.value.CypherDuration;
import keystone.query.batch.Columns;
import keystone.query.graph.ExpiryChange;
import org.jspecify.annotations.Nullable;

/** The arguments and results of the procedures that make edges expire. */
final class ExpiryProcedures {
  private static final String UNIT = "unit";
  private static final String DROP_LATE_EDGES = "dropLateEdges";
  private static final String ALLOW_OTHER_TIMES = "allowOtherTimes";
  private static final List<String> OPTIONS = List.of(UNIT, DROP_LATE_EDGES, ALLOW_OTHER_TIMES);

  private ExpiryProcedures() {}

  static ExpiryChange retention(List<@Nullable Object> arguments) {
    String type = Procedures.name(arguments.get(0));
    String property = Procedures.name(arguments.get(1));
    Map<?, ?> options = arguments.size() > 3 ? options(arguments.get(3)) : Map.of();
    Retention.Unit unit =
        options.containsKey(UNIT) ? unit(options.get(UNIT)) : Retention.Unit.SECONDS;
    return switch (arguments.get(2)) {
      case null -> new ExpiryChange.Stop(type, property);
      case CypherDuration length ->
          new ExpiryChange.Retain(
              type,
              property,
              seconds(length),
              unit,
              flag(options, DROP_LATE_EDGES),
              flag(options, ALLOW_OTHER_TIMES));
      case Object other -> throw Columns.mismatch("a duration, or null", other);
    };
  }

  static ExpiryChange cutoff(List<@Nullable Object> arguments) {
    String type = Procedures.name(arguments.get(0));
    String property = Procedures.name(arguments.get(1));
    Object time = arguments.get(2);
    TimeKind kind = TimeKind.of(time);
    if (time == null || kind == null) {
      throw Columns.mismatch("a number, a date, a localdatetime or a datetime", time);
    }
    TimePoint cutoff = TimePoint.of(time instanceof LocalDate date ? date.atStartOfDay() : time);
    return new ExpiryChange.Before(type, property, kind, cutoff);
  }

  static boolean expires(TimeProperty time) {
    return time.expires();
  }

  static List<?> describe(TimeProperty time, Catalog catalog) {
    Retention retention = time.retention();
    Expiry expiry = time.cutoffs().current();
    return Arrays.asList(
        catalog.types().name(time.type()),
        catalog.properties().name(time.property()),
        retention == null ? null : duration(retention.seconds()),
        retention == null ? null : retention.unit().label(),
        expiry == null || expiry.integersBefore() == Expiry.NEVER ? null : expiry.integersBefore(),
        expiry == null || expiry.secondsBefore() == Expiry.NEVER
            ? null
            : dateTime(expiry.cutoff(TimeKind.DATETIME)),
        retention == null ? null : retention.rules().dropsLateEdges(),
        retention == null ? null : retention.rules().allowsOtherTimes(),
        time.keptKinds().stream().map(TimeKind::plural).toList());
  }

  private static ZonedDateTime dateTime(TimePoint time) {
    return Instant.ofEpochSecond(time.whole(), time.nanos()).atZone(ZoneOffset.UTC);
  }

  /** A unit may stand for the map that holds only it. */
  private static Map<?, ?> options(@Nullable Object argument) {
    if (!(argument instanceof Map<?, ?> options)) {
      return Collections.singletonMap(UNIT, argument);
    }
    for (Object key : options.keySet()) {
      if (!OPTIONS.contains(key)) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT, "A retention has no option '%s', only %s".formatted(key, OPTIONS));
      }
    }
    return options;
  }

  private static boolean flag(Map<?, ?> options, String name) {
    return switch (options.get(name)) {
      case null -> false;
      case Boolean flag -> flag;
      case Object other -> throw Columns.mismatch("a boolean for " + name, other);
    };
  }

  private static CypherDuration duration(long seconds) {
    return new CypherDuration(
        0, seconds / CypherDuration.SECONDS_PER_DAY, seconds % CypherDuration.SECONDS_PER_DAY, 0);
  }

  /** A fraction of a second is rounded up, so that nothing expires early. */
  private static long seconds(CypherDuration length) {
    double seconds =
        (double) length.days() * CypherDuration.SECONDS_PER_DAY
            + (double) length.seconds()
            + Integer.signum(length.nanos());
    if (length.months() != 0 || seconds < 1 || seconds > (double) Retention.MAX_SECONDS) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A retention is from a second to 36,525 days. Give it without months or years, whose lengths vary");
    }
    return (long) seconds;
  }

  private static Retention.Unit unit(@Nullable Object value) {
    return Arrays.stream(Retention.Unit.values())
        .filter(unit -> unit.label().equals(value))
        .findAny()
        .orElseThrow(() ->
            new KeystoneException(
                ErrorCode.ARGUMENT,
                "The unit must be one of "
                    + Arrays.stream(Retention.Unit.values()).map(Retention.Unit::label).toList()));
  }
}
