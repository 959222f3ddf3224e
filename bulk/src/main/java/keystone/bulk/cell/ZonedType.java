package keystone.bulk.cell;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.regex.Pattern;
import keystone.model.column.ValueColumn;

/**
 * A {@code datetime} or {@code time} column whose heading has {@code {timezone:...}}. That is the
 * zone of each cell that gives none.
 */
public record ZonedType(ScalarType type, ZoneId zone) implements ColumnType, CellParser {
  private static final Pattern TIME_WITH_ZONE =
      Pattern.compile("[^Z+\\[-]*[Z+\\[-].*", Pattern.CASE_INSENSITIVE);

  /** Throws {@link BadCell} if the type cannot have such a zone. */
  public static ZonedType of(ScalarType type, String zoneName) {
    if (type != ScalarType.DATETIME && type != ScalarType.TIME) {
      throw new BadCell("only datetime and time take a timezone");
    }
    ZoneId zone;
    try {
      zone = ZoneId.of(zoneName);
    } catch (DateTimeException e) {
      throw new BadCell(
          BadCell.quote(zoneName) + " is no zone, such as Europe/Stockholm or +02:00");
    }
    if (type == ScalarType.TIME && !zone.getRules().isFixedOffset()) {
      throw new BadCell(
          "a time has no date to give it an offset in " + zone + ". Write one, such as +02:00");
    }
    return new ZonedType(type, zone);
  }

  @Override
  public CellParser newParser(String file) {
    return this;
  }

  @Override
  public void parse(Cell cell, long line, ValueColumn column) {
    type.parse(cell, line, column);
    int last = column.size() - 1;
    Object asUtc = column.get(last);
    if (asUtc != null && !hasZone(cell.trimmed())) {
      column.truncate(last);
      column.add(
          asUtc instanceof ZonedDateTime at
              ? at.toLocalDateTime().atZone(zone)
              : ((OffsetTime) asUtc).withOffsetSameLocal(zone.getRules().getOffset(Instant.EPOCH)));
    }
  }

  @Override
  public String toString() {
    return type.toString();
  }

  private boolean hasZone(String text) {
    int time =
        type == ScalarType.TIME ? 0 : TemporalCells.withT(text).replace('t', 'T').indexOf('T');
    return time >= 0 && TIME_WITH_ZONE.matcher(text.substring(time)).matches();
  }
}
