package keystone.proxy.outliers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import keystone.directory.client.FailedJobs;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CommonValue;
import keystone.model.catalog.Index;
import keystone.model.column.VertexColumn;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.proxy.admission.MemoryBudget;
import keystone.runtime.Loop;
import keystone.wire.filters.FilterPoll;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds common values among the indexed properties that queries fetch, builds or loads their
 * filters, and withdraws those that are written too often. None of its choices can change an
 * answer.
 */
public final class OutlierUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(OutlierUpkeep.class);
  public static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** With fewer, nearly every hop would still ask most of its nodes. */
  private static final double COMMON_SHARE = 0.9;

  /** Each outlier goes through the directory to every proxy, so 2,000 a second are enough. */
  private static final long MAX_WRITTEN = 60_000;

  private static final long WRITTEN_WINDOW_NANOS = SECONDS.toNanos(30);
  private static final long AFTER_SAMPLE_NANOS = SECONDS.toNanos(10);

  /** Declaring a value replays the writes that are in flight, so it must not come and go. */
  private static final long AFTER_GIVING_UP_NANOS = MINUTES.toNanos(10);

  /** Imports in a row keep a filter out of date, and builds may then take a quarter of the time. */
  private static final int BUILD_DUTY = 4;

  private static final long MIN_CAPACITY = 1 << 16;
  private static final Projection VERTICES = new Projection(true, false, new int[0], false, false);

  private final Loop loop;
  private final OutlierFilters filters;
  private final IndexedGraph graph;
  private final FilterSharing sharing;
  private final MemoryBudget memory;
  private final Map<Integer, Upkeep> byIndex = new TreeMap<>();

  public OutlierUpkeep(
      Loop loop,
      OutlierFilters filters,
      IndexedGraph graph,
      FilterSharing sharing,
      MemoryBudget memory) {
    this.loop = loop;
    this.filters = filters;
    this.graph = graph;
    this.sharing = sharing;
    this.memory = memory;
  }

  /** Does what is due, blocking the calling fiber. Call it about once in each period. */
  public void review() {
    for (Index index : graph.knownCatalog().indexes()) {
      if (index.common() != null && !CommonValue.canBe(index.common().value())) {
        graph.setCommonValue(index.id(), null);
      }
    }
    for (int id : new TreeSet<>(filters.indexes())) {
      Index index = graph.knownCatalog().index(id);
      Upkeep upkeep = byIndex.computeIfAbsent(id, _ -> new Upkeep(filters.of(id)));
      if (index == null) {
        upkeep.keep(null);
        byIndex.remove(id);
        filters.indexes().remove(id);
      } else if (index.ready()) {
        upkeep.review(index);
      }
    }
  }

  private final class Upkeep {
    private final IndexOutliers outliers;
    private MemoryBudget.Account account = memory.open();
    private boolean wasDeclared;
    private long expectedCount;
    private long backlogAfter;
    private long windowStartNanos = loop.nowNanos();
    private long nextSampleNanos = loop.nowNanos();
    private long nextBuildNanos = loop.nowNanos();

    Upkeep(IndexOutliers outliers) {
      this.outliers = outliers;
    }

    void review(Index index) {
      CommonValue common = index.common();
      OutlierFilter filter = outliers.current;
      if (filter != null && (common == null || !filter.isValid())) {
        keep(null);
        sharing.withdraw(index.id());
      }
      long nowNanos = loop.nowNanos();
      if (wasDeclared && common == null) {
        nextSampleNanos = nowNanos + AFTER_GIVING_UP_NANOS;
      }
      wasDeclared = common != null;
      if (isWrittenTooOften() && common != null) {
        LOG.info("The index {} loses its common value, as others are often written", index.name());
        graph.setCommonValue(index.id(), null);
      } else if (common == null && nowNanos - nextSampleNanos >= 0) {
        lookForCommonValue(index);
      } else if (common != null && nowNanos - nextBuildNanos >= 0 && needsBuild()) {
        obtain(index, common);
        return;
      } else if (common != null && filter != null && filter.isValid() && !filter.isOverfull()) {
        sharing.offer(index.id(), filter);
      }
      outliers.dropBacklog();
    }

    /** Loads a copy of another proxy's filter, or builds one, or waits for either (R11e). */
    private void obtain(Index index, CommonValue common) {
      if (backlogAfter == 0 || !outliers.hasBacklog()) {
        // It hears of outliers from before its version is taken, so none falls between the two.
        backlogAfter = 0;
        outliers.startBacklog();
        backlogAfter = graph.newVersion();
      }

      FilterPoll.Reply advice = sharing.ask(index.id(), backlogAfter);
      FilterPoll.Copy copy = advice == null ? null : advice.toLoad();
      if (copy != null) {
        make(index, common, copy.capacity(), filter -> sharing.load(copy, filter));
      } else if (advice != null && advice.hasTurn()) {
        long capacity = Math.max(MIN_CAPACITY, expectedCount + expectedCount / 2);
        make(
            index,
            common,
            capacity,
            filter ->
                sharing.keepingTurn(
                    index.id(),
                    backlogAfter,
                    () -> graph.inBackground(version -> fill(filter, index, version))));
      }
    }

    private boolean needsBuild() {
      OutlierFilter filter = outliers.current;
      return outliers.wanted && (filter == null || filter.isOverfull());
    }

    private boolean isWrittenTooOften() {
      long elapsedNanos = loop.nowNanos() - windowStartNanos;
      if (elapsedNanos < WRITTEN_WINDOW_NANOS) {
        return false;
      }
      windowStartNanos += elapsedNanos;
      return outliers.written.sumThenReset()
          > MAX_WRITTEN * (elapsedNanos / (double) WRITTEN_WINDOW_NANOS);
    }

    private void lookForCommonValue(Index index) {
      VertexColumn sample = outliers.takeSample();
      if (sample == null) {
        return;
      }
      int[] property = {index.properties().getFirst()};
      ReadSpec spec =
          new ReadSpec.Fetch(List.of(), new Projection(false, false, property, false, false));
      Map<CommonValue, Integer> counts =
          graph.inBackground(version -> {
            Map<CommonValue, Integer> seen = new HashMap<>();
            version.read(
                spec,
                ReadInput.of(sample),
                rows -> {
                  for (int row = 0; row < rows.size(); row++) {
                    Object value = rows.property(0).get(row);
                    if (CommonValue.canBe(value)) {
                      seen.merge(new CommonValue(value), 1, Integer::sum);
                    }
                  }
                });
            return seen;
          });
      counts.values().removeIf(count -> count < COMMON_SHARE * sample.size());
      if (counts.isEmpty()) {
        nextSampleNanos = loop.nowNanos() + AFTER_SAMPLE_NANOS;
      }
      counts.keySet().forEach(common -> graph.setCommonValue(index.id(), common));
    }

    /** A first build may find its filter too small, and so serves to count for the second. */
    private void make(
        Index index, CommonValue common, long capacity, Predicate<OutlierFilter> filler) {
      outliers.wanted = false;
      OutlierFilter old = outliers.current;
      MemoryBudget.Account newAccount = memory.open();
      try {
        newAccount.charge(capacity * BlockedBloomFilter.BITS_PER_HASH / Byte.SIZE);
      } catch (KeystoneException e) {
        graph.report(
            new FailedJobs.Failure(
                "A proxy's filter for the index " + index.name(),
                String.valueOf(e.getMessage()),
                Duration.ofNanos(AFTER_GIVING_UP_NANOS),
                latest -> latest.index(index.id()) != null));
        nextBuildNanos = loop.nowNanos() + AFTER_GIVING_UP_NANOS;
        return;
      }
      long startNanos = loop.nowNanos();
      OutlierFilter filter = new OutlierFilter(common, capacity);

      try {
        if (outliers.endBacklogIn(filter)
            && isDeclared(filter, index, graph.knownCatalog())
            && filler.test(filter)) {
          expectedCount = filter.count();
          keep(filter);
          account = newAccount;
        }
      } finally {
        if (!filter.equals(outliers.current)) {
          outliers.setFilters(old, null);
          newAccount.shrinkTo(0);
        }
        if (!filter.isOverfull()) {
          nextBuildNanos = startNanos + (loop.nowNanos() - startNanos) * BUILD_DUTY;
        }
      }
    }

    private boolean fill(OutlierFilter filter, Index index, IndexedGraph.Version version) {
      if (!isDeclared(filter, index, version.catalog())) {
        return false;
      }
      Filter differs =
          new Filter(index.properties().getFirst(), Comparison.MAY_DIFFER, filter.common.value());
      version.read(
          new ReadSpec.Scan(index.labelOrType(), List.of(differs), Limit.NONE, VERTICES),
          ReadInput.NONE,
          rows -> {
            long[] hashes = new long[rows.size()];
            Arrays.setAll(hashes, rows.vertices()::hash);
            filter.add(hashes);
          });
      filter.markBuilt(version.number());
      LOG.info("Built the filter of {} outliers for the index {}", filter.count(), index.name());
      return true;
    }

    private static boolean isDeclared(OutlierFilter filter, Index index, Catalog catalog) {
      Index current = catalog.index(index.id());
      return current != null && Objects.equals(current.common(), filter.common);
    }

    /** Gives readers this filter, and frees the one that they had. */
    void keep(@Nullable OutlierFilter filter) {
      outliers.setFilters(filter, null);
      account.shrinkTo(0);
    }
  }
}
