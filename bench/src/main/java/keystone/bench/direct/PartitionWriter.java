package keystone.bench.direct;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.util.Arrays;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.model.Direction;
import keystone.store.segment.SegmentWriter;

/** Computes one partition of a generated graph straight into segments. For one thread. */
public final class PartitionWriter {
  private final StoredGraph stored;
  private final FraudGraph graph;
  private final StoredGraph.Tokens tokens;
  private final EdgeList uses = new EdgeList();
  private final EdgeList paid = new EdgeList();
  private final EdgeList received = new EdgeList();
  private int[] order = new int[0];
  private long edgeCount;

  /** Where edges go: those from a time on to one segment, and the others to another. */
  private record Split(SegmentWriter old, SegmentWriter recent, long recentFromSeconds) {
    SegmentWriter of(EdgeList edges, int edge) {
      return edges.tsSeconds(edge) >= recentFromSeconds ? recent : old;
    }

    boolean hasRecent(EdgeList edges) {
      for (int edge = 0; edge < edges.size(); edge++) {
        if (edges.tsSeconds(edge) >= recentFromSeconds) {
          return true;
        }
      }
      return false;
    }
  }

  public PartitionWriter(StoredGraph stored) {
    this.stored = stored;
    this.graph = stored.graph();
    this.tokens = stored.tokens();
  }

  /** The edges written so far, counted by their outgoing halves. */
  long edgeCount() {
    return edgeCount;
  }

  /** Writes the vertices as one segment. */
  public void write(LongArrayList vertices, SegmentWriter segment) {
    write(inOrder(vertices), segment, segment, Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /**
   * Writes the next vertices until the segments have reached a size. If they are two, it leaves
   * them as a merge would: the recent edges and their vertices' rows apart.
   */
  void write(
      LongIterator vertices,
      SegmentWriter old,
      SegmentWriter recent,
      long recentFromSeconds,
      long mostBytes) {
    Split split = new Split(old, recent, recentFromSeconds);
    while (vertices.hasNext() && Math.max(old.sizeBytes(), recent.sizeBytes()) < mostBytes) {
      long vertex = vertices.nextLong();
      old.vertex(stored.label(vertex), stored.key(vertex), null);
      if (!recent.equals(old)) {
        recent.vertex(stored.label(vertex), stored.key(vertex), null);
      }
      write(vertex, split);
    }
  }

  /** Keys are 40 bits and the labels' offsets are further apart, so no two hashes are equal. */
  LongIterator inOrder(LongArrayList members) {
    long[] vertices = members.toLongArray();
    long[] hashes = Arrays.stream(vertices).map(v -> stored.hash(v) + Long.MIN_VALUE).toArray();
    LongArrays.radixSort(hashes, vertices);
    return LongIterators.wrap(vertices);
  }

  private void write(long vertex, Split split) {
    if (vertex < 0) {
      graph.usersOf(~vertex, uses);
      (split.hasRecent(uses) ? split.recent : split.old).row();
      writeList(split, Direction.IN, tokens.used(), uses);
      return;
    }
    graph.devicesOf(vertex, uses);
    graph.transfersFrom(vertex, paid);
    graph.transfersTo(vertex, received);
    boolean recent = split.hasRecent(uses) || split.hasRecent(paid) || split.hasRecent(received);
    SegmentWriter row = recent ? split.recent : split.old;
    row.row();
    row.putBoolean(tokens.flagged(), graph.flagged(vertex));
    row.putLong(tokens.risk(), graph.risk(vertex));
    row.put(tokens.country(), graph.country(vertex));
    writeList(split, Direction.OUT, tokens.used(), uses);
    writeList(split, Direction.OUT, tokens.transfer(), paid);
    writeList(split, Direction.IN, tokens.transfer(), received);
    edgeCount += uses.size() + paid.size();
  }

  private void writeList(Split split, Direction direction, int type, EdgeList edges) {
    order = IntArrays.grow(order, edges.size(), 0);
    for (int edge = 0; edge < edges.size(); edge++) {
      order[edge] = edge;
    }
    IntArrays.quickSort(
        order, 0, edges.size(), (a, b) -> Long.compare(edges.number(a), edges.number(b)));
    boolean toDevices = type == tokens.used() && direction == Direction.OUT;
    for (int i = 0; i < edges.size(); i++) {
      int edge = order[i];
      long far = toDevices ? ~edges.far(edge) : edges.far(edge);
      long id = stored.edgeId(type, edges.number(edge));
      SegmentWriter segment = split.of(edges, edge);
      segment.edge(direction, type, stored.label(far), stored.key(far), null, id);
      segment.putLong(tokens.ts(), edges.tsSeconds(edge));
      if (type == tokens.transfer()) {
        segment.putLong(tokens.amount(), edges.amountCents(edge));
      }
    }
  }
}
