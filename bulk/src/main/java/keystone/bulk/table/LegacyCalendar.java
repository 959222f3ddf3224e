package keystone.bulk.table;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The calendar of {@code java.sql.Date}, in which Spark 2 and Hive count days, as later Sparks do
 * on request. It is Julian before October 1582, and has no zone's offsets from before 1900.
 *
 * @param isCertain the file says that it uses this calendar, and not merely that it may
 * @param zone the writer's, if the file names it
 */
record LegacyCalendar(boolean isCertain, @Nullable String zone) {
  private static final String SPARK = "org.apache.spark.";
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);
  private static final Instant FIRST_AGREED_INSTANT = Instant.parse("1900-01-01T00:00:00Z");

  /** That of a column in a file with this footer, or null if it uses ISO 8601's. */
  static @Nullable LegacyCalendar of(Map<String, String> footer, String writer, boolean int96) {
    String version = footer.get(SPARK + "version");
    // Until 2.4.6, Spark left its schema but not its version.
    boolean bySpark = version != null || footer.containsKey(SPARK + "sql.parquet.row.metadata");
    boolean old = version == null || version.matches(int96 ? "([012]|3\\.0)\\..*" : "[012]\\..*");
    if ((bySpark && old)
        || footer.containsKey(SPARK + (int96 ? "legacyINT96" : "legacyDateTime"))) {
      return new LegacyCalendar(true, footer.get(SPARK + "timeZone"));
    }
    boolean doubtful =
        (int96 && !bySpark && writer.startsWith("parquet-mr"))
            || "false".equals(footer.get("writer.date.proleptic"));
    return doubtful ? new LegacyCalendar(false, null) : null;
  }

  /** The date that the writer meant. Throws {@link DateTimeException} if that cannot be known. */
  LocalDate rebase(LocalDate stored) {
    if (!stored.isBefore(FIRST_GREGORIAN_DAY)) {
      return stored;
    }
    if (!isCertain) {
      throw new DateTimeException(
          "it is before 1582-10-15, and the file does not say which calendar it uses");
    }
    return wallClock(stored.atStartOfDay().toInstant(ZoneOffset.UTC), ZoneOffset.UTC).toLocalDate();
  }

  /** The same for an instant. */
  Instant rebase(Instant stored) {
    if (!stored.isBefore(FIRST_AGREED_INSTANT)) {
      return stored;
    }
    if (zone == null) {
      throw new DateTimeException(
          "it is before 1900, and the file does not name the zone that its legacy calendar needs");
    }
    ZoneId id = ZoneId.of(zone, ZoneId.SHORT_IDS);
    LocalDateTime local = wallClock(stored, id);
    List<ZoneOffset> offsets = id.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new DateTimeException(local + " is not one instant in " + zone);
    }
    return local.toInstant(offsets.getFirst());
  }

  private static LocalDateTime wallClock(Instant stored, ZoneId zone) {
    Calendar legacy = new GregorianCalendar(TimeZone.getTimeZone(zone));
    legacy.setTimeInMillis(stored.toEpochMilli());
    int year = legacy.get(Calendar.YEAR);
    return LocalDateTime.of(
        legacy.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
        legacy.get(Calendar.MONTH) + 1,
        legacy.get(Calendar.DAY_OF_MONTH),
        legacy.get(Calendar.HOUR_OF_DAY),
        legacy.get(Calendar.MINUTE),
        legacy.get(Calendar.SECOND),
        stored.get(ChronoField.NANO_OF_SECOND));
  }
}
