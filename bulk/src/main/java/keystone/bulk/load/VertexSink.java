package keystone.bulk.load;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.IdTable;
import keystone.bulk.mapping.Labels;
import keystone.bulk.mapping.Layout;
import keystone.bulk.mapping.Mapping;
import keystone.bulk.mapping.Naming;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Batch;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Gives each row of a vertex file its identity, and spills it to that vertex's bucket. */
record VertexSink(
    ImportTarget target,
    Mapping mapping,
    Labels labels,
    Names names,
    Entries entries,
    Readings readings,
    Buckets buckets)
    implements FileScan.Sink<Layout.Vertices> {

  /**
   * What the rows of one batch that have the same labels share.
   *
   * @param key the property in their ids, or {@link Catalog#UNKNOWN} if those are generated
   * @param typed the properties whose types have been noted
   */
  private record RowLabels(
      List<String> all,
      int token,
      int key,
      Naming ids,
      int[] marks,
      List<Unique> uniques,
      BitSet typed) {}

  @Override
  public void accept(int worker, Layout.Vertices layout, Batch batch, Problems problems)
      throws IOException {
    RowContext rows = new RowContext(layout, batch, names, buckets, problems);
    Layout.IdColumn ids = layout.id();
    @Nullable Long firstGenerated = null;
    Map<String, RowLabels> byCell = new HashMap<>();
    for (int row = 0; row < batch.size(); row++) {
      RowLabels own =
          byCell.computeIfAbsent(
              rows.text(layout.labelColumn(), row), cell -> labelsOf(layout, cell));
      VertexId vertex;
      if (own.key != Catalog.UNKNOWN) {
        vertex = rows.keyed(own.token, own.key, row);
      } else {
        firstGenerated = firstGenerated == null ? target.leaseIds(batch.size()) : firstGenerated;
        vertex = names.generated(own.token, firstGenerated + row);
      }
      if (vertex == null || (ids != null && !define(ids, rows, row, own.ids, vertex))) {
        continue;
      }
      if (layout.labelColumn() != Layout.NO_COLUMN) {
        rows.noteTypes(row, own.all, own.typed, mapping.rowTypes());
      }
      ByteWriter out = buckets.vertices.add(worker, buckets.of(vertex));
      int start = RecordFormat.begin(out, 0, vertex, RecordFormat.NO_END, rows.origin(row));
      for (int mark : own.marks) {
        SpilledProperties.writeTrue(out, mark);
      }
      if (own.key != Catalog.UNKNOWN || names.hadKey(own.token)) {
        SpilledProperties.write(out, names.creationStamp());
      }
      rows.endWithout(own.key, out, start, row);
      for (Unique unique : own.uniques) {
        spillEntry(worker, unique, vertex, layout, rows, row);
      }
    }
  }

  @Override
  public Spill spill() {
    return buckets.vertices;
  }

  @Override
  public void restart() throws IOException {
    buckets.vertices.close();
    mapping.lookups().clear();
    mapping.rowTypes().clear();
  }

  private void spillEntry(
      int worker, Unique unique, VertexId owner, Layout.Vertices layout, RowContext rows, int row)
      throws IOException {
    List<@Nullable Object> values =
        unique.properties().stream()
            .<@Nullable Object>map(property -> rows.value(property, row))
            .toList();
    String breach = unique.breachBy(values, entries.catalog());
    if (breach != null) {
      readings.noteBroken(unique);
      rows.reject(
          row,
          Entries.columnOf(unique, layout, entries.catalog()),
          breach + ", which the constraint " + unique.name() + " forbids");
    }
    IdTable table = mapping.lookups().tableOf(unique);
    VertexId id = table == null ? null : VertexId.ofValue(0, values.getFirst());
    if (table != null && id != null) {
      // The check of entries reports a repeat.
      var _ = table.define(id.keyValue(), owner);
    }
    Entries.spill(
        unique,
        values,
        UniqueEntries.rowFor(owner),
        rows.origin(row),
        buckets,
        buckets.vertices,
        worker);
  }

  private static boolean define(
      Layout.IdColumn ids, RowContext rows, int row, Naming naming, VertexId vertex) {
    if (!ids.space().mayNeedTable()
        || (naming.kind() == Naming.Kind.UNIQUE && rows.isEmpty(ids.column(), row))) {
      return true;
    }
    VertexId id = rows.vertex(0, ids.column(), row);
    if (id != null && !ids.space().table().define(id.keyValue(), vertex)) {
      rows.reject(
          row, ids.column(), RowContext.show(id) + " is used more than once in " + ids.space());
      return false;
    }
    return id != null;
  }

  private RowLabels labelsOf(Layout.Vertices layout, String cell) {
    List<String> all =
        Stream.of(List.of(layout.label()), layout.moreLabels(), List.of(cell.split(";", -1)))
            .flatMap(List::stream)
            .map(label -> label.equals(layout.label()) ? label : label.strip())
            .filter(label -> !label.isEmpty())
            .distinct()
            .toList();
    String space = layout.id() == null ? "" : layout.id().space().name();
    String identifying =
        !layout.label().isEmpty() || all.isEmpty()
            ? layout.label()
            : all.contains(space) ? space : names.identifying(all);
    String file = layout.cells().file().name();
    Labels.Identification identity =
        labels.identify(identifying, layout.idProperty(), space, layout.possibleKeys(), file);
    if (layout.id() != null) {
      layout.id().space().addRows(identity.ids());
    }
    labels.noteIds(layout, all, identity.ids());
    int token = names.label(identifying);
    List<String> seconds = all.stream().filter(label -> !label.equals(identifying)).toList();
    seconds.forEach(label -> labels.checkSecond(label, file));
    return new RowLabels(
        all,
        token,
        identity.key() == null ? Catalog.UNKNOWN : names.property(identity.key()),
        identity.ids(),
        seconds.stream().mapToInt(label -> names.mark(identifying, label)).toArray(),
        entries.constraintsOn(all),
        new BitSet());
  }
}
