package keystone.bench.check;

import org.jspecify.annotations.Nullable;

/**
 * The smallest or the largest graph that a read may have seen. The read had to see the writes
 * acknowledged before it was sent, and could not see those sent after it was answered. Of the
 * others, the smallest graph has the deletions and the largest has the additions.
 */
final class View {
  private final Span read;
  private final boolean largest;
  private Expiries.@Nullable Known expired;
  private boolean metConcurrentWrite;

  private View(Span read, boolean largest) {
    this.read = read;
    this.largest = largest;
  }

  static View smallest(Span read) {
    return new View(read, false);
  }

  static View largest(Span read) {
    return new View(read, true);
  }

  boolean applies(long sentNanos, long acknowledgedNanos, boolean deletion) {
    return mustSee(acknowledgedNanos) || (maySee(sentNanos) && settleDoubt() != deletion);
  }

  /** A view is of one model, so it asks only once. */
  Expiries.Known expired(Expiries expiries) {
    if (expired == null) {
      expired = expiries.during(read);
    }
    return expired;
  }

  boolean mustSee(long acknowledgedNanos) {
    return acknowledgedNanos < read.sentNanos();
  }

  boolean maySee(long sentNanos) {
    return sentNanos <= read.doneNanos();
  }

  /** Notes that the read could have seen either of two things, and says whether to take more. */
  boolean settleDoubt() {
    metConcurrentWrite = true;
    return largest;
  }

  /** If not, the lists read so far are the same in both views. */
  boolean metConcurrentWrite() {
    return metConcurrentWrite;
  }
}
