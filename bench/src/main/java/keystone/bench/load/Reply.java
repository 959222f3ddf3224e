package keystone.bench.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import keystone.bench.workload.Outcome;

/** What has arrived so far for a connection's current request. Reused for the next. */
public final class Reply {
  /** Stands for any value that is not an integer, which no right answer holds. */
  static final long NOT_AN_INTEGER = Long.MIN_VALUE;

  final LongArrayList values = new LongArrayList();
  Outcome outcome = Outcome.ANSWERED;
  String code = "";
  String message = "";

  /** Empty unless one was asked for. */
  Map<?, ?> routingTable = Map.of();

  boolean failed() {
    return outcome != Outcome.ANSWERED;
  }

  void clear() {
    values.clear();
    routingTable = Map.of();
    outcome = Outcome.ANSWERED;
  }

  void fail(boolean nothingApplied, String code, String message) {
    this.outcome = nothingApplied ? Outcome.REFUSED : Outcome.UNKNOWN;
    this.code = code;
    this.message = message;
  }
}
