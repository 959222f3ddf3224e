package keystone.query.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.value.EdgeValue;
import keystone.query.execution.Evaluator;
import keystone.query.execution.Pipeline;
import keystone.query.expression.Call;
import keystone.query.expression.Slot;
import org.jspecify.annotations.Nullable;

/**
 * Where a hop leaves the parts of the edge that it matched. An edge is not one value but these
 * columns, of which the hop reads only those that later steps use.
 */
public final class EdgeSlots {
  private final int from;
  private final int to;
  private final boolean outgoing;
  private final boolean incoming;
  private final int[] types;
  private final int id;
  private final int type;
  private final int pointsAway;
  private final int row;
  private final PropertySlots properties;

  /**
   * Describes a hop from the vertex in one slot to the vertex in another.
   *
   * @param types empty for all types
   */
  public EdgeSlots(
      Pipeline pipeline, int from, int to, boolean outgoing, boolean incoming, int[] types) {
    this.from = from;
    this.to = to;
    this.outgoing = outgoing;
    this.incoming = incoming;
    this.types = types;
    id = pipeline.newSlot();
    type = pipeline.newSlot();
    pointsAway = pipeline.newSlot();
    row = pipeline.newSlot();
    properties = new PropertySlots(pipeline);
  }

  public int id() {
    return id;
  }

  /** Holds the type's token. */
  public int type() {
    return type;
  }

  public PropertySlots properties() {
    return properties;
  }

  public boolean isUndirected() {
    return outgoing && incoming;
  }

  /** Whether both hops could match an edge of one type. */
  public boolean sharesTypeWith(EdgeSlots other) {
    return types.length == 0
        || other.types.length == 0
        || Arrays.stream(types).anyMatch(IntArrayList.wrap(other.types)::contains);
  }

  /** The whole edge as a value. Null where the id is null, as after an OPTIONAL MATCH. */
  public Evaluator value() {
    List<Evaluator> parts =
        IntStream.of(id, type, pointsAway, from, to, row).<Evaluator>mapToObj(Slot::new).toList();
    return Call.pure(parts, (values, _) -> assemble(values));
  }

  /** The vertex at which the edge starts. */
  public Evaluator start() {
    return Call.pure(
        List.of(new Slot(pointsAway), new Slot(from), new Slot(to)),
        (v, _) -> v[0] instanceof Long away && away != 0 ? v[1] : v[2]);
  }

  private static @Nullable EdgeValue assemble(@Nullable Object[] parts) {
    if (parts[0] instanceof Long id
        && parts[1] instanceof Long type
        && parts[2] instanceof Long away
        && parts[3] instanceof VertexId from
        && parts[4] instanceof VertexId to
        && parts[5] instanceof PropertyMap row) {
      return new EdgeValue(id, type.intValue(), away != 0 ? from : to, away != 0 ? to : from, row);
    }
    return null;
  }

  /** The slots of this edge's ends at which a later hop would have to start to meet it again. */
  int[] endsOpenTo(EdgeSlots later) {
    if (isUndirected() || later.isUndirected()) {
      return new int[] {from, to};
    }
    return new int[] {outgoing == later.outgoing ? from : to};
  }

  int from() {
    return from;
  }

  int to() {
    return to;
  }

  boolean outgoing() {
    return outgoing;
  }

  boolean incoming() {
    return incoming;
  }

  int[] types() {
    return types;
  }

  /** Holds 1 if the edge starts at {@link #from}, and otherwise 0. */
  int pointsAway() {
    return pointsAway;
  }

  /** Holds all the edge's properties, as a {@link PropertyMap}. */
  int row() {
    return row;
  }
}
