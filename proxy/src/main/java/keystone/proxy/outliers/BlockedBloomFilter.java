package keystone.proxy.outliers;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import keystone.model.VertexHash;

/**
 * A Bloom filter of well-mixed hashes that keeps each one's eight bits in four adjacent words. A
 * test has no branch, so the cache misses of consecutive tests overlap.
 */
final class BlockedBloomFilter {

  /** When it is full, it then contains about one in 750 of the hashes that were never added. */
  static final int BITS_PER_HASH = 16;

  private static final int BLOCK_WORDS = 4;
  private static final int CHOICE_BITS = 12;

  private final long[] words;
  private final long blocks;

  BlockedBloomFilter(long capacity) {
    blocks = capacity * BITS_PER_HASH / (BLOCK_WORDS * Long.SIZE) + 1;
    words = new long[Math.toIntExact(blocks * BLOCK_WORDS)];
  }

  void add(long hash) {
    int first = firstWord(hash);
    long choices = VertexHash.mix(hash);
    for (int word = 0; word < BLOCK_WORDS; word++, choices >>>= CHOICE_BITS) {
      words[first + word] |= bitsOf(choices);
    }
  }

  boolean mayContain(long hash) {
    int first = firstWord(hash);
    long choices = VertexHash.mix(hash);
    long missing = 0;
    for (int word = 0; word < BLOCK_WORDS; word++, choices >>>= CHOICE_BITS) {
      missing |= bitsOf(choices) & ~words[first + word];
    }
    return missing == 0;
  }

  int wordCount() {
    return words.length;
  }

  /** So many of its words, or those that are left. */
  byte[] copy(int from, int most) {
    int count = Math.min(most, words.length - from);
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES);
    bytes.asLongBuffer().put(words, from, count);
    return bytes.array();
  }

  /** Adds what {@link #copy} gave of a filter with the same capacity. */
  void addAll(int from, byte[] copied) {
    LongBuffer added = ByteBuffer.wrap(copied).asLongBuffer();
    for (int word = from; added.hasRemaining(); word++) {
      words[word] |= added.get();
    }
  }

  private int firstWord(long hash) {
    return BLOCK_WORDS * (int) ((hash >>> 32) * blocks >>> 32);
  }

  /** One bit in each half of a word, so that the two never coincide. */
  private static long bitsOf(long choices) {
    return 1L << (choices & 31) | 1L << (choices >>> 6 | 32);
  }
}
