package keystone.store.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All the filters that one index has in one partition, side by side. An equality lookup asks every
 * partition and finds nothing in nearly all, so what it costs is the cache misses on the way to
 * these bits. Immutable.
 */
public final class IndexFilters {
  private final int indexId;
  private final RunFilter[] filters;

  private IndexFilters(int indexId, RunFilter[] filters) {
    this.indexId = indexId;
    this.filters = filters;
  }

  /** The filters of these files, or null if one of them has no footer in memory. */
  public static @Nullable IndexFilters of(int indexId, List<IndexObject> files) {
    List<RunFilter> filters = new ArrayList<>();
    for (IndexObject file : files) {
      IndexObject.Contents footer = file.footer();
      if (footer == null) {
        return null;
      }
      footer.runs().forEach(run -> filters.add(run.filter()));
    }
    return new IndexFilters(indexId, filters.toArray(RunFilter[]::new));
  }

  public int indexId() {
    return indexId;
  }

  /** False if no entry was added under any of the hashes. */
  public boolean mayContainAny(long[] hashes) {
    for (RunFilter filter : filters) {
      for (long hash : hashes) {
        if (filter.mayContain(hash)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Loads the first words that a test of the hash will look at, without branching on them. */
  public long touch(long hash) {
    long loaded = 0;
    for (RunFilter filter : filters) {
      loaded += filter.touch(hash);
    }
    return loaded;
  }
}
