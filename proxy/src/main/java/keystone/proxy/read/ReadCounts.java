package keystone.proxy.read;

import java.util.List;
import java.util.function.ToLongFunction;

/** How one loop's reads have fared. Only that loop writes them; others may read stale values. */
public final class ReadCounts {
  long hops;
  long requests;
  long reasked;
  long early;
  long earlyRepeated;
  long earlyRechecked;
  long refused;
  long hedged;
  long coldReads;
  long wastedColdReads;
  long workNanos;

  public long hops() {
    return hops;
  }

  public long requests() {
    return requests;
  }

  /** Answers that had left out a committed write, and were asked for again. */
  public long reasked() {
    return reasked;
  }

  /** Requests that left before their statement's version had come. */
  public long early() {
    return early;
  }

  /** Those of them whose answers were dropped, and asked for again at that version. */
  public long earlyRepeated() {
    return earlyRepeated;
  }

  /** Those of them whose answers were used, and then had to be checked at that version. */
  public long earlyRechecked() {
    return earlyRechecked;
  }

  /** Answers in which a node refused some target. */
  public long refused() {
    return refused;
  }

  /** Requests that were also sent to other replicas. */
  public long hedged() {
    return hedged;
  }

  /** Ranges that nodes fetched for the answers that they sent. */
  public long coldReads() {
    return coldReads;
  }

  /** Those of them that were for a transaction whose read then failed. */
  public long wastedColdReads() {
    return wastedColdReads;
  }

  /** How long storage nodes worked on the answers. */
  public long workNanos() {
    return workNanos;
  }

  /** The totals of several loops, in words. */
  public static String describe(List<ReadCounts> all) {
    return "%d hops in %d requests: %d asked again with verdicts, %d refused, %d hedged"
        .formatted(
            sum(all, ReadCounts::hops),
            sum(all, ReadCounts::requests),
            sum(all, ReadCounts::reasked),
            sum(all, ReadCounts::refused),
            sum(all, ReadCounts::hedged));
  }

  private static long sum(List<ReadCounts> all, ToLongFunction<ReadCounts> count) {
    return all.stream().mapToLong(count).sum();
  }
}
