package keystone.bulk.load;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import keystone.bulk.mapping.Layout;
import keystone.bulk.spill.Spill;
import keystone.bulk.table.Problems;
import keystone.model.PropertyMap;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueEntries;
import org.jspecify.annotations.Nullable;

/**
 * Holds an import's edges to their constraints (U7). Their entries name their ids, and must leave
 * out those that are skipped, so this comes after all else, and writes segments of its own.
 */
record EdgeConstraints(
    List<Unique> constraints, Linker linker, SegmentBuilder builder, Problems breaches) {
  /** Judges each edge that starts in a bucket, and spills its entries. */
  void check(int worker, int bucket) throws IOException {
    Buckets buckets = linker.buckets();
    LongSet skipped = builder.droppedIds(bucket);
    long nextId = linker.edgeIds().first(bucket);
    for (Spill.Slice slice : buckets.outgoing.slices(bucket)) {
      Records edges = buckets.inMemory(worker).outgoing().load(slice).numberFrom(nextId);
      nextId += edges.count();
      for (int edge = 0; edge < edges.count(); edge++) {
        for (Unique constraint : constraints) {
          if (constraint.label() == edges.type(edge) && !skipped.contains(edges.id(edge))) {
            check(worker, constraint, edges, edge);
          }
        }
      }
    }
  }

  private void check(int worker, Unique constraint, Records edges, int edge) throws IOException {
    Buckets buckets = linker.buckets();
    List<@Nullable Object> values =
        constraint.properties().stream()
            .<@Nullable Object>map(property -> edges.value(edge, property))
            .toList();
    Origin origin = edges.origin(edge);
    String breach = constraint.breachBy(values, linker.catalog());
    if (breach != null) {
      linker.readings().noteBroken(constraint);
      Layout file = buckets.file(origin.file());
      file.cells()
          .report(
              breaches,
              origin.line(),
              Entries.columnOf(constraint, file, linker.catalog()),
              breach);
    }
    PropertyMap row =
        UniqueEntries.rowFor(edges.owners().vertices().get(edges.owner(edge)), edges.id(edge));
    Entries.spill(
        constraint,
        values,
        row,
        Origin.pack(origin.file(), origin.line()),
        buckets,
        buckets.edgeEntries,
        worker);
  }

  /** Checks a bucket's entries against each other and the cluster's, and uploads them. */
  void writeEntries(int worker, int bucket) throws IOException {
    Buckets buckets = linker.buckets();
    Records held = buckets.inMemory(worker).vertices();
    linker.checkKeys(held.load(buckets.edgeEntries.whole(bucket)));
    if (linker.duplicates().count() == 0) {
      builder.addRows(bucket, held.load(buckets.edgeEntries.whole(bucket)).sort());
    }
  }
}
