package keystone.acceptance.differential;

/**
 * One statement that takes some edges' ids, perhaps writes, and then starts a match from them.
 * Vertices have a number k, and edges a number n.
 */
final class RandomEdgeIds {
  private RandomEdgeIds() {}

  static String generate(Dice dice) {
    String function = dice.of("id", "elementId", "elementId");
    String made =
        dice.maybe(
            25,
            "MATCH (a {k: 1}) CREATE (a)-[:S {n: 20}]->(a), (:A)-[:T {n: 21}]->(a) WITH count(*) AS made ");
    String taken =
        "MATCH ()-[e]->() WHERE e.n %% %d = %d WITH collect(ID(e)) AS ids "
            .formatted(2 + dice.below(3), dice.below(2));
    String changed =
        dice.maybe(
            30,
            "CALL () { MATCH (v)-[e]->() WHERE e.n < 5 %s } "
                .formatted(dice.of("DELETE e", "SET e.n = -e.n", "DETACH DELETE v")));
    boolean byRow = dice.percent(50);
    String rows = byRow ? "UNWIND ids + [null] + ids AS i " : "";
    String link =
        dice.of("-[r%s]->", "<-[r%s]-", "-[r%s]-").formatted(dice.of("", "", ":R", ":S|T", ":!S"));
    String pattern =
        dice.of("(x)", "(x)", "(x:A)")
            + link
            + dice.of("(y)", "(y)", "(y:B)", "(y)-[:R]-()", "(x)--(y)", "(y)-[:S]->{0,2}()");
    // No list repeats an id, since Neo4j's seek then repeats its row.
    String test =
        (byRow ? dice.of("ID(r) = i", "i = ID(r)", "ID(r) IN [i]") : "ID(r) IN ids")
            + dice.maybe(30, dice.of(" AND r.n > 6", " AND x.k < y.k"));
    String match = dice.maybe(40, "OPTIONAL ") + "MATCH " + pattern + " WHERE " + test;
    String end =
        dice.of(
            " RETURN x.k, r.n, type(r), y.k",
            " RETURN count(*), count(DISTINCT r)",
            " RETURN properties(r), startNode(r).k",
            " SET r.seen = true RETURN count(r)",
            " DELETE r RETURN count(*)");
    return (made + taken + changed + rows + match + end).replace("ID(", function + "(");
  }
}
