package keystone.sim.workload;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.regex.Pattern;
import keystone.cypher.Optimisation;

/**
 * Short statements that try for the forbidden parts of {@link LimitedUserTest}'s graph. Most of
 * each is permitted, so that it is not refused for some other part.
 *
 * <p>In a template, each {@code ~L} is a label, {@code ~T} a type, {@code ~B} a test of labels or
 * none, {@code ~K} a key, {@code ~I} a forbidden element id, and {@code ~E} a relationship.
 */
final class RandomProbes {
  private static final Pattern HOLE = Pattern.compile("~([LTBKI])|~E\\(([^)]*)\\)");

  private static final List<String> READS =
      List.of(
          "MATCH (n~B) RETURN count(n)",
          "MATCH (n~B {id: ~K}) RETURN n.v",
          "MATCH (n~B {mail: ~K}) RETURN count(*)",
          "MATCH (n~B) WHERE n.v = 1 RETURN count(*)",
          "MATCH (n~B) WHERE n.v IS NULL RETURN count(*)",
          "MATCH (n~B) WHERE n.note CONTAINS 'ord~K' RETURN count(*)",
          "MATCH (n~B) WHERE point.distance(n.place, point({x: ~K, y: 0})) < 2 RETURN count(*)",
          "CALL db.index.fulltext.queryNodes('notes', 'word~K') YIELD node, score RETURN node.v, score",
          "MATCH (n:~L) WHERE n.id >= ~K RETURN n.id ORDER BY n.id LIMIT 2",
          "MATCH (n~B) WHERE n.id IS NULL RETURN count(*)",
          "MATCH (n~B) WHERE n.id > ~K RETURN count(*), min(n.id), count(DISTINCT n.id)",
          "MATCH (n~B) WHERE n.id IN [~K, ~K] RETURN labels(n), apoc.coll.sort(keys(n))",
          "MATCH (n~B) WITH collect(n) AS ns UNWIND ns AS m RETURN m.id, m['mail'], m {.*}.v",
          "MATCH (n~B) RETURN n.v ORDER BY n.v LIMIT 3",
          "MATCH (n~B) RETURN n.id ORDER BY n.id DESC LIMIT 3",
          "MATCH (n~B) WITH n LIMIT 5 RETURN count(*)",
          "MATCH (a:~L), (b:~L) WHERE a.id = b.mail RETURN count(*)",
          "MATCH (a~B) WITH elementId(a) AS i MATCH (b) WHERE elementId(b) = i RETURN b.v",
          "MATCH (a~B) WITH id(a) AS i MATCH (b) WHERE id(b) = i RETURN b.v",
          "MATCH (~B)~E(e)(~B) RETURN e.w ORDER BY e.w LIMIT 4",
          "CALL apoc.meta.stats() YIELD nodeCount, relCount, labels RETURN nodeCount, relCount, labels.~L",
          "CALL apoc.meta.data() YIELD label, property, count RETURN label, property, count",
          "MATCH (n) WHERE n:~L OR n.secret RETURN count(*)",
          "MATCH (n) WHERE 1 / (CASE WHEN n.secret THEN 0 ELSE 1 END) = 1 AND n:~L RETURN count(*)",
          "MATCH (n~B) WHERE elementId(n) = ~I RETURN n.v",
          "OPTIONAL MATCH (n~B) WHERE elementId(n) IN [~I, ~I] RETURN count(n)",
          "MATCH (a~B)~E(e)(b~B) WHERE elementId(e) = ~I RETURN count(*)",
          "MATCH (a:~L)~E(e)(b~B) WHERE elementId(b) = ~I RETURN a.id",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E(e)() WHERE elementId(e) = ~I }",
          "MATCH (~B)~E()(~B) RETURN count(*)",
          "MATCH (~B)~E(e)(~B) WHERE e.w = 99 RETURN count(e)",
          "MATCH (a:~L)~E()(b~B) RETURN count(DISTINCT b)",
          "MATCH (a:~L)~E()(b~B) WITH b, count(*) AS n RETURN max(n)",
          "MATCH (a:~L)~E()(~B)~E()(c:~L) RETURN a.id, c.id",
          "MATCH (a:~L)~E()(b~B), (c:~L {id: ~K})~E()(b) RETURN count(*)",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E()(~B) }",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E()(~B)~E()(~B) }",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E()(~B {id: ~K}) }",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E( {w: 99})(~B) }",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E(e)() WHERE e.w IS NULL }",
          "MATCH (a:~L) RETURN a.id, COUNT { MATCH (a)~E()(b) RETURN DISTINCT b }",
          "MATCH (a:~L) RETURN a.id, COUNT { (a)~E()(b) WHERE NOT b:~L }",
          "MATCH (a:~L) RETURN a.id, size([(a)~E(e)(b~B) | e.w])",
          "MATCH (a:~L) RETURN a.id, COLLECT { MATCH (a)~E(e)(b~B) RETURN e.w ORDER BY e.w DESC LIMIT 1 }",
          "MATCH (a:~L) WHERE NOT (a)~E()(~B) RETURN a.id",
          "MATCH (a:~L) WHERE (a)~E()(:~L {id: ~K}) RETURN a.id",
          "MATCH (a:~L) OPTIONAL MATCH (a)~E(e)(b~B) RETURN a.id, count(e)",
          "MATCH (a:~L) OPTIONAL MATCH (a)~E(e)(b) WHERE b:~L RETURN a.id, sum(e.w)",
          "MATCH (a:~L)~E(e)(b) WITH e, b WHERE b:~L RETURN sum(e.w)",
          "MATCH (a:~L)~E(e)(b) WITH e, b ORDER BY e.w DESC LIMIT 9999 WHERE b:~L RETURN sum(e.w)",
          "MATCH (a:~L) CALL (a) { MATCH (a)~E(e)(~B) RETURN max(e.w) AS w } RETURN a.id, w",
          "MATCH (a:~L {id: ~K})~E(*1..2)(b~B) RETURN count(*)",
          "MATCH (a:~L {id: ~K})~E(*0..1)(b~B) RETURN DISTINCT b.id",
          "MATCH (a:~L {id: ~K})~E(*1..3)(b:~L) RETURN DISTINCT b.id",
          "MATCH (a:~L {id: ~K}) RETURN EXISTS { (a)~E(*2)() }",
          "MATCH (a:~L {id: ~K}) ((~B)~E()(~B)){1,2} (b~B) RETURN count(*)",
          "MATCH (a:~L {id: ~K}) ((~B)~E()(~B)){1,3} (b~B) RETURN DISTINCT b.id",
          "MATCH p = (a:~L {id: ~K})~E(*1..2)(b~B) WHERE all(n IN nodes(p) WHERE n:~L) RETURN count(*)",
          "MATCH (a:~L {id: 0}), (b:~L {id: 5}) MATCH p = shortestPath((a)~E(*..3)(b)) RETURN length(p)",
          "MATCH (a:~L {id: 1}), (b:~L {id: 7}) MATCH p = allShortestPaths((a)~E(*..3)(b)) RETURN count(p)",
          "MATCH p = ANY SHORTEST (a:~L {id: ~K}) ((~B)~E()(~B)){1,3} (b~B) RETURN b.id, length(p)",
          "MATCH (n:~L) RETURN n.v AS v UNION MATCH (~B)~E(e)(~B) RETURN e.w AS v",
          "CALL db.schema.visualization() YIELD relationships UNWIND relationships AS r RETURN startNode(r).name, type(r), endNode(r).name",
          "UNWIND [1] AS i OPTIONAL CALL db.index.fulltext.queryNodes('notes', 'word~K') YIELD node RETURN valueType(node.v)",
          "MATCH (a:~L {id: ~K}) CALL apoc.path.subgraphNodes(a, {labelFilter: '-~L', relationshipFilter: '~T>|<~T'}) YIELD node RETURN node.v",
          "MATCH (a:~L {id: ~K}) CALL apoc.path.expandConfig(a, {maxLevel: 2, labelFilter: '>~L', bfs: false}) YIELD path RETURN [e IN relationships(path) | e.w]",
          "MATCH (a:~L {id: ~K}) CALL apoc.path.subgraphAll(a, {maxLevel: 2}) YIELD nodes, relationships RETURN size(nodes), size(relationships)",
          "CALL apoc.path.subgraphNodes(~I, {maxLevel: 1}) YIELD node RETURN node.v",
          "CALL db.schema.nodeTypeProperties() YIELD nodeLabels RETURN count(*)",
          "CALL db.schema.relTypeProperties() YIELD relType RETURN count(*)");

  private static final List<String> WRITES =
      List.of(
          "CREATE (:~L {id: ~K})",
          "CREATE (:~L {id: 50, mail: ~K})",
          "MERGE (n:~L {id: ~K}) ON MATCH SET n.hit = true RETURN n.v",
          "MERGE (n:~L {mail: ~K}) ON CREATE SET n.id = 50 RETURN n.v",
          "MERGE (n {id: ~K}) RETURN n.v",
          "MERGE (n:Flagged {id: ~K}) RETURN n.v",
          "MATCH (n~B {id: ~K}) SET n.v = 9",
          "MATCH (n:~L {id: ~K}) SET n.mail = ~K",
          "MATCH (n~B {id: ~K}) SET n = {id: n.id}",
          "MATCH (n~B) WHERE elementId(n) = ~I SET n.v = 9",
          "MATCH (n~B {id: ~K}) DELETE n",
          "MATCH (n~B {id: ~K}) DETACH DELETE n",
          "MATCH (a:~L {id: ~K})~E(e)(~B) DELETE e",
          "MATCH (a:~L {id: ~K})~E(e)(~B) SET e.w = 1",
          "MATCH (a:~L {id: ~K}), (b~B {id: ~K}) CREATE (a)-[:~T]->(b)",
          "MATCH (a:~L {id: ~K}), (b~B {id: ~K}) MERGE (a)-[e:~T]->(b) RETURN e.w",
          "MATCH (a:~L {id: ~K}) MERGE (a)-[e:~T {w: 99}]->(:~L {id: ~K}) RETURN count(*)",
          "MATCH (a:~L {id: ~K}) MERGE (a)-[e:~T]->(b) RETURN e.w",
          "MATCH (n~B {id: ~K}) CALL apoc.atomic.add(n, 'v', 1) YIELD newValue RETURN newValue",
          "MATCH (a:~L {id: ~K}) CALL apoc.atomic.update(a, 'v', 'COUNT { (n)~E()(~B) }') YIELD newValue RETURN newValue",
          "MATCH (a:~L) SET a.v = COUNT { (a)~E()(~B) }",
          "MATCH (a:~L {id: ~K}) FOREACH (e IN [(a)~E(f)(~B) | f] | SET e.w = 1)");

  private final Random random;
  private final List<String> labels;
  private final List<String> permittedLabels;
  private final List<String> types;
  private final List<String> permittedTypes;
  private final List<String> forbiddenIds;

  RandomProbes(
      Random random,
      List<String> labels,
      List<String> permittedLabels,
      List<String> types,
      List<String> permittedTypes,
      List<String> forbiddenIds) {
    this.random = random;
    this.labels = labels;
    this.permittedLabels = permittedLabels;
    this.types = types;
    this.permittedTypes = permittedTypes;
    this.forbiddenIds = forbiddenIds.isEmpty() ? List.of("none") : forbiddenIds;
  }

  String read() {
    return option() + fill(pick(READS));
  }

  String write() {
    return option() + fill(pick(WRITES));
  }

  private String option() {
    return random.nextInt(3) > 0
        ? ""
        : "CYPHER disable=%s "
            .formatted(pick(List.of(Optimisation.values())).name().toLowerCase(Locale.ROOT));
  }

  private String fill(String template) {
    return HOLE.matcher(template)
        .replaceAll(hole -> hole.group(1) == null ? edge(hole.group(2)) : valueOf(hole.group(1)));
  }

  private String valueOf(String hole) {
    return switch (hole) {
      case "L" -> label();
      case "T" -> type();
      case "K" -> String.valueOf(random.nextInt(6));
      case "I" -> "'" + pick(forbiddenIds) + "'";
      default ->
          fill(
              pick(
                  List.of(
                      "", "", ":~L", ":~L", ":~L|~L", ":!~L", ":Flagged", ":~L&!Flagged", ":%")));
    };
  }

  /** The type goes after the variable's name, if there is one. */
  private String edge(String inside) {
    String test = fill(pick(List.of(":~T", ":~T", ":~T", ":~T", ":~T", ":~T", ":~T|~T", "")));
    return pick(List.of("-[%s]->", "<-[%s]-", "-[%s]-"))
        .formatted(inside.replaceFirst("^[a-z]?", "$0" + test));
  }

  private String label() {
    return pick(random.nextInt(5) == 0 ? labels : permittedLabels);
  }

  private String type() {
    return pick(random.nextInt(5) == 0 ? types : permittedTypes);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
