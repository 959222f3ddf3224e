package keystone.bulk.table;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.row.PqInterval;
import dev.hardwood.row.PqList;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.bulk.cell.BadCell;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/** Turns what the Parquet reader gives into Cypher's values. */
record ParquetValues(boolean unsigned, boolean timesInUtc) {
  /**
   * For a column of this type, or of lists of it.
   *
   * @param writer the program that made the file
   */
  static ParquetValues of(@Nullable LogicalType type, @Nullable String writer) {
    // Arrow has no time with a zone, and for years marked its local ones as being in UTC.
    boolean byArrow = writer != null && writer.startsWith("parquet-cpp");
    return new ParquetValues(
        type instanceof LogicalType.IntType integer && !integer.isSigned(),
        type instanceof LogicalType.TimeType time && time.isAdjustedToUTC() && !byArrow);
  }

  /**
   * Returns a value that outlives the reader's row. A decimal stays a {@link BigDecimal}, with all
   * its digits, and what no property can hold becomes a {@link BadCell}.
   *
   * @param raw gives the value as it is stored
   */
  @Nullable Object detach(@Nullable Object value, Supplier<@Nullable Object> raw) {
    return switch (value) {
      case null -> null;
      case Long number ->
          unsigned && number < 0 ? new BigDecimal(Long.toUnsignedString(number)) : value;
      case Integer number -> unsigned ? Integer.toUnsignedLong(number) : number.longValue();
      case Short _, Byte _ -> ((Number) value).longValue();
      // By way of its digits, so that 0.1 is 0.1, as it would be in a CSV file.
      case Float number -> Double.valueOf(number.toString());
      case Instant instant -> instant.atZone(ZoneOffset.UTC);
      case LocalTime time when timesInUtc -> time.atOffset(ZoneOffset.UTC);
      case UUID id -> id.toString();
      case PqInterval time ->
          CypherDuration.of(time.months(), time.days(), 0, time.milliseconds() * 1_000_000L);
      case PqList list -> {
        List<Object> items = list.values();
        yield IntStream.range(0, items.size())
            .<@Nullable Object>mapToObj(at -> detach(items.get(at), () -> list.getRaw(at)))
            .toList();
      }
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
