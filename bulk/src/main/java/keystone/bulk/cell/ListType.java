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

  @Override
  public String toString() {
    return itemType + "[]";
  }
}
