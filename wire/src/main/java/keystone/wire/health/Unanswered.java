package keystone.wire.health;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * When the requests that one peer still owes were sent, oldest first. Those that are sent together
 * share an entry, and so does everything past a bound, which can only overstate an age.
 */
final class Unanswered {
  private static final long TOGETHER_NANOS = MICROSECONDS.toNanos(500);
  private static final int MAX_ENTRIES = 1024;

  // A ring, whose length is a power of two. An entry holds the last of its requests' numbers.
  private long[] numbers = new long[8];
  private long[] sentAtNanos = new long[8];
  private int first;
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  /** Only when there is one. */
  long oldestSentAtNanos() {
    return sentAtNanos[first];
  }

  void add(long number, long nowNanos) {
    boolean shares =
        size == MAX_ENTRIES
            || (size > 0 && nowNanos - sentAtNanos[index(size - 1)] < TOGETHER_NANOS);
    if (!shares) {
      if (size == numbers.length) {
        grow();
      }
      sentAtNanos[index(size++)] = nowNanos;
    }
    numbers[index(size - 1)] = number;
  }

  /** Whether an answer with this number settles the oldest entry. */
  boolean isOldestSettledBy(long number) {
    return size > 0 && numbers[first] <= number;
  }

  /** Returns when it was sent. */
  long removeOldest() {
    long atNanos = sentAtNanos[first];
    first = index(1);
    size--;
    return atNanos;
  }

  void clear() {
    size = 0;
  }

  private int index(int position) {
    return (first + position) & (numbers.length - 1);
  }

  private void grow() {
    long[] moreNumbers = new long[2 * size];
    long[] moreTimes = new long[2 * size];
    for (int position = 0; position < size; position++) {
      moreNumbers[position] = numbers[index(position)];
      moreTimes[position] = sentAtNanos[index(position)];
    }
    numbers = moreNumbers;
    sentAtNanos = moreTimes;
    first = 0;
  }
}
