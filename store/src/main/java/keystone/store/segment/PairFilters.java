package keystone.store.segment;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import keystone.model.BloomFilter;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * For some types of edge, a filter of the pairs of vertices that a segment's outgoing lists join. A
 * MERGE of a new edge then need not fetch its vertex's history to learn that it is new. Immutable.
 *
 * <p>They are part of the footer, so they may take only a small share of a segment. That goes to
 * the types with the fewest edges. Encoded: {@code (tag filter)*}, up to the end of the input.
 */
public final class PairFilters {
  private static final int BITS_PER_PAIR = 7;
  private static final double SHARE_OF_SEGMENT = 0.01;

  /** Bounds what a writer holds. */
  private static final int MAX_PAIRS = 1 << 21;

  private final Int2ObjectMap<BloomFilter> byTag = new Int2ObjectArrayMap<>(0);

  PairFilters(ByteReader in) {
    while (in.remaining() > 0) {
      byTag.put(in.readVarInt(), BloomFilter.read(in));
    }
  }

  /** False if the vertex's list with this tag has no edge to the far vertex. */
  public boolean mayJoin(int tag, long vertexHash, long farHash) {
    BloomFilter filter = byTag.get(tag);
    return filter == null || filter.mayContain(hashOf(vertexHash, farHash));
  }

  long memoryBytes() {
    return byTag.values().stream().mapToLong(BloomFilter::sizeBytes).sum();
  }

  private static long hashOf(long vertexHash, long farHash) {
    return VertexHash.mix(vertexHash) + farHash;
  }

  /** Gathers the pairs of every list that is written. */
  static final class Writer {
    private final Int2ObjectMap<LongArrayList> pairsByTag = new Int2ObjectLinkedOpenHashMap<>();
    private final IntSet givenUp = new IntOpenHashSet();
    private long pairCount;

    void add(long vertexHash, int tag, int count, IntToLongFunction farHash) {
      if (!ListTag.isEdges(tag)
          || ListTag.isTombstones(tag)
          || ListTag.direction(tag) != Direction.OUT
          || givenUp.contains(tag)) {
        return;
      }
      LongArrayList pairs = pairsByTag.computeIfAbsent(tag, _ -> new LongArrayList());
      for (int row = 0; row < count; row++) {
        pairs.add(hashOf(vertexHash, farHash.applyAsLong(row)));
      }
      pairCount += count;
      while (pairCount > MAX_PAIRS) {
        int commonest = rarestFirst().getLast();
        pairCount -= pairsByTag.remove(commonest).size();
        givenUp.add(commonest);
      }
    }

    void write(ByteWriter out, long segmentBytes) {
      long roomBits = (long) (SHARE_OF_SEGMENT * (double) segmentBytes * Byte.SIZE);
      for (int tag : rarestFirst()) {
        LongArrayList pairs = pairsByTag.get(tag);
        roomBits -= (long) pairs.size() * BITS_PER_PAIR;
        if (roomBits >= 0) {
          BloomFilter filter = new BloomFilter(pairs.size(), BITS_PER_PAIR);
          pairs.forEach(filter::add);
          out.writeVarInt(tag);
          filter.write(out);
        }
      }
    }

    private List<Integer> rarestFirst() {
      return pairsByTag
          .keySet()
          .intStream()
          .boxed()
          .sorted(Comparator.comparingInt(tag -> pairsByTag.get((int) tag).size()))
          .toList();
    }
  }
}
