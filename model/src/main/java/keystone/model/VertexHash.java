package keystone.model;

/**
 * The hashes that place vertices. They are part of the stored format and never change.
 *
 * <p>The partition comes from the high 32 bits, so tables within a partition use the low ones.
 */
public final class VertexHash {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private VertexHash() {}

  public static long of(int label, long key) {
    return mix(key + (label + 1L) * GOLDEN);
  }

  /** The key that has this hash under a label. */
  public static long keyWith(int label, long hash) {
    long x = (hash ^ hash >>> 31 ^ hash >>> 62) * 0x319642B2D24D8EC3L;
    x = (x ^ x >>> 27 ^ x >>> 54) * 0x96DE1B173F119089L;
    return (x ^ x >>> 30 ^ x >>> 60) - (label + 1L) * GOLDEN;
  }

  /** The 64-bit stand-in for a string key. Equal stand-ins do not prove equal keys. */
  public static long ofText(String text) {
    int length = text.length();
    long hash = (length + 1L) * GOLDEN;
    long word = 0;
    for (int i = 0; i < length; i++) {
      word = word << 16 | text.charAt(i);
      if ((i & 3) == 3) {
        hash = mix(hash ^ word);
        word = 0;
      }
    }
    return mix(hash + word);
  }

  public static int partition(long hash, int partitionCount) {
    return (int) ((hash >>> 32) * partitionCount >>> 32);
  }

  /** A bijection in which each input bit affects every output bit (Stafford's variant 13). */
  public static long mix(long value) {
    long x = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
