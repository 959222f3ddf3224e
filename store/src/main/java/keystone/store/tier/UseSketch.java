package keystone.store.tier;

/**
 * Estimates how often each piece that is not cached has been used: a count-min sketch with two
 * counters of one byte for a hash. It errs only upwards. Not thread-safe.
 */
final class UseSketch {
  static final int MAX_USES = 255;

  private final byte[] counters;

  UseSketch(int sizeBytes) {
    counters = new byte[Math.max(1, sizeBytes)];
  }

  int sizeBytes() {
    return counters.length;
  }

  /** Counts one more use, and returns them all. */
  int use(int hash) {
    int uses = Math.min(counters[first(hash)] & 0xFF, counters[second(hash)] & 0xFF) + 1;
    raise(hash, uses);
    return Math.min(uses, MAX_USES);
  }

  /** Makes a piece's estimate at least so many uses, as far as a counter goes. */
  void raise(int hash, int uses) {
    raiseCounter(first(hash), uses);
    raiseCounter(second(hash), uses);
  }

  void halve() {
    for (int at = 0; at < counters.length; at++) {
      counters[at] = (byte) ((counters[at] & 0xFF) >> 1);
    }
  }

  private void raiseCounter(int at, int uses) {
    counters[at] = (byte) Math.clamp(uses, counters[at] & 0xFF, MAX_USES);
  }

  private int first(int hash) {
    return (int) (Integer.toUnsignedLong(hash) * counters.length >>> Integer.SIZE);
  }

  private int second(int hash) {
    return first(Integer.reverse(hash));
  }
}
