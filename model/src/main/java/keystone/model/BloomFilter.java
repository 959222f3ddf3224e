package keystone.model;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * A Bloom filter of 64-bit hashes. Encoded: the number of probes (byte), the number of words
 * (varint), then the words.
 */
public final class BloomFilter {
  private final long[] words;
  private final int probes;

  public BloomFilter(long keys, int bitsPerKey) {
    this(
        new long[Math.toIntExact(keys * bitsPerKey / Long.SIZE + 1)],
        (int) Math.round(bitsPerKey * Math.log(2)));
  }

  private BloomFilter(long[] words, int probes) {
    this.words = words;
    this.probes = probes;
  }

  public static BloomFilter read(ByteReader in) {
    int probes = in.readByte();
    long[] words = new long[in.readCount()];
    for (int i = 0; i < words.length; i++) {
      words[i] = in.readLong();
    }
    return new BloomFilter(words, probes);
  }

  public void write(ByteWriter out) {
    out.writeByte(probes);
    out.writeVarInt(words.length);
    for (long word : words) {
      out.writeLong(word);
    }
  }

  public void add(long hash) {
    long state = VertexHash.mix(hash);
    for (int probe = 0; probe < probes; probe++, state = next(state)) {
      words[wordOf(state)] |= 1L << (state >>> 26);
    }
  }

  public boolean mayContain(long hash) {
    long state = VertexHash.mix(hash);
    for (int probe = 0; probe < probes; probe++, state = next(state)) {
      if ((words[wordOf(state)] & 1L << (state >>> 26)) == 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Loads the words of a hash's first two probes, so that many filters' cache misses can overlap.
   */
  public long touch(long hash) {
    long state = VertexHash.mix(hash);
    return words[wordOf(state)] + words[wordOf(next(state))];
  }

  public long sizeBytes() {
    return (long) words.length * Long.BYTES;
  }

  private int wordOf(long state) {
    return (int) ((state >>> 32) * words.length >>> 32);
  }

  private static long next(long state) {
    return state * 0xD1342543DE82EF95L + 1;
  }
}
