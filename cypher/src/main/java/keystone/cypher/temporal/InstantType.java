package keystone.cypher.temporal;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import keystone.cypher.type.StaticType;
import keystone.model.value.ValueType;
import org.jspecify.annotations.Nullable;

/** The five types that tell a point in time, by the parts that each has. */
public enum InstantType {
  DATE(true, false, false),
  LOCAL_TIME(false, true, false),
  TIME(false, true, true),
  LOCAL_DATE_TIME(true, true, false),
  DATE_TIME(true, true, true);

  final boolean hasDate;
  final boolean hasTime;
  final boolean hasZone;

  InstantType(boolean hasDate, boolean hasTime, boolean hasZone) {
    this.hasDate = hasDate;
    this.hasTime = hasTime;
    this.hasZone = hasZone;
  }

  /** The one that a function's result has. */
  public static InstantType of(StaticType result) {
    for (InstantType type : values()) {
      if (result.includes(ValueType.valueOf(type.name()))) {
        return type;
      }
    }
    throw new IllegalArgumentException("not a date or a time: " + result);
  }

  /** The key by which a map takes all of this type's parts from another value. */
  public String selector() {
    return (hasDate ? "date" : "") + (hasTime ? "time" : "");
  }

  /** What a clock shows at this instant, in the named zone or else in UTC. */
  public Temporal at(Instant instant, @Nullable Object zoneName) {
    return from(instant.atZone(zoneName == null ? ZoneOffset.UTC : InstantText.zone(zoneName)));
  }

  /** Drops the parts that this type lacks. */
  Temporal from(ZonedDateTime full) {
    return switch (this) {
      case DATE -> full.toLocalDate();
      case LOCAL_TIME -> full.toLocalTime();
      case TIME -> full.toOffsetDateTime().toOffsetTime();
      case LOCAL_DATE_TIME -> full.toLocalDateTime();
      case DATE_TIME -> full;
    };
  }

  /**
   * The zone that this type takes from a value, if that has one. Without a date it is an offset.
   */
  @Nullable ZoneId zoneOf(Object value) {
    ZoneId zone = Parts.of(value).zone();
    return hasDate || zone == null ? zone : ZoneOffset.from((Temporal) value);
  }

  /** Puts parts together. A time without a date takes the offset that its zone has {@code now}. */
  Temporal assemble(LocalDate date, LocalTime time, ZoneId zone, Instant now) {
    return switch (this) {
      case DATE -> date;
      case LOCAL_TIME -> time;
      case TIME -> time.atOffset(zone.getRules().getOffset(now));
      case LOCAL_DATE_TIME -> date.atTime(time);
      case DATE_TIME -> ZonedDateTime.of(date, time, zone);
    };
  }
}
