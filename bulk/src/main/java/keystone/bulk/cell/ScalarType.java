package keystone.bulk.cell;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.Locale;
import keystone.bulk.cell.Cell.Look;
import keystone.model.column.ValueColumn;
import keystone.model.value.CypherDuration;
import keystone.model.value.Point;
import org.jspecify.annotations.Nullable;

/** The types that a column can be declared to have. An empty cell is no value. */
public enum ScalarType implements ColumnType, CellParser {
  LONG,
  DOUBLE,
  BOOLEAN,
  STRING,
  DATE,
  LOCALTIME,
  TIME,
  LOCALDATETIME,
  DATETIME,
  DURATION,
  POINT,
  /** An integer if the cell is exactly how one prints, and otherwise text. */
  INTEGER_OR_TEXT,
  /** Any property value, in the form that {@link EncodedValues} gives it. */
  ENCODED;

  /** The type of that name in a header or a flag, or null. */
  public static @Nullable ScalarType named(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "long", "int", "integer", "short", "byte" -> LONG;
      case "double", "float" -> DOUBLE;
      case "boolean" -> BOOLEAN;
      case "string", "char" -> STRING;
      case "date" -> DATE;
      case "localtime" -> LOCALTIME;
      case "time" -> TIME;
      case "localdatetime" -> LOCALDATETIME;
      case "datetime" -> DATETIME;
      case "duration" -> DURATION;
      case "point" -> POINT;
      case "encoded" -> ENCODED;
      default -> null;
    };
  }

  /** The type of a property's value that is not a list. Bytes have no type but the encoded. */
  public static ScalarType of(Object value) {
    return switch (value) {
      case Long _ -> LONG;
      case Double _ -> DOUBLE;
      case Boolean _ -> BOOLEAN;
      case String _ -> STRING;
      case LocalDate _ -> DATE;
      case LocalTime _ -> LOCALTIME;
      case OffsetTime _ -> TIME;
      case LocalDateTime _ -> LOCALDATETIME;
      case ZonedDateTime _ -> DATETIME;
      case CypherDuration _ -> DURATION;
      case Point _ -> POINT;
      default -> ENCODED;
    };
  }

  @Override
  public CellParser newParser(String file) {
    return this;
  }

  @Override
  public void parse(Cell cell, long line, ValueColumn column) {
    if (this == STRING) {
      column.add(cell.isEmpty() && !cell.isQuoted() ? null : cell.text());
    } else if (cell.isBlank()) {
      column.addNull();
    } else if (!append(cell, cell.look(), column)) {
      column.add(convert(cell));
    }
  }

  @Override
  public void take(Object value, long line, ValueColumn column) {
    if (value instanceof Long && (this == LONG || this == INTEGER_OR_TEXT)) {
      column.add(value);
    } else if (value instanceof OffsetTime time && this == LOCALTIME) {
      // Parquet's older form of a time says that it is in UTC, whatever its writer meant.
      column.add(time.toLocalTime());
    } else {
      CellParser.super.take(value, line, column);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Appends a cell that plainly is of this type, and otherwise returns false. */
  boolean append(Cell cell, Look look, ValueColumn column) {
    boolean integer = look == Look.INTEGER || look == Look.LARGE_INTEGER;
    if (integer && (this == LONG || this == INTEGER_OR_TEXT)) {
      column.addLong(cell.integer());
    } else if (this == DOUBLE && look == Look.INTEGER) {
      column.addDouble((double) cell.integer());
    } else if (this == DOUBLE && (look == Look.DECIMAL || look == Look.PADDED_DECIMAL)) {
      column.addDouble(cell.decimal());
    } else if (this == BOOLEAN && look == Look.BOOLEAN) {
      column.addBoolean(cell.truth());
    } else if (this == STRING || this == INTEGER_OR_TEXT) {
      column.add(cell.text());
    } else {
      return false;
    }
    return true;
  }

  /** The forms that are taken only because the type was declared. */
  private Object convert(Cell cell) {
    String text = cell.trimmed();
    try {
      return switch (this) {
        case LONG -> Long.valueOf(text);
        case DOUBLE -> unusualDouble(cell, text);
        case BOOLEAN -> unusualBoolean(text);
        case POINT -> new PointType(null).read(text);
        case ENCODED -> EncodedValues.decode(text);
        default -> TemporalCells.parse(this, text);
      };
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      boolean formatted = (this == LONG || this == DOUBLE) && cell.look() == Look.FORMATTED_NUMBER;
      throw new BadCell(
          BadCell.quote(text)
              + " is not "
              + description()
              + (formatted ? ". " + cell.advice() : ""));
    }
  }

  private static Double unusualDouble(Cell cell, String text) {
    return switch (cell.look()) {
      case DIGITS, LARGE_INTEGER, LONG_DECIMAL, CODE -> finite(cell);
      default -> {
        if (!text.matches("NaN|-?Infinity")) {
          throw new IllegalArgumentException();
        }
        yield cell.decimal();
      }
    };
  }

  private static double finite(Cell cell) {
    double value = cell.decimal();
    if (Double.isInfinite(value)) {
      throw new BadCell(
          BadCell.quote(cell.trimmed())
              + " is too large for a number. If it is text, pass --type COLUMN=string");
    }
    return value;
  }

  private static Boolean unusualBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "1", "t", "yes" -> true;
      case "0", "f", "no" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  private String description() {
    return switch (this) {
      case LONG -> "a 64-bit integer";
      case DOUBLE -> "a number such as 1234.5";
      case BOOLEAN -> "true or false";
      case ENCODED -> "a value that export encoded";
      default -> "an ISO 8601 " + this;
    };
  }
}
