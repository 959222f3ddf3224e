package keystone.bulk.export;

import java.util.List;
import java.util.stream.Collectors;
import keystone.bulk.cell.BadCell;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.CellParser;
import keystone.bulk.cell.EncodedValues;
import keystone.bulk.cell.Formulas;
import keystone.bulk.cell.ListType;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.cell.ScalarType;
import keystone.model.column.ValueColumn;

/**
 * A value as a cell that no spreadsheet runs, with the type of column from which import reads
 * exactly it back.
 */
record TypedText(CellParser type, String text) {
  private static final ListType TEXTS = new ListType(ScalarType.STRING);

  static TypedText of(Object value) {
    if (value instanceof String text && Formulas.mayRun(text)) {
      return encoded(value);
    }
    if (value instanceof Long || value instanceof String || value instanceof Boolean) {
      return new TypedText(ScalarType.of(value), value.toString());
    }
    TypedText readable =
        value instanceof List<?> items
            ? new TypedText(
                new ListType(items.isEmpty() ? ScalarType.STRING : ScalarType.of(items.getFirst())),
                items.stream().map(String::valueOf).collect(Collectors.joining(";")))
            : new TypedText(ScalarType.of(value), value.toString());
    boolean runs = readable.type.equals(TEXTS) && Formulas.mayRun(readable.text);
    return value instanceof Double || (!runs && readable.readsBackAs(value))
        ? readable
        : encoded(value);
  }

  private static TypedText encoded(Object value) {
    return new TypedText(ScalarType.ENCODED, EncodedValues.encode(value));
  }

  private boolean readsBackAs(Object value) {
    ValueColumn parsed = new ValueColumn(1);
    try {
      type.parse(new Cell(NumberStyle.PLAIN).set(text), 0, parsed);
      return value.equals(parsed.get(0));
    } catch (BadCell e) {
      return false;
    }
  }
}
