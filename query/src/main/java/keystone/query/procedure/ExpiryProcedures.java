package keystone.query.procedure;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.model.value.CypherDuration;
import keystone.query.batch.Columns;
import keystone.query.graph.ExpiryChange;
import org.jspecify.annotations.Nullable;

/** The arguments and results of the procedures that make edges expire. */
final class ExpiryProcedures {
  private ExpiryProcedures() {}

  static ExpiryChange retention(List<@Nullable Object> arguments) {
    String type = Procedures.name(arguments.get(0));
    String property = Procedures.name(arguments.get(1));
    Retention.Unit unit = arguments.size() > 3 ? unit(arguments.get(3)) : Retention.Unit.SECONDS;
    return switch (arguments.get(2)) {
      case null -> new ExpiryChange.Stop(type, property);
      case CypherDuration length -> new ExpiryChange.Retain(type, property, seconds(length), unit);
      case Object other -> throw Columns.mismatch("a duration, or null", other);
    };
  }

  static ExpiryChange cutoff(List<@Nullable Object> arguments) {
    String type = Procedures.name(arguments.get(0));
    String property = Procedures.name(arguments.get(1));
    return switch (arguments.get(2)) {
      case Long time -> new ExpiryChange.BeforeInteger(type, property, time, false);
      case Double time when Expiry.isWhole(time) ->
          new ExpiryChange.BeforeInteger(type, property, time.longValue(), true);
      case ZonedDateTime time -> new ExpiryChange.BeforeDateTime(type, property, time);
      case null, default -> throw Columns.mismatch("an integer or a datetime", arguments.get(2));
    };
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
        retention == null ? null : name(retention.unit()),
        expiry == null || expiry.integersBefore() == Expiry.NEVER ? null : expiry.integersBefore(),
        expiry == null || expiry.secondsBefore() == Expiry.NEVER
            ? null
            : Instant.ofEpochSecond(expiry.secondsBefore()).atZone(ZoneOffset.UTC));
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
        .filter(unit -> name(unit).equals(value))
        .findAny()
        .orElseThrow(() ->
            new KeystoneException(
                ErrorCode.ARGUMENT,
                "The unit must be one of "
                    + Arrays.stream(Retention.Unit.values()).map(ExpiryProcedures::name).toList()));
  }

  private static String name(Retention.Unit unit) {
    return unit.name().toLowerCase(Locale.ROOT);
  }
}
