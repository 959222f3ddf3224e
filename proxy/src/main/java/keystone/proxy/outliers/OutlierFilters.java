package keystone.proxy.outliers;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import keystone.directory.client.ListingListener;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Index;
import keystone.model.column.VertexColumn;
import keystone.wire.directory.Listing;
import org.jspecify.annotations.Nullable;

/** The process's filters of outliers, by index. Any thread may call. */
public final class OutlierFilters implements ListingListener {
  final LongAdder spared = new LongAdder();
  private final Map<Integer, IndexOutliers> byIndex = new ConcurrentHashMap<>();

  @Override
  public void committed(long version, Listing outliers) {
    IndexOutliers known = byIndex.get(outliers.index());
    if (known != null) {
      known.add(outliers);
    }
  }

  @Override
  public void missedSome(long version) {
    byIndex.values().forEach(IndexOutliers::invalidate);
  }

  /** How many vertices have not had to be fetched. */
  public long sparedFetches() {
    return spared.sum();
  }

  /** The filter that can answer for a property of these vertices, which share one label. */
  @Nullable OutlierFilter find(VertexColumn vertices, int property, Catalog catalog, long version) {
    for (Index index : catalog.indexes()) {
      if (index.labelOrType() == vertices.label(0)
          && index.canHaveCommonValue()
          && index.properties().getFirst() == property) {
        CommonValue common = index.common();
        if (common != null) {
          return of(index.id()).filterFor(common, version);
        }
        of(index.id()).offer(vertices);
      }
    }
    return null;
  }

  IndexOutliers of(int index) {
    IndexOutliers known = byIndex.get(index);
    return known != null ? known : byIndex.computeIfAbsent(index, _ -> new IndexOutliers());
  }

  /** The indexes whose property has been fetched. Removing one forgets it. */
  Set<Integer> indexes() {
    return byIndex.keySet();
  }
}
