package keystone.query.procedure;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keystone.cypher.ast.Procedure.Access;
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

/** The procedures that make edges expire. */
final class ExpiryProcedures {
  private static final String UNIT = "unit";
  private static final String DROP_LATE_EDGES = "dropLateEdges";
  private static final String ALLOW_OTHER_TIMES = "allowOtherTimes";

  static final List<Definition> ALL =
      List.of(
          Definition.action(
              Access.SCHEMA,
              "keystone.setRetention(type: STRING, property: STRING, retention: DURATION OR NULL,"
                  + " options?: MAP|STRING)",
              "Expires a type's edges as they reach an age. A unit may stand for the options.",
              call -> call.management().changeExpiry(retention(call))),
          Definition.action(
              Access.SCHEMA,
              "keystone.expireBefore(type: STRING, property: STRING, time: ANY, options?: MAP)",
              "Expires a type's edges from before a time.",
              call -> call.management().changeExpiry(cutoff(call))),
          Definition.of(
              Access.READ,
              "keystone.retentions() (relationshipType: STRING, property: STRING,"
                  + " retention: DURATION OR NULL, unit: STRING OR NULL,"
                  + " integersBefore: INTEGER OR NULL, datetimesBefore: DATE_TIME OR NULL,"
                  + " dropLateEdges: BOOLEAN OR NULL, allowOtherTimes: BOOLEAN OR NULL,"
                  + " keeps: LIST<STRING>, floatsBefore: FLOAT OR NULL)",
              "The types whose edges expire, with their cutoffs.",
              call ->
                  call.management().timeProperties().stream()
                      .filter(TimeProperty::expires)
                      .map(time -> describe(time, call.catalog()))));

  private ExpiryProcedures() {}

  private static ExpiryChange retention(Call call) {
    String type = call.name(0);
    String property = call.name(1);
    Object given = call.argument(3);
    // A unit may stand for the map that holds only it.
    Map<?, ?> options =
        given == null || given instanceof Map
            ? options("A retention", given, List.of(UNIT, DROP_LATE_EDGES, ALLOW_OTHER_TIMES))
            : Map.of(UNIT, given);
    Retention.Unit unit =
        options.containsKey(UNIT) ? unit(options.get(UNIT)) : Retention.Unit.SECONDS;
    return switch (call.argument(2)) {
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

  private static ExpiryChange cutoff(Call call) {
    String type = call.name(0);
    String property = call.name(1);
    Object time = call.argument(2);
    TimeKind kind = TimeKind.of(time);
    if (time == null || kind == null) {
      throw Columns.mismatch("a number, a date, a localdatetime or a datetime", time);
    }
    TimePoint cutoff = TimePoint.of(time instanceof LocalDate date ? date.atStartOfDay() : time);
    Map<?, ?> options =
        options("A cutoff", call.argument(3), List.of(DROP_LATE_EDGES, ALLOW_OTHER_TIMES));
    return new ExpiryChange.Before(
        type,
        property,
        kind,
        cutoff,
        flag(options, DROP_LATE_EDGES),
        flag(options, ALLOW_OTHER_TIMES));
  }

  private static List<?> describe(TimeProperty time, Catalog catalog) {
    Retention retention = time.retention();
    Expiry expiry = time.cutoffs().current();
    return Arrays.asList(
        catalog.types().name(time.type()),
        catalog.properties().name(time.property()),
        retention == null ? null : duration(retention.seconds()),
        retention == null ? null : retention.unit().label(),
        firstKept(expiry, TimeKind.INTEGER),
        firstKept(expiry, TimeKind.DATETIME),
        time.dropsLateEdges(),
        retention == null ? null : retention.rules().allowsOtherTimes(),
        time.keptKinds().stream().map(TimeKind::plural).toList(),
        firstKept(expiry, TimeKind.FRACTIONAL_FLOAT));
  }

  /** Exactly the times of a kind that are less than this have expired. Null if none has. */
  static @Nullable Object firstKept(@Nullable Expiry expiry, TimeKind kind) {
    TimePoint cutoff = expiry == null ? TimePoint.NEVER : expiry.cutoff(kind);
    if (cutoff.equals(TimePoint.NEVER)) {
      return null;
    }
    return switch (kind) {
      case INTEGER -> cutoff.ceiling();
      case WHOLE_FLOAT, FRACTIONAL_FLOAT -> cutoff.firstFloat();
      case DATETIME -> dateTime(cutoff);
      case LOCAL_DATETIME -> dateTime(cutoff).toLocalDateTime();
      case DATE -> dateTime(cutoff).toLocalDate();
    };
  }

  private static ZonedDateTime dateTime(TimePoint time) {
    return Instant.ofEpochSecond(time.whole(), time.nanos()).atZone(ZoneOffset.UTC);
  }

  private static Map<?, ?> options(String owner, @Nullable Object argument, List<String> known) {
    if (argument == null) {
      return Map.of();
    }
    if (!(argument instanceof Map<?, ?> options)) {
      throw Columns.mismatch("a map of options", argument);
    }
    for (Object key : options.keySet()) {
      if (!known.contains(key)) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT, "%s has no option '%s', only %s".formatted(owner, key, known));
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
  static long seconds(CypherDuration length) {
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
