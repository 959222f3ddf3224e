package keystone.model.change;

import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a transaction on the partition of {@link #vertex()}, with the hold that it implies.
 *
 * <p>A transaction's changes to one vertex apply in list order, so a vertex can be deleted and then
 * created again. An edge write is two changes, one for each half, in the same transaction.
 */
public sealed interface Change {
  VertexId vertex();

  /**
   * Creates a vertex that the transaction saw to be absent, or replaces its whole row. Exclusive.
   */
  record PutVertex(VertexId vertex, PropertyMap properties) implements Change {}

  /**
   * Sets or removes some properties.
   *
   * @param shared the transaction is blind, so other shared writes don't conflict with this one;
   *     otherwise the hold is exclusive
   */
  record PatchVertex(VertexId vertex, PropertyMap patch, boolean shared) implements Change {}

  /** Deletes a vertex, all of whose edges the same transaction has deleted. */
  record DeleteVertex(VertexId vertex) implements Change {}

  /** A change to the half of an edge that {@link #vertex()} stores. It guards that vertex. */
  sealed interface EdgeChange extends Change {
    Direction direction();

    int type();

    VertexId far();

    long edgeId();

    /** The edge's properties afterwards, or null if it is deleted. */
    default @Nullable PropertyMap row() {
      return switch (this) {
        case AddEdge added -> added.properties();
        case ReplaceEdge replaced -> replaced.properties();
        case DeleteEdge _ -> null;
      };
    }
  }

  /** Adds a half of a new edge. */
  record AddEdge(
      VertexId vertex,
      Direction direction,
      int type,
      VertexId far,
      long edgeId,
      PropertyMap properties)
      implements EdgeChange {}

  /** Replaces the whole row of an existing half. Exclusive on the edge. */
  record ReplaceEdge(
      VertexId vertex,
      Direction direction,
      int type,
      VertexId far,
      long edgeId,
      PropertyMap properties)
      implements EdgeChange {}

  /** Deletes an existing half. Exclusive on the edge. */
  record DeleteEdge(VertexId vertex, Direction direction, int type, VertexId far, long edgeId)
      implements EdgeChange {}

  /**
   * Holds a type and an unordered pair: exclusively for a MERGE that creates an edge. Stores
   * nothing. {@link UsedKeys} has another use for it.
   *
   * @param vertex the lesser of the two ends
   * @param shared it is for an edge's new time, and conflicts only with an exclusive one (E6)
   */
  record HoldPair(VertexId vertex, int type, VertexId far, boolean shared) implements Change {}

  /**
   * Holds a name exclusively, for a MERGE of a vertex without its key. Stores nothing.
   *
   * @param vertex the label, with a digest of the merged properties in place of a key
   */
  record HoldName(VertexId vertex) implements Change {}

  /**
   * Adds an imported segment, which holds only new vertices and new edges. It takes no hold: the
   * import's fence keeps other writers away.
   *
   * @param vertex any vertex of the segment, which routes the change to its partition
   * @param segment the store's encoded reference to the uploaded object
   */
  record AttachSegment(VertexId vertex, byte[] segment) implements Change {}

  /**
   * Asks for the transaction's events in this partition (D1). It comes first there, takes no hold
   * and stores nothing.
   *
   * @param vertex that of the change which follows it
   * @param origin what the proxy says of the transaction, which storage nodes only pass on
   * @param statement null unless the transaction is a group's. Each of its statements then has a
   *     capture, which the edges that it adds follow (D20)
   */
  record Capture(VertexId vertex, byte[] origin, @Nullable Statement statement) implements Change {
    public Capture(VertexId vertex, byte[] origin) {
      this(vertex, origin, null);
    }

    /**
     * One of a group's statements.
     *
     * @param number its place in the order in which they ran, from 0
     * @param rows its own changes of the partition's rows, of which only the sum is stored
     */
    public record Statement(int number, List<Change> rows) {
      /** What the feed calls it. The proxy has set these ids aside. */
      public TransactionId idIn(TransactionId group) {
        return new TransactionId(group.session(), group.sequence() + number);
      }
    }
  }
}
