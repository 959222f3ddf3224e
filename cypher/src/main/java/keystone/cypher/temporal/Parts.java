package keystone.cypher.temporal;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalQueries;
import keystone.model.GqlStatus;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** A date or time value, taken apart. Each part is null if the value lacks it. */
record Parts(@Nullable LocalDate date, @Nullable LocalTime time, @Nullable ZoneId zone) {

  static Parts of(Object value) {
    if (!(value instanceof Temporal instant)) {
      throw new DateTimeException(
          "Expected a date or a time, but was " + ValueType.of(value).displayName());
    }
    return new Parts(
        instant.query(TemporalQueries.localDate()),
        instant.query(TemporalQueries.localTime()),
        instant.query(TemporalQueries.zone()));
  }

  LocalDate requireDate() {
    if (date == null) {
      throw new BadField(
          GqlStatus.TEMPORAL_FIELD_NAME, "Cannot take a date from a value that is only a time");
    }
    return date;
  }

  LocalTime requireTime() {
    if (time == null) {
      throw new BadField(
          GqlStatus.TEMPORAL_FIELD_NAME, "Cannot take a time from a value that is only a date");
    }
    return time;
  }

  LocalTime timeOrMidnight() {
    return time == null ? LocalTime.MIDNIGHT : time;
  }
}
