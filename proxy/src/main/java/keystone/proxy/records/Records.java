package keystone.proxy.records;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.change.UsedKeys;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/** The labels of the system's records, which are part of the stored format, and what they share. */
final class Records {
  static final int IDEMPOTENCY_KEY = UsedKeys.LABEL;
  static final int STAGED_DELETES = UsedKeys.DELETE_LIST;
  static final int ENDINGS = Catalog.FIRST_INTERNAL_LABEL + 2;
  static final int PACKED_ENDINGS = Catalog.FIRST_INTERNAL_LABEL + 3;

  static final int EXPIRY_BATCH = 4096;

  private static final ReadSpec WHOLE_ROW =
      new ReadSpec.Fetch(List.of(), new Projection(false, false, new int[0], true, false));

  private Records() {}

  /** A vertex's properties, or null if it doesn't exist. */
  static @Nullable PropertyMap fetch(Graph graph, VertexId vertex) {
    try (Read read = graph.open(WHOLE_ROW, ReadInput.of(VertexColumn.of(vertex)))) {
      Rows rows = read.next();
      return rows == null ? null : rows.wholeRows().getFirst();
    }
  }

  /** Gives the records of a label that pass the filters, some at a time. */
  static void scan(
      EntryTable.Reader version, int label, List<Filter> filters, Consumer<List<VertexId>> sink) {
    ReadSpec scan = new ReadSpec.Scan(label, filters, Limit.NONE, Projection.VERTICES);
    try (Read read = version.open(scan, ReadInput.NONE, Guess.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        sink.accept(IntStream.range(0, rows.size()).mapToObj(rows.vertices()::get).toList());
      }
    }
  }

  static boolean hasAny(EntryTable.Reader version, int label) {
    ReadSpec scan =
        new ReadSpec.Scan(
            label, List.of(), new Limit(1, Limit.ANY_ORDER, false), Projection.VERTICES);
    try (Read read = version.open(scan, ReadInput.NONE, Guess.NONE)) {
      return read.next() != null;
    }
  }

  /** Deletes the records of a label whose time, in a property, is before the cutoff. */
  static void expireAll(Transactor transactor, int label, int property, LongSupplier cutoffMillis) {
    BatchSize batch = new BatchSize(EXPIRY_BATCH);
    while (batch.transact(
        transactor,
        CatalogLock.NO_TICKET,
        (graph, most) ->
            deleteSome(
                graph,
                label,
                new Filter(property, Comparison.LESS, cutoffMillis.getAsLong()),
                most))) {
      Fiber.giveWay();
    }
  }

  /** Says whether there were any. */
  private static boolean deleteSome(Graph graph, int label, Filter filter, int most) {
    ReadSpec scan =
        new ReadSpec.Scan(
            label, List.of(filter), new Limit(most, Limit.ANY_ORDER, false), Projection.VERTICES);
    try (Read read = graph.open(scan, ReadInput.NONE)) {
      Rows rows = read.next();
      for (int row = 0; rows != null && row < Math.min(most, rows.size()); row++) {
        graph.writes().deleteVertex(rows.vertices().get(row));
      }
      return rows != null;
    }
  }
}
