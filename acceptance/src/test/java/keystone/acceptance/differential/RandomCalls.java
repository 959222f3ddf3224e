package keystone.acceptance.differential;

import java.util.stream.Stream;

/** Reads of a {@link RandomGraph} that use what Neo4j's tools and libraries call. */
final class RandomCalls {
  private RandomCalls() {}

  static Probe generate(Dice dice) {
    String statement =
        dice.of(
            "MATCH (x) WHERE x.u % 3 = ? RETURN x.u, valueType(" + value(dice, 3) + ")",
            "MATCH (x) RETURN valueType(" + value(dice, 2) + ") AS type, count(*)",
            "MATCH (x) WHERE x.u % 3 = ? OPTIONAL CALL db.labels() YIELD label WHERE label IN labels(x) AND x.n > ? RETURN x.u, label",
            "MATCH (x)-[e]->() WHERE e.u % 5 = ? CALL (e) { USE neo4j OPTIONAL CALL db.relationshipTypes() YIELD relationshipType AS t WHERE t = type(e) AND e.b RETURN t } RETURN t, count(*)",
            "CALL db.schema.visualization() YIELD relationships UNWIND relationships AS r RETURN type(r), count(*)",
            "SHOW CONSTRAINTS YIELD createStatement AS c RETURN split(c, ' FOR ')[1] AS rule");
    return new Probe(
        dice.maybe(50, "USE neo4j ") + statement.replace("?", Integer.toString(dice.below(3))),
        false);
  }

  private static String value(Dice dice, int depth) {
    return depth > 0 && dice.percent(60)
        ? Stream.generate(() -> value(dice, depth - 1)).limit(dice.below(4)).toList().toString()
        : dice.of("x.m", "x.l", "x.n", "x.d", "x.s", "x", "x {.n}", "null", "1.5");
  }
}
