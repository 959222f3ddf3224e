package keystone.store.read;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.ReadSpec;
import keystone.store.memory.Entry;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.KeyList;
import keystone.store.segment.KeyRange;
import keystone.store.segment.ListCounts;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Fetches;
import org.jspecify.annotations.Nullable;

/**
 * Finds a scan's candidates among the keys of a partition, where that is less work than to go
 * through its records: for a small label, a range of keys, or the first vertices in the order of
 * their keys.
 */
final class KeySeek {
  /** Looking up a key costs several times as much as passing a record in its block. */
  private static final int SCAN_ADVANTAGE = 8;

  private static final int ALWAYS_WORTH_KEYS = 64;

  /** They are found again for each range of hashes. */
  private static final int MOST_KEYS = 1 << 16;

  /** Each run of each segment gives as many keys as are asked for, and all are held at once. */
  private static final int MOST_COLLECTED_KEYS = 4 * MOST_KEYS;

  /** About one round trip's worth. A cold partition in which more fail is no place to seek. */
  private static final int MOST_FAILED_TESTS = 256;

  private final ReadContext context;
  private final Shortcut shortcut;
  private final Fetches fetches;
  private final int label;
  private final Limit limit;
  private final boolean ordered;
  private final KeyRange filtered;
  private final Comparator<VertexId> order;

  // The first that have passed, in all partitions so far. They narrow the range once they are
  // enough.
  private final NavigableSet<VertexId> best;
  private KeyRange range;
  private boolean hasGuessed;
  private int tests;

  KeySeek(ReadContext context, Shortcut shortcut, ReadSpec.Scan spec) {
    this.context = context;
    this.shortcut = shortcut;
    fetches = context.fetches;
    label = spec.label();
    limit = spec.limit();
    ordered = limit.orderBy() == Filter.KEY && limit.rows() > 0 && limit.rows() <= MOST_KEYS;
    filtered = KeyRange.of(spec.filters());
    range = withinBound();
    order = limit.descending() ? VertexId.BY_KEY.reversed() : VertexId.BY_KEY;
    best = new TreeSet<>(order);
  }

  /** Whether the scan's filters or its limit leave out any keys. */
  boolean narrows() {
    return ordered || !filtered.equals(KeyRange.ALL);
  }

  /** False if the vertex cannot be among the scan's results. */
  boolean admits(VertexKey vertex) {
    return !ordered || range.place(vertex) == 0;
  }

  /**
   * Null if the partition is better scanned. They are incomplete if this adds to the read's wants.
   *
   * @param mostKeys more than these would cost more than the index that the scan could use
   * @param passes tells whether a vertex exists and passes the scan's filters
   */
  @Nullable List<VertexId> candidates(
      Partition partition,
      PartitionView view,
      int target,
      long mostKeys,
      Predicate<VertexId> passes) {
    long records = view.memory().rowCount();
    for (Layer layer : view.layers()) {
      SegmentFooter footer = footerWithRows(layer);
      if (footer != null && !footer.keys().cover(label, range)) {
        return null;
      }
      records += footer == null ? 0 : footer.recordCount();
    }
    int worthKeys =
        Math.clamp(Math.min(mostKeys, records / SCAN_ADVANTAGE), ALWAYS_WORTH_KEYS, MOST_KEYS);
    if (ordered && shortcut.begin(target, view)) {
      List<VertexId> passed =
          first(partition, view, passes, (int) Math.min(mostKeys, worthKeys + 2 * limit.rows()));
      if (shortcut.end()) {
        boolean hasBound = best.size() == limit.rows();
        shortcut.tighten(hasBound ? best.last().keyValue() : null);
        if (passed == null || (!hasBound && tests - passed.size() > MOST_FAILED_TESTS)) {
          shortcut.stopIfCold();
        }
        return passed;
      }
      forgetGuesses();
    }
    long keys = sumOfFooters(view, this::leastKeysIn);
    // A scan ends at its limit, where all the keys would have to be read and sorted.
    double recordsScanned = (double) records * (double) limit.enoughRows() / (double) keys;
    if (keys > worthKeys || (keys > ALWAYS_WORTH_KEYS && (double) keys > recordsScanned)) {
      return null;
    }
    List<VertexId> found = collect(partition, view, range, worthKeys);
    return found.size() < worthKeys ? found : null;
  }

  /** Guesses spare fetches in an attempt that is lost. They go if it has withdrawn its wants. */
  void forgetGuesses() {
    if (hasGuessed && fetches.wantedCount() == 0) {
      hasGuessed = false;
      best.clear();
      range = withinBound();
    }
  }

  private KeyRange withinBound() {
    return switch (ordered ? shortcut.bound() : null) {
      case Long key -> filtered.from(VertexId.of(label, key), !limit.descending());
      case String key -> filtered.from(VertexId.of(label, key), !limit.descending());
      case null, default -> filtered;
    };
  }

