package keystone.bulk.table;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import keystone.bulk.cell.BadCell;

/** What a Parquet file's writer has noted of a column, since Parquet's own types cannot say it. */
sealed interface ColumnNote {
  /** Its instants were in this zone. */
  record Zone(ZoneId id) implements ColumnNote {}

  /** Its numbers are durations in this unit. */
  record Durations(ChronoUnit unit) implements ColumnNote {}

  /** Its values cannot be kept as they were meant. */
  record Unreadable(String reason) implements ColumnNote {}

  static ColumnNote ofZone(String name) {
    try {
      return new Zone(name.equals("UTC") ? ZoneOffset.UTC : ZoneId.of(name));
    } catch (DateTimeException e) {
      return new Unreadable("its zone, " + BadCell.quote(name) + ", is unknown");
    }
  }
}
