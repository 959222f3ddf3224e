package keystone.directory.leader;

/**
 * When each key was last written, in a fixed amount of memory. A key shares a bucket with others,
 * and a new one takes the place of the oldest there. So what has been forgotten is no newer than
 * anything that its bucket still holds.
 */
final class WrittenKeys {
  private static final int WAYS = 8;

  /** A key and its version, for each way of each bucket. A free place has version 0. */
  private final long[] places;

  /** Takes 16 bytes for each key. The capacity is a power of two. */
  WrittenKeys(int capacity) {
    places = new long[2 * capacity];
  }

  /** Versions must come in order, and keys must be well mixed. */
  void put(long key, long version) {
    int at = placeOf(key);
    places[at] = key;
    places[at + 1] = version;
  }

  /** The key has not been written after this version. The answer never falls. */
  long lastWritten(long key) {
    return places[placeOf(key) + 1];
  }

  /** Its own, or else the oldest of its bucket. */
  private int placeOf(long key) {
    int first = (int) key * 2 * WAYS & (places.length - 1);
    int oldest = first;
    for (int at = first; at < first + 2 * WAYS; at += 2) {
      if (places[at] == key) {
        return at;
      }
      oldest = places[at + 1] < places[oldest + 1] ? at : oldest;
    }
    return oldest;
  }
}
