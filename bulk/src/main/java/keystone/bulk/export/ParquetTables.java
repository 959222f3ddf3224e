package keystone.bulk.export;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.LabelMarks;
import keystone.model.column.VertexColumn;
import keystone.model.read.Rows;
import keystone.model.value.ElementIds;

/**
 * The graph as a table for each identifying label and each type. A row is an element's properties,
 * after some fields with negative tokens that say which element it is.
 */
final class ParquetTables {
  /** A label, or a type. */
  record Name(boolean edges, int token) {}

  /** Takes one row of a table. */
  interface RowSink {
    void accept(Name table, PropertyMap row) throws IOException;
  }

  private enum Own {
    ID,
    LABELS,
    START_ID,
    END_ID,
    START_KEY,
    END_KEY;

    private static final List<Own> ALL = List.of(values());

    int token() {
      return ordinal() - ALL.size();
    }
  }

  private final Catalog catalog;
  private final Map<Name, ParquetColumns> tables = new ConcurrentHashMap<>();

  ParquetTables(Catalog catalog) {
    this.catalog = catalog;
  }

  ParquetColumns columnsOf(Name table) {
    return tables.computeIfAbsent(table, _ -> new ParquetColumns());
  }

  /** Spark passes over a folder whose name starts with an underscore. */
  String folderOf(Name table) {
    String name = (table.edges ? catalog.types() : catalog.labels()).name(table.token);
    String plain = ExportFolder.plain(name, table.token);
    return Character.isLetterOrDigit(plain.charAt(0))
        ? plain
        : "x" + ExportFolder.plain(name) + "-" + table.token;
  }

  /** A writer that only notes which columns each table needs. */
  RowWriter surveyor() {
    RowSink noting = (table, row) -> columnsOf(table).note(row);
    return new RowWriter() {
      @Override
      public void writeVertices(Rows rows) throws IOException {
        vertices(rows, noting);
      }

      @Override
      public void writeEdges(VertexColumn starts, Rows rows) throws IOException {
        edges(starts, rows, noting);
      }
    };
  }

  void fixColumns() {
    tables.values().forEach(columns -> columns.fix(this::nameOf));
  }

  List<String> omissions() {
    return tables.values().stream()
        .flatMap(columns -> columns.losingDetail().stream())
        .distinct()
        .map(field ->
            "time zones and nanoseconds of " + nameOf(field) + ", which Parquet's timestamps lack")
        .sorted()
        .toList();
  }

  void vertices(Rows rows, RowSink sink) throws IOException {
    for (int at = 0; at < rows.size(); at++) {
      VertexId vertex = rows.vertices().get(at);
      PropertyMap stored = rows.wholeRows().get(at);
      PropertyMap row =
          stored
              .with(Own.ID.token(), ElementIds.of(vertex))
              .with(Own.LABELS.token(), LabelMarks.labelsOf(vertex.label(), stored, catalog));
      for (int i = 0; i < stored.size(); i++) {
        if (LabelMarks.isHidden(nameOf(stored.keyAt(i)))) {
          row = row.without(stored.keyAt(i));
        }
      }
      sink.accept(
          new Name(false, vertex.label()),
          withKey(row, catalog.keyProperty(vertex.label()), vertex));
    }
  }

  void edges(VertexColumn starts, Rows rows, RowSink sink) throws IOException {
    for (int group = 0; group < rows.groupCount(); group++) {
      VertexId start = starts.get(rows.input(group));
      String startId = ElementIds.of(start);
      for (int at = rows.start(group); at < rows.end(group); at++) {
        VertexId end = rows.vertices().get(at);
        PropertyMap row =
            rows.wholeRows()
                .get(at)
                .with(Own.START_ID.token(), startId)
                .with(Own.END_ID.token(), ElementIds.of(end));
        sink.accept(
            new Name(true, rows.type(group)),
            withKey(withKey(row, Own.START_KEY.token(), start), Own.END_KEY.token(), end));
      }
    }
  }

  private PropertyMap withKey(PropertyMap row, int field, VertexId vertex) {
    return catalog.key(vertex.label()) == null ? row : row.with(field, vertex.keyValue());
  }

  private String nameOf(int field) {
    return field < 0
        ? "_" + Own.ALL.get(Own.ALL.size() + field).name().toLowerCase(Locale.ROOT)
        : catalog.properties().name(field);
  }
}
