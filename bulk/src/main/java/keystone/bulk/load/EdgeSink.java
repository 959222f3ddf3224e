package keystone.bulk.load;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.bulk.mapping.IdTable;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.Lookup;
import keystone.bulk.mapping.Mapping;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Batch;
import keystone.bulk.table.Problems;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.column.ValueColumn;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Spills each row of an edge file to the bucket of the vertex that it starts at. One with an end
 * that a constraint's value names is set aside for {@link EndsByValue}.
 */
final class EdgeSink implements FileScan.Sink<Layout.Edges> {
  private final Mapping mapping;
  private final Names names;
  private final Buckets buckets;
  private final EdgeTimes times;
  private volatile Problems dangling = new Problems();

  EdgeSink(Mapping mapping, Names names, Buckets buckets, EdgeTimes times) {
    this.mapping = mapping;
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
    Lookup froms = mapping.lookups().of(layout.from());
    Lookup tos = mapping.lookups().of(layout.to());
    int fromLabel = labelOf(froms);
    int toLabel = labelOf(tos);
    int fileType = layout.type().isEmpty() ? Catalog.UNKNOWN : names.type(layout.type());
    ValueColumn starts = batch.columns()[layout.from().column()];
    ValueColumn ends = batch.columns()[layout.to().column()];
    boolean labelled = froms instanceof Lookup.ByKey && tos instanceof Lookup.ByKey;
    boolean oneType = layout.typeColumn() == Layout.NO_COLUMN && fileType != Catalog.UNKNOWN;
    if (labelled && oneType && !times.matterTo(fileType) && starts.allLongs() && ends.allLongs()) {
      long tokens = RecordFormat.tokens(fileType, fromLabel, toLabel);
      for (int row = 0; row < batch.size(); row++) {
        spillPlain(worker, rows, row, tokens, starts.getLong(row), ends.getLong(row));
      }
      return;
    }
    boolean byValue = froms instanceof Lookup.ByValue || tos instanceof Lookup.ByValue;
    Spill spill = byValue ? buckets.byValue : buckets.outgoing;
    Map<String, BitSet> typed = new HashMap<>();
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
        if (!ownType.isEmpty()) {
          BitSet noted = typed.computeIfAbsent(ownType, _ -> new BitSet());
          rows.noteTypes(row, List.of(ownType), noted, mapping.rowTypes());
        }
        ByteWriter out = spill.add(worker, buckets.of(from));
        rows.end(out, RecordFormat.begin(out, type, from, to, rows.origin(row)), row);
      }
    }
    buckets.byValue.writeIfFull(worker);
  }

  @Override
  public Spill spill() {
    return buckets.outgoing;
  }

  @Override
  public void restart() throws IOException {
    buckets.outgoing.close();
    buckets.byValue.close();
    mapping.rowTypes().clear();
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

  /** An id that is yet to be looked up is held as the key of a vertex without a label. */
  private int labelOf(Lookup lookup) {
    return lookup instanceof Lookup.ByKey(String label) ? names.label(label) : Catalog.UNLABELLED;
  }

  private @Nullable VertexId end(
      RowContext rows, Layout.IdColumn end, int label, Lookup lookup, int row) {
    if (rows.isEmpty(end.column(), row)) {
      rows.report(dangling, row, end.column(), "it is empty");
      return null;
    }
    VertexId id = rows.vertex(label, end.column(), row);
    if (id == null || !(lookup instanceof Lookup.InFiles(IdTable table))) {
      return id;
    }
    VertexId found = table.find(id.keyValue());
    if (found == null) {
      rows.report(dangling, row, end.column(), RowContext.missing(id, end));
    }
    return found;
  }
}
