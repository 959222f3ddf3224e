package keystone.store.locate;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.model.catalog.Arc;
import keystone.runtime.Fiber;
import keystone.store.column.Bits;
import keystone.store.index.SortedLongs;
import keystone.store.index.SortedRuns;
import keystone.wire.locate.Locate;
import keystone.wire.locate.ReadValues;
import org.jspecify.annotations.Nullable;

/**
 * A locator's table of one index: the partitions that have each fingerprint of an arc (N3, N4).
 * Rounds fill it, one call at a time, on a fiber of the worker. Any thread may ask it.
 *
 * <p>A pair is kept as one number: the fingerprint's offset in the arc, above the partition. Those
 * of index files are only ever added, and those of unflushed changes are replaced by each round.
 */
public final class ValueTable {
  /** Sorting so many takes a few milliseconds. */
  private static final int BATCH_PAIRS = 1 << 18;

  private final Arc arc;
  private final int partitionCount;
  private final int partitionBits;
  private final Pairs stored;
  private volatile Pairs unflushed;

  /** For each partition, how many pairs each of its runs has given. */
  private final Map<Integer, Long2IntMap> runs = new HashMap<>();

  private final BitSet answered = new BitSet();
  private long flushedThrough;
  private volatile @Nullable Round latest;

  /** What a round left, with the partitions that it could not read. */
  private record Round(long since, long through, List<SortedLongs> pairs, int[] unread) {}

  public ValueTable(Arc arc, int partitionCount) {
    this.arc = arc;
    this.partitionCount = partitionCount;
    partitionBits = Bits.width(partitionCount - 1);
    stored = new Pairs();
    unflushed = new Pairs();
  }

  public Arc arc() {
    return arc;
  }

  /** Null before the first round has ended, or if a fingerprint is outside the arc. */
  public Locate.@Nullable Locations locate(long[] fingerprints) {
    Round round = latest;
    if (round == null || !Arrays.stream(fingerprints).allMatch(arc::contains)) {
      return null;
    }
    IntSet found = new IntOpenHashSet(round.unread);
    long mask = Bits.mask(partitionBits);
    for (long fingerprint : fingerprints) {
      long first = pairOf(fingerprint, 0);
      for (SortedLongs pairs : round.pairs) {
        pairs.forEachBetween(first, first | mask, pair -> found.add((int) (pair & mask)));
      }
    }
    return new Locate.Locations(round.since, round.through, found.toIntArray());
  }

  /** Whether its last round was at this version, or a later one. */
  public boolean reaches(long version) {
    Round round = latest;
    return round != null && round.through >= version;
  }

  /**
   * Whether every lookup has to ask some partitions, because the last round could not read them.
   */
  public boolean hasUnread() {
    Round round = latest;
    return round != null && round.unread.length > 0;
  }

  public List<Long> knownRuns(int partition) {
    return List.copyOf(runs.getOrDefault(partition, Long2IntMaps.EMPTY_MAP).keySet());
  }

  public void add(int partition, ReadValues.Answer answer) {
    for (ReadValues.Run run : answer.runs()) {
      stored.add(run.fingerprints(), partition);
      runs.computeIfAbsent(partition, _ -> new Long2IntOpenHashMap(1))
          .put(run.name(), run.fingerprints().length);
    }
    ReadValues.Rest rest = answer.rest();
    if (rest != null) {
      Long2IntMap known = runs.get(partition);
      if (known != null) {
        known.keySet().retainAll(new LongOpenHashSet(rest.allRuns()));
      }
      unflushed.add(rest.unflushed(), partition);
      flushedThrough = Math.max(flushedThrough, rest.flushedThrough());
      answered.set(partition);
    }
  }

  /** Ends a round whose answers all came from copies that held every write through a version. */
  public void endRound(long through) {
    List<SortedLongs> pairs = new ArrayList<>(stored.sorted());
    pairs.addAll(unflushed.sorted());
    answered.flip(0, partitionCount);
    latest = new Round(flushedThrough, through, pairs, answered.stream().toArray());
    answered.clear();
    unflushed = new Pairs();
  }

  /** Whether most of its pairs are of runs that are gone. Ask between rounds. */
  public boolean isMostlyStale() {
    long live =
        runs.values().stream()
            .mapToLong(sizes -> sizes.values().intStream().asLongStream().sum())
            .sum();
    return stored.set.runs().stream().mapToLong(SortedLongs::size).sum() > 2 * live;
  }

  public long memoryBytes() {
    Round round = latest;
    return Stream.of(
            stored.set.runs(),
            unflushed.set.runs(),
            round == null ? List.<SortedLongs>of() : round.pairs)
        .flatMap(List::stream)
        .distinct()
        .mapToLong(SortedLongs::memoryBytes)
        .sum();
  }

  private long pairOf(long fingerprint, int partition) {
    return arc.offsetOf(fingerprint) << partitionBits | partition;
  }

  private final class Pairs {
    final SortedRuns set =
        new SortedRuns(pairOf(arc.last(), 0) | Bits.mask(partitionBits), Fiber::giveWay);
    private LongArrayList unsorted = new LongArrayList();

    void add(long[] fingerprints, int partition) {
      for (long fingerprint : fingerprints) {
        unsorted.add(pairOf(fingerprint, partition));
      }
      if (unsorted.size() >= BATCH_PAIRS) {
        set.add(unsorted);
        unsorted.clear();
      }
    }

    List<SortedLongs> sorted() {
      set.add(unsorted);
      unsorted = new LongArrayList();
      return set.runs();
    }
  }
}
