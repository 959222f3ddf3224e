package keystone.bulk.load;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.bulk.ImportTarget;
import keystone.bulk.mapping.IdSpace;
import keystone.bulk.mapping.Labels;
import keystone.bulk.mapping.Layout;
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
    List<Layout.Vertices> files,
    List<IdSpace> spacesOfValues,
    Labels labels,
    Names names,
    Entries entries,
    Readings readings,
    Buckets buckets)
    implements FileScan.Sink<Layout.Vertices> {

  private record RowLabels(String identifying, int token, int[] marks, List<Unique> uniques) {}

  @Override
  public void accept(int worker, Layout.Vertices layout, Batch batch, Problems problems)
      throws IOException {
    RowContext rows = new RowContext(layout, batch, names, buckets, problems);
    Layout.IdColumn ids = layout.id();
    boolean keyed = layout.keyProperty() != null;
    long firstGenerated = keyed || batch.size() == 0 ? 0 : target.leaseIds(batch.size());
    Map<String, RowLabels> byCell = new HashMap<>();
    for (int row = 0; row < batch.size(); row++) {
      RowLabels own =
          byCell.computeIfAbsent(
              rows.text(layout.labelColumn(), row), cell -> labelsOf(layout, cell));
      VertexId vertex =
          keyed && ids != null
              ? rows.vertex(own.token, ids.column(), row)
              : names.generated(own.token, firstGenerated + row);
      if (vertex == null || (ids != null && !define(ids, rows, row, own.identifying, vertex))) {
        continue;
      }
      ByteWriter out = buckets.vertices.add(worker, buckets.of(vertex));
      int start = RecordFormat.begin(out, 0, vertex, RecordFormat.NO_END, rows.origin(row));
      for (int mark : own.marks) {
        SpilledProperties.writeTrue(out, mark);
      }
      if (keyed) {
        SpilledProperties.write(out, names.creationStamp());
      }
      rows.end(out, start, row);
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
    files.stream()
        .map(Layout.Vertices::id)
        .filter(Objects::nonNull)
        .forEach(ids -> ids.space().clear());
    spacesOfValues.forEach(IdSpace::clear);
  }

  private void spillEntry(
      int worker, Unique unique, VertexId owner, Layout.Vertices layout, RowContext rows, int row)
      throws IOException {
    int key = layout.keyProperty() == null ? Catalog.UNKNOWN : names.property(layout.keyProperty());
    List<@Nullable Object> values =
        unique.properties().stream()
            .<@Nullable Object>map(
                property -> property == key ? owner.keyValue() : rows.value(property, row))
            .toList();
    String breach = unique.breachBy(values, entries.catalog());
    if (breach != null) {
      readings.noteBroken(unique);
      rows.reject(
          row,
          Entries.columnOf(unique, layout, entries.catalog()),
          breach + ", which the constraint " + unique.name() + " forbids");
    }
    for (IdSpace space : spacesOfValues) {
      VertexId id = space.goesBy(unique) ? VertexId.ofValue(0, values.getFirst()) : null;
      if (id != null) {
        // The check of entries reports a repeat.
        var _ = space.define(id.keyValue(), space.name(), owner);
      }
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
      Layout.IdColumn ids, RowContext rows, int row, String label, VertexId vertex) {
    if (!ids.space().mayNeedTable()
        || (ids.space().constraint() != null && rows.isEmpty(ids.column(), row))) {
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

  private RowLabels labelsOf(Layout.Vertices layout, String cell) {
    List<String> all =
        Stream.concat(layout.moreLabels().stream(), Stream.of(cell.split(";", -1)))
            .map(String::strip)
            .filter(label -> !label.isEmpty())
            .distinct()
            .toList();
    String space = layout.id() == null ? "" : layout.id().space().name();
    String identifying =
        !layout.label().isEmpty() || all.isEmpty()
            ? layout.label()
            : all.contains(space) ? space : names.identifying(all);
    String file = layout.cells().file().name();
    labels.check(identifying, layout.keyProperty(), file);

    int token = names.label(identifying);
    List<String> seconds = all.stream().filter(label -> !label.equals(identifying)).toList();
    seconds.forEach(label -> labels.checkSecond(label, file));
    return new RowLabels(
        identifying,
        token,
        seconds.stream().mapToInt(label -> names.mark(identifying, label)).toArray(),
        entries.constraintsOn(Stream.concat(Stream.of(identifying), seconds.stream()).toList()));
  }
}
