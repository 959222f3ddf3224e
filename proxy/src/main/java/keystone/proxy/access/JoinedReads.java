package keystone.proxy.access;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.IntFunction;
import keystone.model.read.Rows;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/** Reads of different rows for one input, all in flight, as one read. */
final class JoinedReads implements Read {
  private final Deque<Read> parts = new ArrayDeque<>();

  JoinedReads(int[] labels, IntFunction<Read> open) {
    try {
      Arrays.stream(labels).mapToObj(open).forEach(parts::add);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public @Nullable Rows next() {
    while (!parts.isEmpty()) {
      Rows rows = parts.getFirst().next();
      if (rows != null) {
        return rows;
      }
      parts.removeFirst().close();
    }
    return null;
  }

  @Override
  public void close() {
    parts.forEach(Read::close);
  }
}
