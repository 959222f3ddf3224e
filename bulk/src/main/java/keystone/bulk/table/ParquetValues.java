package keystone.bulk.table;

import dev.hardwood.internal.conversion.LogicalTypeConverter;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.PqInterval;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.bulk.cell.BadCell;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/** Turns what the Parquet reader gives into Cypher's values. */
record ParquetValues(
    boolean unsigned,
    boolean timesInUtc,
    boolean int96,
    boolean largestIsInfinite,
    @Nullable LegacyCalendar calendar,
    @Nullable ColumnNote note,
    Set<String> nullTexts) {
  /** For a column of single values or of lists, or with null for a group that has no column. */
  static ParquetValues of(
      @Nullable ColumnSchema column,
      @Nullable ColumnNote note,
      FileMetaData file,
      Set<String> nullTexts) {
    LogicalType type = column == null ? null : column.logicalType();
    String writer = Objects.requireNonNullElse(file.createdBy(), "");
    // Arrow has no time with a zone, and for years marked its local ones as being in UTC.
    boolean byArrow = writer.startsWith("parquet-cpp");
    boolean int96 = column != null && column.type() == PhysicalType.INT96;
    // The largest count of nanoseconds is a day in 2262, which only DuckDB takes for infinity.
    boolean nanos =
        type instanceof LogicalType.TimestampType stamp
            && stamp.unit() == LogicalType.TimeUnit.NANOS;
    return new ParquetValues(
        type instanceof LogicalType.IntType integer && !integer.isSigned(),
        type instanceof LogicalType.TimeType time && time.isAdjustedToUTC() && !byArrow,
        int96,
        !nanos || writer.startsWith("DuckDB"),
        LegacyCalendar.of(file.keyValueMetadata(), writer, int96),
        note,
        nullTexts);
  }

  /**
   * Returns a value that outlives the reader's row. A decimal stays a {@link BigDecimal}, with all
   * its digits, and what no property can hold becomes a {@link BadCell}.
   *
   * @param raw gives the value as it is stored
   */
  @Nullable Object detach(Supplier<@Nullable Object> decoded, Supplier<@Nullable Object> raw) {
    try {
      // fastparquet passes durations off as times of day, which the reader may fail to decode.
      if (note instanceof ColumnNote.Durations(ChronoUnit unit)
          && raw.get() instanceof Long count) {
        Duration duration = Duration.of(count, unit);
        return CypherDuration.of(0, 0, duration.toSeconds(), duration.toNanosPart());
      }
      Object value = decoded.get();
      if (value != null && note instanceof ColumnNote.Unreadable(String reason)) {
        return new BadCell(
            reason + ". Write it as text, or leave it out with --type COLUMN=ignore");
      }
      String marker = value instanceof Temporal ? markerOf(raw.get()) : null;
      if (marker == null) {
        return convert(value, raw);
      }
      return nullTexts.contains(marker)
          ? null
          : new BadCell(
              "%s is no date or time. To store no value for it, pass --null-text=%1$s"
                  .formatted(marker));
    } catch (DateTimeException e) {
      return new BadCell(
          "the date or time cannot be kept as it was meant: %s. Write it again, or leave it out with --type COLUMN=ignore"
              .formatted(e.getMessage()));
    }
  }

  /** DuckDB, PostgreSQL and pandas keep a type's extreme numbers for what is no point in time. */
  private @Nullable String markerOf(@Nullable Object stored) {
    if (!(stored instanceof Number number)) {
      return null;
    }
    long largest = stored instanceof Integer ? Integer.MAX_VALUE : Long.MAX_VALUE;
    long count = number.longValue();
    if (!largestIsInfinite) {
      return count < -largest ? "NaT" : null;
    }
    return count == largest ? "infinity" : count <= -largest ? "-infinity" : null;
  }

  private @Nullable Object convert(@Nullable Object value, Supplier<@Nullable Object> raw) {
    return switch (value) {
      case null -> null;
      case Long number ->
          unsigned && number < 0 ? new BigDecimal(Long.toUnsignedString(number)) : value;
      case Integer number -> unsigned ? Integer.toUnsignedLong(number) : number.longValue();
      case Short _, Byte _ -> ((Number) value).longValue();
      // A fraction goes by way of its digits, so that 0.1 is 0.1, as it would be in a CSV file.
      case Float number ->
          number == Math.rint(number)
              ? number.doubleValue()
              : Double.parseDouble(number.toString());
      case byte[] stored when int96 -> convert(LogicalTypeConverter.int96ToInstant(stored), raw);
      case Instant instant ->
          (calendar == null ? instant : calendar.rebase(instant))
              .atZone(note instanceof ColumnNote.Zone(ZoneId zone) ? zone : ZoneOffset.UTC);
      case LocalDate date when calendar != null -> calendar.rebase(date);
      case LocalTime time when timesInUtc -> time.atOffset(ZoneOffset.UTC);
      case UUID id -> id.toString();
      case PqInterval time ->
          CypherDuration.of(time.months(), time.days(), 0, time.milliseconds() * 1_000_000L);
      case PqList list ->
          IntStream.range(0, list.size())
              .<@Nullable Object>mapToObj(at -> detach(() -> list.get(at), () -> list.getRaw(at)))
              .toList();
      // The reader replaces bad bytes without a word.
      case String text
          when text.indexOf('\uFFFD') >= 0
              && raw.get() instanceof byte[] stored
              && !Arrays.equals(stored, text.getBytes(StandardCharsets.UTF_8)) ->
          new BadCell(BadCell.quote(text) + " is not valid UTF-8");
      case String _, BigDecimal _, Double _, Boolean _, Temporal _, byte[] _ -> value;
      default ->
          new BadCell(
              "a property cannot hold a struct or a map. Leave it out with --type COLUMN=ignore");
    };
  }
}
