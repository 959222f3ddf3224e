package keystone.bench.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import keystone.bench.graph.FraudGraph;

/**
 * Whether each account is flagged: the generated value, and every write of it that was ever sent.
 * One thread records writes; after that, any number may read.
 */
final class Flags {
  private record Write(boolean value, Span span) {}

  private final FraudGraph graph;
  private final Long2ObjectOpenHashMap<List<Write>> writes = new Long2ObjectOpenHashMap<>();

  Flags(FraudGraph graph) {
    this.graph = graph;
  }

  void set(long account, boolean value, Span span) {
    writes
        .computeIfAbsent(
            account,
            _ -> new ArrayList<>(List.of(new Write(graph.flagged(account), Span.GENERATED))))
        .add(new Write(value, span));
  }

  /** A read may see any write that began before it ended, unless it had to see a later one. */
  boolean flagged(long account, View view) {
    List<Write> sent = writes.get(account);
    if (sent == null) {
      return graph.flagged(account);
    }
    long overwrittenBeforeNanos = Long.MIN_VALUE;
    for (Write write : sent) {
      if (view.mustSee(write.span.doneNanos())) {
        overwrittenBeforeNanos = Math.max(overwrittenBeforeNanos, write.span.sentNanos());
      }
    }
    boolean maySeeTrue = false;
    boolean maySeeFalse = false;
    for (Write write : sent) {
      if (view.maySee(write.span.sentNanos()) && write.span.doneNanos() >= overwrittenBeforeNanos) {
        maySeeTrue |= write.value;
        maySeeFalse |= !write.value;
      }
    }
    return maySeeTrue && maySeeFalse ? view.settleDoubt() : maySeeTrue;
  }
}
