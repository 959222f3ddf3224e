package keystone.proxy.management;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.ReadSpec;
import keystone.model.value.ElementIds;
import keystone.proxy.commit.Contention;
import keystone.proxy.retry.Conflict;
import keystone.query.graph.StatementCost;

/**
 * The vertices at which each team's transactions have lately lost conflicts through this proxy.
 * They are kept, aged and summed as statements' costs are, with the vertex in place of the
 * statement, and a cost of one for each loss.
 */
public final class HotVertices {
  final StatementCosts losses = new StatementCosts();

  /** A refusal names a partition's changes, so the vertex is the likeliest among them. */
  public void note(Conflict conflict, String team, long nowMillis) {
    conflict.changes().stream()
        .filter(change -> Contention.element(change) == conflict.element())
        .findFirst()
        .or(() -> conflict.changes().stream().findFirst())
        .map(Change::vertex)
        .filter(vertex -> ReadSpec.covers(ReadSpec.ANY_LABEL, vertex.label()))
        .ifPresent(vertex ->
            losses.add(new StatementCost(team, ElementIds.of(vertex), 1, 1, 0, 0), nowMillis));
  }

  static Map<VertexId, Long> byVertex(List<StatementCost> losses) {
    Map<VertexId, Long> sums = new LinkedHashMap<>();
    losses.forEach(each ->
        sums.merge(requireNonNull(ElementIds.vertexOf(each.statement())), each.calls(), Long::sum));
    return sums;
  }
}
