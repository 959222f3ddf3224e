package keystone.bulk.load;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.bulk.cell.BadCell;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.RowTypes;
import keystone.bulk.table.Batch;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A batch of one file, as both sinks use it: to read ids, spill rows and name bad ones. */
final class RowContext {
  private final Layout layout;
  private final Batch batch;
  private final Problems problems;
  private final int file;
  private final int[] tokens;
  private final ValueColumn[] properties;

  RowContext(Layout layout, Batch batch, Names names, Buckets buckets, Problems problems) {
    this.layout = layout;
    this.batch = batch;
    this.problems = problems;
    this.file = buckets.numberOf(layout);
    this.tokens = names.properties(layout);
    this.properties =
        layout.cells().properties().stream()
            .map(property -> batch.columns()[property.column()])
            .toArray(ValueColumn[]::new);
    rejectRepeatedProperties();
  }

  /** A key as messages show it. */
  static String show(VertexId vertex) {
    return vertex.text() == null ? Long.toString(vertex.key()) : BadCell.quote(vertex.text());
  }

  static String missing(VertexId id, Layout.IdColumn end) {
    return "there is no " + show(id) + " in " + end.space();
  }

  boolean isEmpty(int column, int row) {
    return batch.columns()[column].isNull(row);
  }

  /** The name in a label or type column. Empty if there is none, or no such column. */
  String text(int column, int row) {
    return column == Layout.NO_COLUMN || isEmpty(column, row)
        ? ""
        : String.valueOf(batch.columns()[column].get(row)).strip();
  }

  /** The vertex whose key is in the cell. If that holds no key, rejects the row. */
  @Nullable VertexId vertex(int label, int column, int row) {
    ValueColumn keys = batch.columns()[column];
    if (keys.kind(row) == ValueColumn.LONG) {
      return VertexId.of(label, keys.getLong(row));
    }
    if (keys.get(row) instanceof String text) {
      return VertexId.of(label, text);
    }
    reject(row, column, keys.isNull(row) ? "the key is empty" : "a key is an integer or text");
    return null;
  }

  /** The same for the cell that holds a label's key. */
  @Nullable VertexId keyed(int label, int key, int row) {
    int column = columnOf(key, row);
    if (column == Layout.NO_COLUMN) {
      int at = Math.max(0, IntArrayList.wrap(tokens).indexOf(key));
      reject(
          row,
          tokens.length == 0 ? 0 : layout.cells().properties().get(at).column(),
          "the key is empty");
      return null;
    }
    return vertex(label, column, row);
  }

  /** Notes the types of a row's values under the names that it gives itself, once for a column. */
  void noteTypes(int row, List<String> owners, BitSet noted, RowTypes types) {
    for (int i = noted.nextClearBit(0); i < tokens.length; i = noted.nextClearBit(i + 1)) {
      Object value = properties[i].get(row);
      if (value != null) {
        noted.set(i);
        for (String owner : owners) {
          types.note(layout, owner, layout.cells().properties().get(i), value);
        }
      }
    }
  }

  /** The row's value of a property, or null. */
  @Nullable Object value(int property, int row) {
    int column = columnOf(property, row);
    return column == Layout.NO_COLUMN ? null : batch.columns()[column].get(row);
  }

  /** The column that gives the row a value of a property, or {@link Layout#NO_COLUMN}. */
  int columnOf(int property, int row) {
    for (int i = 0; i < tokens.length; i++) {
      if (tokens[i] == property && !properties[i].isNull(row)) {
        return layout.cells().properties().get(i).column();
      }
    }
    return Layout.NO_COLUMN;
  }

  long origin(int row) {
    return Origin.pack(file, batch.lines()[row]);
  }

  /** Ends a record that {@link RecordFormat} has begun. */
  void end(ByteWriter out, int mark, int row) {
    endWithout(Catalog.UNKNOWN, out, mark, row);
  }

  /** The same without the key, which is in the vertex's id. */
  void endWithout(int key, ByteWriter out, int mark, int row) {
    SpilledProperties.write(out, tokens, properties, row, key);
    RecordFormat.end(out, mark);
  }

  void reject(int row, int column, String message) {
    report(problems, row, column, message);
  }

  void report(Problems list, int row, int column, String message) {
    layout.cells().report(list, batch.lines()[row], column, message);
  }

  /** A property may have a column for each of several types, but only one value in a row. */
  private void rejectRepeatedProperties() {
    for (int later = 1; later < tokens.length; later++) {
      for (int earlier = 0; earlier < later; earlier++) {
        for (int row = 0; tokens[earlier] == tokens[later] && row < batch.size(); row++) {
          if (!properties[earlier].isNull(row) && !properties[later].isNull(row)) {
            int column = layout.cells().properties().get(later).column();
            reject(row, column, "an earlier column gives the same property a value");
          }
        }
      }
    }
  }
}
