package keystone.bulk.cell;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import keystone.model.KeystoneException;
import keystone.model.column.ValueColumn;
import keystone.model.value.PropertyValues;
import org.jspecify.annotations.Nullable;

/** The type of a column in a file that has types: each value is stored as what it is. */
public record OwnType(SeenTypes seenTypes) implements ColumnType {
  @Override
  public CellParser newParser(String file) {
    return new CellParser() {
      private boolean noted;

      @Override
      public void parse(Cell cell, long line, ValueColumn column) {
        take(cell.text(), line, column);
      }

      @Override
      public void take(Object value, long line, ValueColumn column) {
        Object stored = storable(value);
        column.add(stored);
        if (!noted) {
          noted = true;
          seenTypes.addFound(SeenTypes.typeOf(stored), file);
        }
      }
    };
  }

  private static Object storable(Object value) {
    try {
      return Objects.requireNonNull(PropertyValues.storable(narrow(value)));
    } catch (KeystoneException e) {
      throw new BadCell(e.getMessage());
    }
  }

  private static @Nullable Object narrow(@Nullable Object value) {
    return switch (value) {
      case BadCell unsupported -> throw unsupported;
      case BigDecimal number -> exactly(number);
      case List<?> items -> items.stream().map(OwnType::narrow).toList();
      case null, default -> value;
    };
  }

  private static Object exactly(BigDecimal number) {
    if (number.scale() <= 0 && number.toBigInteger().bitLength() < Long.SIZE) {
      return number.longValue();
    }
    double rounded = number.doubleValue();
    if (number.scale() > 0
        && Double.isFinite(rounded)
        && BigDecimal.valueOf(rounded).compareTo(number) == 0) {
      return rounded;
    }
    throw new BadCell(
        number.toPlainString()
            + " has more digits than a number here can hold. Choose with"
            + " --type COLUMN=string or --type COLUMN=double");
  }
}
