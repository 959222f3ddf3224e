package keystone.proxy.locate;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keystone.directory.client.ListingListener;
import keystone.model.catalog.Fingerprints;
import keystone.wire.directory.Listing;
import keystone.wire.directory.WrittenValues;

/**
 * The partitions in which the latest commits wrote each value of a selective index (N5). It keeps a
 * few generations of them, and forgets the oldest. Any thread may call.
 */
public final class RecentValues implements ListingListener {
  private static final int GENERATIONS = 4;

  /** Locators have the time that these take to fill, to gather what is in the others. */
  private static final int YOUNG_GENERATIONS = 2;

  /** It fills a hash table of three megabytes. */
  private static final int LEAST_GENERATION_VALUES = 196_000;

  /** More nodes take more writes, and longer for a round. */
  private static final int GENERATION_VALUES_PER_NODE = 2048;

  private final List<Generation> generations = new ArrayList<>(List.of(new Generation()));
  private final Int2LongMap lastUnlisted = new Int2LongOpenHashMap();
  private long forgottenThrough;
  private int generationValues = LEAST_GENERATION_VALUES;

  private boolean demanded;

  private static final class Generation {
    final Long2IntMap firstPartitions = new Long2IntOpenHashMap();
    final Long2ObjectMap<IntSet> otherPartitions = new Long2ObjectOpenHashMap<>();
    long newestVersion;
    int size;

    Generation() {
      firstPartitions.defaultReturnValue(-1);
    }

    void add(long key, int partition, long version) {
      newestVersion = Math.max(newestVersion, version);
      int first = firstPartitions.putIfAbsent(key, partition);
      if (first < 0
          || (first != partition
              && otherPartitions.computeIfAbsent(key, _ -> new IntOpenHashSet(2)).add(partition))) {
        size++;
      }
    }

    void find(long key, BitSet partitions) {
      int first = firstPartitions.get(key);
      if (first >= 0) {
        partitions.set(first);
        otherPartitions.getOrDefault(key, IntSet.of()).forEach(partitions::set);
      }
    }
  }

  @Override
  public synchronized void committed(long version, Listing listing) {
    long[] values = listing.hashes();
    if (values == null) {
      lastUnlisted.mergeLong(listing.index(), version, Math::max);
      return;
    }
    for (long value : values) {
      if (generations.getLast().size >= generationValues) {
        age();
      }
      generations
          .getLast()
          .add(
              keyOf(listing.index(), WrittenValues.fingerprintOf(value)),
              WrittenValues.partitionOf(value),
              version);
    }
  }

  @Override
  public synchronized void missedSome(long version) {
    forgottenThrough = Math.max(forgottenThrough, version);
  }

  /**
   * Adds the partitions in which any of the values has been written after a version, and up to the
   * newest that has been handed out. Returns false if it does not know them all.
   */
  public synchronized boolean addWrittenAfter(
      long version, int index, long[] fingerprints, BitSet partitions) {
    for (Generation generation : generations) {
      for (int i = 0; generation.newestVersion > version && i < fingerprints.length; i++) {
        generation.find(keyOf(index, fingerprints[i]), partitions);
      }
    }
    return version >= completeAfter(index);
  }

  /** Says that a lookup wants locators. */
  public synchronized void noteDemand() {
    demanded = true;
  }

  /** Whether one has since the last call. */
  synchronized boolean takeDemand() {
    boolean taken = demanded;
    demanded = false;
    return taken;
  }

  /** The version through which locators should have gathered an index's values. */
  synchronized long dueThrough(int index) {
    long due = completeAfter(index);
    for (int old = 0; old < generations.size() - YOUNG_GENERATIONS; old++) {
      due = Math.max(due, generations.get(old).newestVersion);
    }
    return due;
  }

  /** Starts a generation. */
  synchronized void age() {
    generations.add(new Generation());
    if (generations.size() > GENERATIONS) {
      missedSome(generations.removeFirst().newestVersion);
    }
  }

  synchronized void sizeFor(int nodes) {
    generationValues = Math.max(LEAST_GENERATION_VALUES, nodes * GENERATION_VALUES_PER_NODE);
  }

  private long completeAfter(int index) {
    return Math.max(forgottenThrough, lastUnlisted.get(index));
  }

  private static long keyOf(int index, long fingerprint) {
    return (long) index << (Fingerprints.BITS + 1) | fingerprint;
  }
}
