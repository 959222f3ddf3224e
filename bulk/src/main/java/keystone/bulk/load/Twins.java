package keystone.bulk.load;

import java.util.BitSet;
import java.util.function.Function;
import keystone.bulk.cell.Cell;
import keystone.bulk.cell.NumberStyle;
import keystone.bulk.mapping.Layout;
import keystone.bulk.table.Problems;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.UniqueEntries;
import keystone.model.column.VertexColumn;
import org.jspecify.annotations.Nullable;

/**
 * Finds cells that could name two vertices. The keys 7 and '7' are twins: a cell holds both the
 * same way, and unless its type is declared it is read by a guess, which a stored twin puts in
 * doubt.
 */
record Twins(StoredVertices cluster, Catalog catalog, Buckets buckets, Problems ambiguous) {
  /** Checks the records' owners, each of which was read from the given column of its file. */
  void check(Records records, Function<Layout, Layout.@Nullable IdColumn> columnOf) {
    if (cluster.populated().isEmpty()) {
      return;
    }
    VertexColumn owners = records.owners().vertices();
    BitSet guessed = new BitSet();
    for (int record = 0; record < records.count(); record++) {
      if (isGuessed(columnOf.apply(buckets.file(records.origin(record).file())))) {
        guessed.set(records.owner(record));
      }
    }
    BitSet doubtful = withStoredTwin(owners, guessed);
    for (int record = 0; !doubtful.isEmpty() && record < records.count(); record++) {
      Origin origin = records.origin(record);
      Layout file = buckets.file(origin.file());
      Layout.IdColumn ids = columnOf.apply(file);
      if (doubtful.get(records.owner(record)) && ids != null && isGuessed(ids)) {
        VertexId vertex = owners.get(records.owner(record));
        String message =
            "it could mean %1$s %2$s or %1$s '%2$s'. %3$s"
                .formatted(
                    catalog.labels().name(vertex.label()), vertex.keyValue(), ids.howToDeclare());
        file.cells().report(ambiguous, origin.line(), ids.column(), message);
      }
    }
  }

  private BitSet withStoredTwin(VertexColumn vertices, BitSet rows) {
    VertexColumn twins = new VertexColumn(vertices.size());
    BitSet asked = new BitSet();
    for (int row = 0; row < vertices.size(); row++) {
      VertexId twin =
          rows.get(row) && !UniqueEntries.isEntry(vertices.label(row))
              ? twinOf(vertices.get(row))
              : null;
      asked.set(row, twin != null);
      twins.add(twin == null ? vertices.get(row) : twin);
    }
    return cluster.among(twins, asked);
  }

  /** An id that is looked up among the import's own vertices has only one meaning. */
  private static boolean isGuessed(Layout.@Nullable IdColumn ids) {
    return ids != null && !ids.declared() && ids.space().holdsKeys();
  }

  static @Nullable VertexId twinOf(VertexId vertex) {
    String text = vertex.text();
    if (text == null) {
      return VertexId.of(vertex.label(), Long.toString(vertex.key()));
    }
    Long key = new Cell(NumberStyle.PLAIN).set(text).plainInteger();
    return key == null ? null : VertexId.of(vertex.label(), key.longValue());
  }
}
