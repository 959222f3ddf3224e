package keystone.proxy.management;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import keystone.proxy.retry.Replays;

/** Calls that a transaction has made, so that a replay finds each one and does not repeat it. */
final class CallLog<R> {
  private record Call<R>(List<?> arguments, R result) {}

  private final List<Call<R>> calls = new ArrayList<>(0);
  private int next;
  private int end = Integer.MAX_VALUE;

  /** The number of calls that the current run has made or found. */
  int position() {
    return next;
  }

  boolean isAtEnd() {
    return next == calls.size();
  }

  /** The next calls are those from one position on, and there may be none from the other on. */
  void seek(int from, int to) {
    next = from;
    end = to;
  }

  /** Forgets the calls from the position on. */
  void truncate() {
    calls.subList(next, calls.size()).clear();
  }

  /** Makes the call, unless an earlier run did. Throws if that run made another in its place. */
  R once(List<?> arguments, Supplier<R> call) {
    Replays.requireSame(next < end);
    if (isAtEnd()) {
      calls.add(new Call<>(arguments, call.get()));
    }
    Call<R> made = calls.get(next++);
    Replays.requireSame(made.arguments().equals(arguments));
    return made.result();
  }
}
