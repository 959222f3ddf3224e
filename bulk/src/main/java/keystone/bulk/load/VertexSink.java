package keystone.bulk.load;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import keystone.bulk.ImportTarget;
import keystone.bulk.cell.BadCell;
import keystone.bulk.mapping.Labels;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Batch;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Gives each row of a vertex file its identity, and spills it to that vertex's bucket. */
record VertexSink(
    ImportTarget target, List<Layout.Vertices> files, Labels labels, Names names, Buckets buckets)
    implements FileScan.Sink<Layout.Vertices> {
  private static final VertexId NO_END = VertexId.of(0, 0);

  @Override
  public void accept(int worker, Layout.Vertices layout, Batch batch, Problems problems)
      throws IOException {
    RowContext rows = new RowContext(layout, batch, names, buckets, problems);
    Layout.IdColumn ids = layout.id();
    boolean keyed = layout.keyProperty() != null;
    long firstGenerated = keyed || batch.size() == 0 ? 0 : target.leaseIds(batch.size());
    String lastLabel = null;
    int token = 0;
    for (int row = 0; row < batch.size(); row++) {
      String label = labelOf(layout, rows, row);
      if (label == null) {
        continue;
      }
      if (!label.equals(lastLabel)) {
        labels.check(label, layout.keyProperty(), layout.cells().file().name());
        token = names.label(label);
        lastLabel = label;
      }
      VertexId vertex =
          keyed && ids != null
              ? rows.vertex(token, ids.column(), row)
              : VertexId.of(token, firstGenerated + row);
      if (vertex == null || (ids != null && !define(ids, rows, row, label, vertex))) {
        continue;
      }
      ByteWriter out = buckets.vertices.add(worker, buckets.of(vertex));
      rows.end(out, RecordFormat.begin(out, 0, vertex, NO_END, rows.origin(row)), row);
    }
  }

  @Override
  public Spill spill() {
    return buckets.vertices;
  }

  @Override
  public void restart() throws IOException {
    buckets.vertices.close();
    files.stream()
        .map(Layout.Vertices::id)
        .filter(Objects::nonNull)
        .forEach(ids -> ids.space().clear());
  }

  private static boolean define(
      Layout.IdColumn ids, RowContext rows, int row, String label, VertexId vertex) {
    if (!ids.space().mayNeedTable()) {
      return true;
    }
    VertexId id = rows.vertex(0, ids.column(), row);
    if (id != null && !ids.space().define(id.keyValue(), label, vertex)) {
      rows.reject(
          row, ids.column(), RowContext.show(id) + " is used more than once in " + ids.space());
      return false;
    }
    return id != null;
  }

  private static @Nullable String labelOf(Layout.Vertices layout, RowContext rows, int row) {
    String own = rows.text(layout.labelColumn(), row);
    if (own.contains(";")
        || !(own.isEmpty() || layout.label().isEmpty() || own.equals(layout.label()))) {
      String all = layout.label().isEmpty() ? own : layout.label() + ";" + own;
      rows.reject(row, layout.labelColumn(), "a vertex has one label, not " + BadCell.quote(all));
      return null;
    }
    return own.isEmpty() ? layout.label() : own;
  }
}
