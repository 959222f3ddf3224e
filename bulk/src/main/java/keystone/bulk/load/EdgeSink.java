package keystone.bulk.load;

import java.io.IOException;
import java.util.List;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Batch;
import keystone.bulk.table.Problems;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Spills each row of an edge file to the bucket of the vertex that it starts at. */
final class EdgeSink implements FileScan.Sink<Layout.Edges> {
  private final ImportTarget target;
  private final Names names;
  private final Buckets buckets;
  private final EdgeTimes times;
  private volatile Problems dangling = new Problems();

  EdgeSink(ImportTarget target, Names names, Buckets buckets, EdgeTimes times) {
    this.target = target;
    this.times = times;
    this.names = names;
    this.buckets = buckets;
  }

  /** The edges with an end that an id space's table lacks. They were not spilled. */
  Problems dangling() {
    return dangling;
  }

  @Override
  public void accept(int worker, Layout.Edges layout, Batch batch, Problems problems)
      throws IOException {
    RowContext rows = new RowContext(layout, batch, names, buckets, problems);
    int fromLabel = labelOf(layout.from());
    int toLabel = labelOf(layout.to());
    int fileType = layout.type().isEmpty() ? Catalog.UNKNOWN : names.type(layout.type());
    ValueColumn starts = batch.columns()[layout.from().column()];
    ValueColumn ends = batch.columns()[layout.to().column()];
    boolean labelled = fromLabel != Catalog.UNKNOWN && toLabel != Catalog.UNKNOWN;
    boolean typed = layout.typeColumn() == Layout.NO_COLUMN && fileType != Catalog.UNKNOWN;
    if (labelled && typed && !times.matterTo(fileType) && starts.allLongs() && ends.allLongs()) {
      long tokens = RecordFormat.tokens(fileType, fromLabel, toLabel);
      for (int row = 0; row < batch.size(); row++) {
        spillPlain(worker, rows, row, tokens, starts.getLong(row), ends.getLong(row));
      }
      return;
    }
    EndsByValue froms = new EndsByValue(layout.from(), starts, batch.size(), target);
    EndsByValue tos = new EndsByValue(layout.to(), ends, batch.size(), target);
    for (int row = 0; row < batch.size(); row++) {
      String ownType = rows.text(layout.typeColumn(), row);
      int type = ownType.isEmpty() ? fileType : names.type(ownType);
      if (type == Catalog.UNKNOWN) {
        rows.reject(row, layout.typeColumn(), "the edge has no type");
        continue;
      }
      VertexId from = end(rows, layout.from(), fromLabel, froms, row);
      VertexId to = from == null ? null : end(rows, layout.to(), toLabel, tos, row);
      if (from != null && to != null) {
        times.check(rows, row, type);
        ByteWriter out = buckets.outgoing.add(worker, buckets.of(from));
        rows.end(out, RecordFormat.begin(out, type, from, to, rows.origin(row)), row);
      }
    }
  }

  @Override
  public Spill spill() {
    return buckets.outgoing;
  }

  @Override
  public void restart() throws IOException {
    buckets.outgoing.close();
    dangling = new Problems();
    times.restart();
  }

  /** The usual row, whose ends are integer keys, has nothing to look up or check. */
  private void spillPlain(int worker, RowContext rows, int row, long tokens, long start, long end)
      throws IOException {
    long hash = VertexHash.of(RecordFormat.label(tokens, RecordFormat.START), start);
    ByteWriter out = buckets.outgoing.add(worker, buckets.ofHash(hash));
    rows.end(out, RecordFormat.begin(out, tokens, start, end, rows.origin(row)), row);
  }

  private int labelOf(Layout.IdColumn end) {
    String label = end.space().keyedLabel();
    return label == null ? Catalog.UNKNOWN : names.label(label);
  }

  private @Nullable VertexId end(
      RowContext rows, Layout.IdColumn end, int label, EndsByValue byValue, int row) {
    if (rows.isEmpty(end.column(), row)) {
      rows.report(dangling, row, end.column(), "it is empty");
      return null;
    }
    VertexId id = rows.vertex(label, end.column(), row);
    if (id == null || label != Catalog.UNKNOWN) {
      return id;
    }
    List<VertexId> found = byValue.find(id.keyValue());
    if (found.size() > 1) {
      rows.reject(
          row,
          end.column(),
          "it could be the number or the text, and %s has both. %s"
              .formatted(end.space(), rows.howToDeclare(end.column())));
    } else if (found.isEmpty()) {
      rows.report(
          dangling, row, end.column(), "there is no " + RowContext.show(id) + " in " + end.space());
    }
    return found.size() == 1 ? found.getFirst() : null;
  }
}
