package keystone.bulk.table;

import dev.hardwood.row.PqInterval;
import dev.hardwood.row.PqList;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.UUID;
import keystone.bulk.cell.BadCell;
import keystone.model.value.CypherDuration;
import org.jspecify.annotations.Nullable;

/** Turns what the Parquet reader gives into Cypher's values. */
final class ParquetValues {

  private ParquetValues() {}

  /**
   * Returns a value that outlives the reader's row. A decimal stays a {@link BigDecimal}, with all
   * its digits, and what no property can hold becomes a {@link BadCell}.
   */
  static @Nullable Object detach(@Nullable Object value, boolean unsigned) {
    return switch (value) {
      case null -> null;
      case Long number ->
          unsigned && number < 0 ? new BigDecimal(Long.toUnsignedString(number)) : value;
      case Integer number -> unsigned ? Integer.toUnsignedLong(number) : number.longValue();
      case Short _, Byte _ -> ((Number) value).longValue();
      // By way of its digits, so that 0.1 is 0.1, as it would be in a CSV file.
      case Float number -> Double.valueOf(number.toString());
      case Instant instant -> instant.atZone(ZoneOffset.UTC);
      case UUID id -> id.toString();
      case PqInterval time ->
          CypherDuration.of(time.months(), time.days(), 0, time.milliseconds() * 1_000_000L);
      case PqList list -> list.values().stream().map(item -> detach(item, unsigned)).toList();
      case String _, BigDecimal _, Double _, Boolean _, Temporal _, byte[] _ -> value;
      default ->
          new BadCell(
              "a property cannot hold a struct or a map. Leave it out with --type COLUMN=ignore");
    };
  }
}
