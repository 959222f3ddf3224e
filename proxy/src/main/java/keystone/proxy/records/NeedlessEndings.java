package keystone.proxy.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.CatalogLock;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.query.graph.EntryTable;
import keystone.query.graph.Graph;
import keystone.runtime.Fiber;

/**
 * Finds the records of {@link LastLabels} at one version, and deletes those that nothing needs.
 *
 * @param version the one that {@code today} reads
 */
public record NeedlessEndings(Transactor transactor, EntryTable.Reader today, long version) {
  private static final List<Integer> LABELS = List.of(Records.ENDINGS, Records.PACKED_ENDINGS);

  public boolean areAnyStored() {
    return LABELS.stream().anyMatch(label -> Records.hasAny(today, label));
  }

  /** Deletes those that are still as they are at the earliest version that users can read. */
  public void deleteAsOf(EntryTable.Reader earliest, long earliestVersion) {
    // A restore brings another cluster's versions, which may be higher than any of this one's.
    List<Filter> candidates =
        List.of(
            new Filter(EndingFormat.VERSION, Comparison.LESS_OR_EQUAL, earliestVersion),
            new Filter(
                EndingFormat.VERSION, Comparison.GREATER, Math.max(version, earliestVersion)));
    BatchSize batch = new BatchSize(Records.EXPIRY_BATCH);
    for (int label : LABELS) {
      for (Filter filter : candidates) {
        Records.scan(
            today,
            label,
            List.of(filter),
            records -> delete(FetchedRows.of(earliest, records, EndingFormat.VERSION), batch));
      }
    }
  }

  private void delete(Map<VertexId, PropertyMap> needless, BatchSize batch) {
    List<VertexId> left = new ArrayList<>(needless.keySet());
    while (!left.isEmpty()) {
      batch
          .transact(
              transactor,
              CatalogLock.NO_TICKET,
              (graph, most) -> {
                List<VertexId> some = left.subList(0, Math.min(most, left.size()));
                deleteUnchanged(graph, some, needless);
                return some;
              })
          .clear();
      Fiber.giveWay();
    }
  }

  private static void deleteUnchanged(
      Graph graph, List<VertexId> records, Map<VertexId, PropertyMap> needless) {
    FetchedRows.of(graph::open, records, EndingFormat.VERSION)
        .forEach((record, row) -> {
          if (row.equals(needless.get(record))) {
            graph.writes().deleteVertex(record);
          }
        });
  }
}
