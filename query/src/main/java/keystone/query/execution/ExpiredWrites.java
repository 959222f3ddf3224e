package keystone.query.execution;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.model.column.VertexColumn;
import keystone.model.io.Level;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.value.EdgeValue;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * The edges that a statement has written with a time that has expired, or that their type objects
 * to. They are judged at its end, since it may yet change or delete them. No read finds an expired
 * one, but a variable may still hold it, so it must be deleted with either of its ends.
 */
final class ExpiredWrites {
  private final Execution execution;
  private final Map<VertexId, Map<Long, EdgeValue>> byEnd = new HashMap<>();
  private final Map<Long, EdgeValue> toJudge = new LinkedHashMap<>();

  ExpiredWrites(Execution execution) {
    this.execution = execution;
  }

  /** Notes that an edge has been created with this row. */
  void note(EdgeValue edge, PropertyMap row) {
    noteTime(edge, PropertyMap.EMPTY, row);
  }

  /**
   * Notes a change of an edge's row. A new time may bring back an edge that has expired for a
   * rival, so it conflicts with a MERGE that makes another in its place.
   */
  void note(EdgeValue edge, PropertyMap before, PropertyMap after) {
    TimeProperty time = execution.graph().draftCatalog().time(edge.type());
    if (time != null
        && time.expires()
        && !execution.graph().writes().hasAdded(edge.start(), edge.id())
        && !Objects.equals(after.get(time.property()), before.get(time.property()))) {
      boolean shared = execution.graph().isAt(Level.SECOND);
      execution.graph().writes().holdForRenewal(edge.start(), edge.type(), edge.end(), shared);
    }
    noteTime(edge, before, after);
  }

  /**
   * Whether an end has been deleted by a read that the statement's own cutoff hid the edge from.
   */
  boolean wentWithAnEnd(EdgeValue edge) {
    Entities entities = execution.entities();
    return (entities.isDeleted(edge.start()) || entities.isDeleted(edge.end()))
        && hasExpired(edge, entities.row(edge));
  }

  /**
   * How many halves a deleted vertex still has once as many have been deleted as it had. Some of
   * those were never counted, if the transaction's own cutoff had hidden them.
   */
  long miscountedHalves(VertexId vertex) {
    if (!execution.graph().hasOwnCutoffs()) {
      return 0;
    }
    ReadSpec all = ReadSpec.Expand.ofAll(Projection.COUNT);
    return Read.count(
        execution.openUnfiltered(all, ReadInput.of(VertexColumn.of(vertex)), Guess.NONE));
  }

  /** A time that it had before is not held against it. */
  private void noteTime(EdgeValue edge, PropertyMap before, PropertyMap after) {
    TimeProperty time = execution.graph().draftCatalog().time(edge.type());
    if (time == null || !time.expires()) {
      return;
    }
    Object value = after.get(time.property());
    boolean expired = time.hasExpired(value);
    if (expired) {
      for (VertexId end : List.of(edge.start(), edge.end())) {
        byEnd.computeIfAbsent(end, _ -> new LinkedHashMap<>()).put(edge.id(), edge);
      }
    }
    if ((expired || time.objectionTo(value) != null)
        && !Objects.equals(value, before.get(time.property()))) {
      toJudge.put(edge.id(), edge);
    }
  }

  /** Throws if a type refuses one of them, and else returns how many have expired. */
  long judge() {
    Catalog catalog = execution.graph().draftCatalog();
    Entities entities = execution.entities();
    Catalog answered = execution.graph().answeredUnder();
    long expired = 0;
    for (EdgeValue edge : toJudge.values()) {
      TimeProperty time = catalog.time(edge.type());
      if (time == null || entities.isDeleted(edge)) {
        continue;
      }
      Object value = entities.row(edge).get(time.property());
      TimeProperty judge = answered == null ? time : judgedBy(time, answered.time(edge.type()));
      String objection = judge.objectionTo(value);
      if (objection != null) {
        throw new KeystoneException(
            ErrorCode.CONSTRAINT_VIOLATED,
            "The time in `%s` of a `%s` relationship %s"
                .formatted(
                    catalog.properties().name(time.property()),
                    catalog.types().name(edge.type()),
                    objection));
      }
      expired += judge.hasExpired(value) ? 1 : 0;
    }
    return expired;
  }

  /**
   * What a replay is judged by. A time that was live when the client was answered has since expired
   * like any other, unless someone has set a new rule.
   */
  private static TimeProperty judgedBy(TimeProperty now, @Nullable TimeProperty answered) {
    return answered == null || now.isStricterThan(answered) || now.hasLeaptFrom(answered)
        ? now
        : answered;
  }

  /** Returns, and forgets, those of a vertex that have been neither deleted nor brought back. */
  List<EdgeValue> takeAt(VertexId vertex) {
    Map<Long, EdgeValue> edges = byEnd.remove(vertex);
    Entities entities = execution.entities();
    return edges == null
        ? List.of()
        : edges.values().stream()
            .filter(edge -> !entities.isDeleted(edge) && hasExpired(edge, entities.row(edge)))
            .toList();
  }

  private boolean hasExpired(EdgeValue edge, PropertyMap row) {
    TimeProperty time = execution.graph().draftCatalog().time(edge.type());
    return time != null && time.hasExpired(row.get(time.property()));
  }
}
