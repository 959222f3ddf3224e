package keystone.bench.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import keystone.bench.graph.EdgeList;

/**
 * One type and direction of the model's edges: the generated lists, cached as they are asked for,
 * and every change that was ever sent, with the times between which it took effect.
 *
 * <p>One thread records changes; after that, any number may read.
 */
final class Adjacency {
  /** Computes a vertex's generated edges. */
  interface Generator {
    void fill(long vertex, EdgeList edges);
  }

  private record Cached(long vertex, EdgeList edges) {}

  private static final int MAX_CACHED_LISTS = 1 << 21;

  // A vertex's changes are consecutive groups of these words.
  private static final int FAR = 0;
  private static final int TS = 1;
  private static final int AMOUNT = 2;
  private static final int SENT = 3;
  private static final int ACKNOWLEDGED = 4;
  private static final int LATEST_TS = 5;
  private static final int WORDS = 6;

  /** In place of an amount: the change deletes the edges with its far end and time. */
  private static final long DELETION = -1;

  private static final long[] NO_CHANGES = {};

  private final Generator generator;
  private final Expiries expiries;
  private final AtomicReferenceArray<Cached> cache;
  private final Long2ObjectOpenHashMap<long[]> changes = new Long2ObjectOpenHashMap<>();

  Adjacency(long vertices, Generator generator, Expiries expiries) {
    this.expiries = expiries;
    this.generator = generator;
    this.cache = new AtomicReferenceArray<>((int) Math.min(vertices, MAX_CACHED_LISTS));
    changes.defaultReturnValue(NO_CHANGES);
  }

  void add(long vertex, long far, long tsSeconds, long amountCents, Span write) {
    long[] before = changes.get(vertex);
    long[] after = Arrays.copyOf(before, before.length + WORDS);
    after[before.length + FAR] = far;
    after[before.length + TS] = tsSeconds;
    after[before.length + LATEST_TS] = tsSeconds;
    after[before.length + AMOUNT] = amountCents;
    after[before.length + SENT] = write.sentNanos();
    after[before.length + ACKNOWLEDGED] = write.doneNanos();
    changes.put(vertex, after);
  }

  void delete(long vertex, long far, long tsSeconds, Span write) {
    add(vertex, far, tsSeconds, DELETION, write);
  }

  /**
   * Adds an edge unless the two vertices have one. Of several merges of a pair that overlap, any
   * may create the edge, so its time is known only to lie between theirs. Where the pair's last
   * edge may just have expired, a new one is only possible. Call it in the order of sending, once
   * the cutoffs of that time are known.
   */
  void merge(long vertex, long far, long tsSeconds, Span sent) {
    Expiries.Known expired = expiries.during(sent);
    Span doubtful = new Span(sent.sentNanos(), Span.NEVER);
    Span write = sent;
    EdgeList generated = generated(vertex);
    for (int edge = 0; edge < generated.size(); edge++) {
      if (generated.far(edge) == far && generated.tsSeconds(edge) >= expired.surelyBefore()) {
        if (generated.tsSeconds(edge) >= expired.maybeBefore()) {
          return;
        }
        write = doubtful;
      }
    }
    long[] words = changes.get(vertex);
    for (int at = 0; at < words.length; at += WORDS) {
      if (words[at + FAR] == far && words[at + TS] < expired.maybeBefore()) {
        write = words[at + LATEST_TS] < expired.surelyBefore() ? write : doubtful;
      } else if (words[at + FAR] == far) {
        if (write.doneNanos() < words[at + SENT]) {
          words[at + TS] = tsSeconds;
          words[at + LATEST_TS] = tsSeconds;
        } else if (write.sentNanos() <= words[at + ACKNOWLEDGED]) {
          words[at + TS] = Math.min(words[at + TS], tsSeconds);
          words[at + LATEST_TS] = Math.max(words[at + LATEST_TS], tsSeconds);
        }
        words[at + SENT] = Math.min(words[at + SENT], write.sentNanos());
        words[at + ACKNOWLEDGED] = Math.min(words[at + ACKNOWLEDGED], write.doneNanos());
        return;
      }
    }
    add(vertex, far, tsSeconds, 0, write);
  }

  /** Returns a vertex's edges in a view: a shared list that must not be changed, or the scratch. */
  EdgeList edges(long vertex, View view, EdgeList scratch) {
    EdgeList generated = generated(vertex);
    long[] words = changes.get(vertex);
    Expiries.Known expired = view.expired(expiries);
    if (words.length == 0 && expired.maybeBefore() == 0) {
      return generated;
    }
    scratch.set(generated);
    for (int at = 0; at < words.length; at += WORDS) {
      boolean deletion = words[at + AMOUNT] == DELETION;
      if (!view.applies(words[at + SENT], words[at + ACKNOWLEDGED], deletion)) {
        continue;
      }
      if (deletion) {
        remove(scratch, words[at + FAR], words[at + TS]);
      } else {
        boolean latest = words[at + TS] != words[at + LATEST_TS] && view.settleDoubt();
        long tsSeconds = words[at + (latest ? LATEST_TS : TS)];
        scratch.add(words[at + FAR], (int) tsSeconds, (int) words[at + AMOUNT]);
      }
    }
    for (int edge = scratch.size() - 1; edge >= 0; edge--) {
      int tsSeconds = scratch.tsSeconds(edge);
      if (tsSeconds < expired.surelyBefore()
          || (tsSeconds < expired.maybeBefore() && !view.settleDoubt())) {
        scratch.remove(edge);
      }
    }
    return scratch;
  }

  private static void remove(EdgeList edges, long far, long tsSeconds) {
    for (int edge = edges.size() - 1; edge >= 0; edge--) {
      if (edges.far(edge) == far && edges.tsSeconds(edge) == tsSeconds) {
        edges.remove(edge);
      }
    }
  }

  private EdgeList generated(long vertex) {
    int slot = (int) (vertex % cache.length());
    Cached cached = cache.getAcquire(slot);
    if (cached == null || cached.vertex() != vertex) {
      EdgeList edges = new EdgeList();
      generator.fill(vertex, edges);
      cached = new Cached(vertex, edges.copy());
      cache.setRelease(slot, cached);
    }
    return cached.edges();
  }
}
