package keystone.node.history;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.EdgeValue;
import keystone.wire.history.CommitSchema;
import keystone.wire.history.EndProperties;
import keystone.wire.history.FarEnd;
import keystone.wire.history.FeedKey;
import keystone.wire.history.FeedKey.Kind;
import keystone.wire.history.FeedRecord;
import keystone.wire.history.FeedRecord.EdgePart;
import keystone.wire.history.FeedRecord.Relabelling;
import org.jspecify.annotations.Nullable;

/**
 * Makes the feed's records of a vertex whose labels a transaction wrote, and of the edges that it
 * left alone there, which come into a user's sight or leave it with the vertex (D9).
 */
final class RelabelledVertex {
  private final Commit commit;
  private final VertexId vertex;
  private final long order;
  private final PropertyMap before;
  private final PropertyMap after;
  private final FeedRecord.End asEnd;
  private final boolean isDeciding;

  /** The edges whose stored rows it has no use for. */
  private final Set<Long> passedOver = new HashSet<>();

  private Relabelling outcome = Relabelling.WITH_EDGES;

  /**
   * What the relabelled vertices of one transaction in one partition share.
   *
   * @param origins the partitions whose shards have been given its origin
   */
  record Commit(
      TransactionChanges changes,
      CommitSchema schema,
      EndProperties ends,
      int partitionCount,
      Spare spare,
      BitSet origins,
      Consumer<FeedRecord> sink) {
    boolean relabels(VertexId vertex) {
      return writesAny(vertex, schema.marks()) || (!schema.marks().isEmpty() && replaces(vertex));
    }

    /** If the vertex existed, the transaction has then written all its edges. */
    private boolean replaces(VertexId vertex) {
      return changes.rows().get(vertex) instanceof Change.PutVertex;
    }

    Map<VertexId, List<Change.EdgeChange>> halvesOfRelabelled(List<TransactionChanges> among) {
      return schema.marks().isEmpty()
          ? Map.of()
          : among.stream()
              .flatMap(each -> each.halves().stream())
              .filter(half -> relabels(half.vertex()))
              .collect(Collectors.groupingBy(Change::vertex));
    }

    private boolean writesAny(VertexId vertex, List<Integer> marks) {
      return changes.rows().get(vertex) instanceof Change.PatchVertex change
          && marks.stream().anyMatch(mark -> change.patch().indexOf(mark) >= 0);
    }
  }

  /**
   * How many vertices and edges one capture may still read for labels that no privilege names, in
   * case one does later. It bounds what clusters pay whose rights do not go by labels.
   */
  static final class Spare {
    private int left = 1_024;

    private boolean take() {
      left = Math.max(-1, left - 1);
      return left >= 0;
    }
  }

  RelabelledVertex(
      Commit commit, VertexId vertex, long order, PropertyMap before, PropertyMap after) {
    this.commit = commit;
    this.vertex = vertex;
    this.order = order;
    this.before = before;
    this.after = after;
    asEnd = commit.ends.across(before, after);
    isDeciding = commit.writesAny(vertex, commit.schema.decidingMarks());
  }

  /**
   * Returns the read of the edges at the version before the commit, or null if it has finished
   * without one.
   *
   * @param own the transaction's changes of the vertex's halves
   * @param earlier those of the earlier transactions of its version
   */
  @Nullable ReadSpec begin(List<Change.EdgeChange> own, List<Change.EdgeChange> earlier) {
    if (commit.replaces(vertex) || !mayReadMore()) {
      finish();
      return null;
    }
    Stream.concat(own.stream(), earlier.stream()).forEach(half -> passedOver.add(half.edgeId()));
    for (Change.EdgeChange half : earlier) {
      PropertyMap row = half.row();
      if (row != null) {
        boolean isOut = half.direction() == Direction.OUT;
        add(
            new EdgeValue(
                half.edgeId(),
                half.type(),
                isOut ? vertex : half.far(),
                isOut ? half.far() : vertex,
                row));
      }
    }
    Limit limit =
        isDeciding
            ? Limit.NONE
            : new Limit(commit.spare.left + 2L * passedOver.size() + 2, Limit.ANY_ORDER, false);
    return ReadSpec.Expand.ofAll(limit, Projection.EVERYTHING);
  }

  void takeEdges(Rows halves) {
    for (int group = 0; group < halves.groupCount(); group++) {
      for (int row = halves.start(group); row < halves.end(group); row++) {
        EdgeValue edge = halves.edge(vertex, group, row);
        if (!passedOver.contains(edge.id())) {
          add(edge);
        }
      }
    }
  }

  void finish() {
    for (Kind kind : List.of(Kind.VERTEX_CREATED, Kind.VERTEX_UPDATED, Kind.VERTEX_DELETED)) {
      commit.sink.accept(
          FeedRecord.of(
              commit.changes.key(kind, order),
              vertex.partition(commit.partitionCount),
              new FeedRecord.Vertex(vertex, before, after, outcome)::write));
    }
  }

  private boolean mayReadMore() {
    if (!isDeciding && !commit.spare.take()) {
      outcome = Relabelling.WITHOUT_EDGES;
    }
    return outcome == Relabelling.WITH_EDGES;
  }

  private void add(EdgeValue edge) {
    if (!mayReadMore()) {
      return;
    }
    int partition = edge.start().partition(commit.partitionCount);
    if (!commit.origins.get(partition)) {
      commit.origins.set(partition);
      commit.sink.accept(
          new FeedRecord(commit.changes.key(Kind.ORIGIN, 0), partition, commit.changes.origin()));
    }
    ask(keyOf(EdgePart.START, edge), partition, edge.start());
    ask(keyOf(EdgePart.END, edge), partition, edge.end());
    commit.sink.accept(
        FeedRecord.of(
            keyOf(EdgePart.ROWS, edge),
            partition,
            new FeedRecord.Edge(
                    edge.id(),
                    edge.type(),
                    edge.start(),
                    edge.end(),
                    edge.properties(),
                    edge.properties())
                ::write));
  }

  private void ask(FeedKey key, int partition, VertexId end) {
    if (end.equals(vertex)) {
      commit.sink.accept(FeedRecord.of(key, partition, out -> asEnd.write(key.kind(), out)));
    } else if (commit.ends.labels().contains(end.label())) {
      commit.sink.accept(new FarEnd(key, partition, end, commit.schema.keyProperties()).question());
    }
  }

  private FeedKey keyOf(EdgePart part, EdgeValue edge) {
    return commit.changes.key(Kind.EDGE_UPDATED, part.orderFor(edge.id()));
  }
}