  /** Tests keys in order until enough have passed, or gives up after so many. */
  private @Nullable List<VertexId> first(
      Partition partition, PartitionView view, Predicate<VertexId> passes, int mostTests) {
    List<VertexId> passed = new ArrayList<>();
    VertexId last = null;
    tests = 0;
    for (int most = (int) limit.rows(); tests < mostTests; most = Math.min(4 * most, mostTests)) {
      int each = most;
      if (sumOfFooters(view, footer -> collectedFrom(footer, each)) > MOST_COLLECTED_KEYS) {
        return null;
      }
      int wantedBefore = fetches.wantedCount();
      List<VertexId> found =
          collect(
              partition, view, last == null ? range : range.from(last, limit.descending()), most);
      if (fetches.wantedCount() > wantedBefore) {
        return passed;
      }
      found.sort(order);
      // Past the first so many, some layer's keys may be missing.
      int distinct = 0;
      for (int at = 0; at < found.size() && distinct < most; at++) {
        VertexId key = found.get(at);
        distinct += at > 0 && key.equals(last) ? 0 : 1;
        if (key.equals(last)) {
          continue;
        }
        last = key;
        tests++;
        if (!isPastBest(key, 1) && test(key, passes)) {
          passed.add(key);
        }
        if (isPastBest(key, 0)) {
          return passed;
        }
        if (!shortcut.mayGoOn()) {
          return null;
        }
      }
      if (distinct < most) {
        return passed;
      }
    }
    return null;
  }

  private boolean isPastBest(VertexId key, int leastSign) {
    return best.size() == limit.rows() && order.compare(key, best.last()) >= leastSign;
  }

  private boolean test(VertexId key, Predicate<VertexId> passes) {
    int wantedBefore = fetches.wantedCount();
    boolean passed = passes.test(key);
    if (fetches.wantedCount() > wantedBefore) {
      hasGuessed = true;
      // Under a bound few keys are left, and a wrong guess would end the reply at the next
      // partition.
      passed = shortcut.bound() == null && context.expectsNextToPass();
    }
    if (passed && best.add(key) && best.size() >= limit.rows()) {
      if (best.size() > limit.rows()) {
        best.removeLast();
      }
      range = filtered.from(best.last(), !limit.descending());
    }
    return passed;
  }

  /**
   * At least the first so many keys in a range that have a row in any layer, some of them twice.
   */
  private List<VertexId> collect(
      Partition partition, PartitionView view, KeyRange within, int most) {
    List<VertexId> found = new ArrayList<>();
    for (Layer layer : view.layers()) {
      SegmentFooter footer = footerWithRows(layer);
      for (KeyList list : footer == null ? List.<KeyList>of() : footer.keys().of(label)) {
        if (footer != null && list.tag() == ListTag.ROW) {
          list.collect(
              within, most, limit.descending(), layer.segment().keyPages(footer, fetches), found);
        }
      }
    }
    if (view.memory().mayChangeRows(label, 0)) {
      view.unflushedKeys().collect(view.memory(), label, within, most, limit.descending(), found);
    }
    if (context.ownChanges != null) {
      context.ownChanges.forEachRow(entry -> {
        if (entry.kind() == Entry.PUT
            && entry.label() == label
            && entry.placeIn(within) == 0
            && partition.owns(VertexHash.of(label, entry.key()))) {
          found.add(entry.vertex());
        }
      });
    }
    context.examinedRows += found.size();
    return found;
  }

  private @Nullable SegmentFooter footerWithRows(Layer layer) {
    SegmentFooter footer = layer.ref().lacks(false, label) ? null : fetches.footer(layer.segment());
    return footer != null && footer.hasRowsOf(label) ? footer : null;
  }

  private long sumOfFooters(PartitionView view, ToLongFunction<SegmentFooter> figure) {
    long sum = 0;
    for (Layer layer : view.layers()) {
      SegmentFooter footer = footerWithRows(layer);
      sum += footer == null ? 0 : figure.applyAsLong(footer);
    }
    return sum;
  }

  private long collectedFrom(SegmentFooter footer, int most) {
    long runs = footer.keys().of(label).stream().mapToLong(KeyList::runCount).sum();
    return Math.min(runs * most, footer.recordCount());
  }

  /** An estimate from the footer alone. */
  private long leastKeysIn(SegmentFooter footer) {
    ListCounts counts = footer.counts();
    long rows = counts == null ? footer.recordCount() : counts.of(label, ListTag.ROW);
    if (range.equals(KeyRange.ALL)) {
      return rows;
    }
    long pages = 0;
    long within = 0;
    for (KeyList list : footer.keys().of(label)) {
      pages += list.pageCount();
      within += list.pagesWithin(range);
    }
    return rows * within / Math.max(1, pages);
  }
}
