package keystone.bulk.cell;

import java.util.List;
import java.util.stream.IntStream;
import keystone.model.column.ValueColumn;

/** A list in one cell, with semicolons between its items, as neo4j-admin writes them. */
public record ListType(CellParser itemType) implements ColumnType, CellParser {
  @Override
  public CellParser newParser(String file) {
    return this;
  }

  @Override
  public void parse(Cell cell, long line, ValueColumn column) {
    if (cell.isEmpty()) {
      column.add(cell.isQuoted() ? List.of() : null);
      return;
    }
    ValueColumn items = new ValueColumn(8);
    for (String item : cell.text().split(";", -1)) {
      itemType.parse(cell.part(item), line, items);
      if (items.isNull(items.size() - 1)) {
        throw new BadCell(BadCell.quote(cell.text()) + " has an empty item");
      }
    }
    column.add(IntStream.range(0, items.size()).mapToObj(items::get).toList());
  }

  /**
   * For a column whose own heading does not say that it is in this form. JSON, PostgreSQL and the
   * shell write a whole list in brackets or braces, which would be taken for a part of its text.
   */
  public ColumnType refusingBrackets(String column) {
    return itemType != ScalarType.STRING
        ? this
        : _ ->
            (cell, line, values) -> {
              String text = cell.trimmed();
              if ((text.startsWith("[") && text.endsWith("]"))
                  || (text.startsWith("{") && text.endsWith("}"))) {
                throw new BadCell(
                    "%s may be a list in another form. Write it as a;b, or keep it as text with --type %s=string. If the brackets belong to its items, add :string[] to the heading"
                        .formatted(BadCell.quote(text), column));
              }
              parse(cell, line, values);
            };
  }

  @Override
  public String toString() {
    return itemType + "[]";
  }
}
