package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A small graph, and a statement that merges some of its vertices. The label {@code K} has the key
 * {@code id}. The last vertex is never merged.
 *
 * @param result reads the graph, but for what APOC leaves to the order in which edges are stored
 */
record RandomMerge(Map<String, Object> parameters, String statement, String result) {
  /** With no dynamic names, since Neo4j 5.26.0 gives all rows the first one's type. */
  static final String GRAPH =
      """
      UNWIND $vertices AS v
      FOREACH (label IN [x IN v.labels WHERE x = 'K'] | CREATE (n:K {id: v.id}) SET n += v.properties)
      FOREACH (label IN [x IN v.labels WHERE x = 'L'] | CREATE (n:L {id: v.id}) SET n += v.properties)
      WITH v MATCH (n {u: v.properties.u})
      FOREACH (label IN [x IN v.labels WHERE x = 'X'] | SET n:X)
      FOREACH (label IN [x IN v.labels WHERE x = 'K:X'] | SET n:`K:X`)
      WITH count(*) AS marked UNWIND $edges AS e MATCH (a {u: e[0]}), (b {u: e[1]})
      FOREACH (type IN [x IN [e[2]] WHERE x = 'R'] | CREATE (a)-[:R {w: e[3]}]->(b))
      FOREACH (type IN [x IN [e[2]] WHERE x = 'S'] | CREATE (a)-[:S {w: e[3]}]->(b))
      FOREACH (type IN [x IN [e[2]] WHERE x = 'R:S'] | CREATE (a)-[:`R:S` {w: e[3]}]->(b))
      FOREACH (type IN [x IN [e[2]] WHERE x = 'RS'] | CREATE (a)-[:RS {w: e[3]}]->(b))
      """;

  private static final int MERGED = 5;

  static RandomMerge generate(Dice dice) {
    boolean intoOne = dice.percent(60);
    boolean pairs = dice.percent(50);
    List<Map<String, Object>> vertices = new ArrayList<>();
    // Only then, since APOC also refuses a taken key that a vertex has just in the middle of a
    // call.
    boolean strayKeys = pairs && intoOne && dice.percent(70);
    for (int u = 0; u <= MERGED; u++) {
      boolean keyed = u == MERGED || (u == 0 && strayKeys) || dice.percent(60);
      vertices.add(vertex(dice, u, keyed, strayKeys));
    }
    List<List<?>> edges = new ArrayList<>();
    for (int w = dice.below(14); w >= 0; w--) {
      edges.add(List.of(dice.below(MERGED + 1), dice.below(MERGED + 1), dice.of("R", "R", "S"), w));
    }

    List<List<Integer>> groups = new ArrayList<>();
    for (int left = dice.below(3); left >= 0; left--) {
      // APOC can refuse a key that passes through three vertices in one statement.
      List<Integer> changed = groups.stream().map(List::getFirst).toList();
      groups.add(
          Stream.concat(
                  Stream.of(intoOne ? 0 : dice.below(MERGED)),
                  Stream.generate(() -> dice.below(MERGED))
                      .filter(u -> !changed.contains(u))
                      .limit(pairs ? 1 : dice.below(4)))
              .toList());
    }
    boolean folds = dice.percent(40);
    String rule =
        dice.of(
            "null",
            "'discard'",
            "'overwrite'",
            "{`.*`: 'combine', `i.`: 'discard'}",
            "{id: 'overwrite', `.*`: 'combine'}");
    String call =
        "CALL apoc.refactor.mergeNodes(same, {properties: %s, mergeRels: $folds, produceSelfRel: $loops, preserveExistingSelfRels: $ownLoops}) YIELD node"
            .formatted(rule);
    String subquery = "CALL (same) { " + call + " RETURN node }";
    String statement =
        "MATCH (n) WITH n ORDER BY n.u WITH collect(n) AS all MATCH (a {u: 0})"
            + " OPTIONAL MATCH (a)-[r]-({u: %d}) WITH all, a, r ORDER BY r.w LIMIT 1"
                .formatted(MERGED)
            + " UNWIND $groups AS g WITH a, r, [u IN g | all[u]] AS same "
            + dice.of(call, subquery, intoOne ? subquery + " IN TRANSACTIONS OF 1 ROW" : call)
            + (intoOne && !folds
                ? " WITH a, r, count(*) AS calls RETURN a.id, a:K, r.w, a IN [startNode(r), endNode(r)], COUNT { (a)-[e]-() WHERE e = r }"
                : " RETURN count(*)");
    // APOC is sure to notice a deleted first vertex only if it looks for that one's loops.
    boolean ownLoops = !intoOne || dice.percent(40);
    boolean oneWins = folds && rule.startsWith("'");
    return new RandomMerge(
        Map.of(
            "vertices",
            vertices,
            "edges",
            edges,
            "groups",
            groups,
            "folds",
            folds,
            "loops",
            dice.percent(60),
            "ownLoops",
            ownLoops),
        statement,
        "MATCH (a) OPTIONAL MATCH (a)-[r]->(b) RETURN a:K, a:L, a:X, a.id, a.u, a.p, type(r), b.u, "
            + (oneWins ? "keys(r)" : "COLLECT { UNWIND r.w AS w RETURN w ORDER BY w }"));
  }

  private static Map<String, Object> vertex(Dice dice, int u, boolean keyed, boolean mayBringKey) {
    Map<String, Object> vertex = new HashMap<>();
    vertex.put("labels", List.of(keyed ? "K" : "L", "X").subList(0, 1 + dice.below(2)));
    vertex.put(
        "properties",
        dice.percent(30)
            ? Map.of("u", u)
            : Map.of("u", u, "p", dice.of(List.of(1, 2, List.of(2, 3), List.of(1)))));
    if (keyed || (mayBringKey && dice.percent(60))) {
      vertex.put("id", keyed ? u : dice.below(2 * MERGED));
    }
    return vertex;
  }
}
