package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keystone.proxy.access.Identity;
import keystone.proxy.transaction.TransactionOptions;
import keystone.sim.workload.StrictCopy.Element;

/** A {@link StrictCopy} that follows one user's feed from its start. */
final class FollowedCopy {
  private final CalmCluster cluster;
  private final Identity user;
  private final StrictCopy copy;
  private Object cursor;

  FollowedCopy(CalmCluster cluster, Identity user, boolean byKeys) {
    this.cluster = cluster;
    this.user = user;
    copy = new StrictCopy(byKeys);
    cursor = rows(cluster, user, "CALL db.cdc.earliest()").getFirst().getFirst();
  }

  /** Fails unless it then equals the graph that the user reads. Returns its number of elements. */
  int follow() {
    for (List<Object> row :
        rows(
            cluster,
            user,
            "CALL keystone.changes('%s') YIELD id, event, last RETURN id, event, last"
                .formatted(cursor))) {
      cursor = row.get(0);
      copy.apply((Map<?, ?>) row.get(1), false, Map.of());
      if (row.get(2).equals(true)) {
        copy.endTransaction();
      }
    }
    assertThat(copy.elements).containsExactlyInAnyOrderEntriesOf(graphOf(cluster, user));
    return copy.elements.size();
  }

  static Map<Object, Element> graphOf(CalmCluster cluster, Identity user) {
    Map<Object, Element> graph = new HashMap<>();
    rows(
            cluster,
            user,
            """
            MATCH (v) RETURN elementId(v) AS id, labels(v) AS names, [] AS ends, properties(v) AS properties UNION ALL
            MATCH (v)-[e]->(w) RETURN elementId(e) AS id, [type(e)] AS names, [elementId(v), elementId(w)] AS ends, properties(e) AS properties
            """)
        .forEach(row ->
            graph.put(
                row.get(0),
                new Element(
                    Set.copyOf((List<?>) row.get(1)),
                    (List<?>) row.get(2),
                    (Map<?, ?>) row.get(3))));
    return graph;
  }

  static List<List<Object>> rows(CalmCluster cluster, Identity user, String statement) {
    List<List<Object>> rows = new ArrayList<>();
    cluster.await(
        cluster.start(
            0,
            user,
            TransactionOptions.DEFAULT,
            transaction ->
                transaction.runAndCommit(
                    transaction.prepare(statement),
                    new HashMap<>(),
                    row -> rows.add(Stream.of(row).map(Objects::requireNonNull).toList()))));
    return rows;
  }
}
