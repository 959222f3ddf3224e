package keystone.acceptance.differential;

import java.util.List;

/**
 * Statements for the plans that differ only on larger data: late fetches, second labels of several
 * identifying labels, keys under an OR, and repeated links between bound ends.
 */
final class RandomRewrites {
  /**
   * Owner 0 is a hub, with more slips than a fetch takes for few. Each slip's {@code at} is its
   * own.
   */
  static final List<String> SETUP =
      List.of(
          "CREATE CONSTRAINT FOR (v:Owner) REQUIRE v.id IS UNIQUE",
          "CREATE CONSTRAINT FOR (v:Charge) REQUIRE v.id IS UNIQUE",
          "CREATE CONSTRAINT FOR (v:Refund) REQUIRE v.id IS UNIQUE",
          "UNWIND range(0, 5) AS i CREATE (:Owner {id: i, name: 'o' + i})",
          "UNWIND range(0, 13) AS i MATCH (a:Owner {id: i % 6}), (b:Owner {id: i * i % 11 % 6}) CREATE (a)-[:KNOWS {n: i}]->(b)",
          "UNWIND range(1, 30) AS i MATCH (a:Owner {id: 1}), (b:Owner {id: 0}) CREATE (a)-[:OWES {n: -i}]->(b)",
          """
          UNWIND range(0, 499) AS i MATCH (o:Owner {id: CASE WHEN i < 400 THEN 0 ELSE i % 6 END})
          CREATE (o)<-[:BY {n: 100 + i}]-(s:$(['Charge', 'Refund', 'Note'][i % 7 % 3]) {id: i, at: i * 37 % 503, memo: nullIf(i % 9, 3)})
          WITH s WHERE s.id % 5 > 0 AND NOT s:Note SET s:Slip
          """);

  /** What the writes can change. */
  static final String STATE =
      "MATCH (s)-[:BY]->() RETURN count(s), sum(s.memo), count(CASE WHEN s:Slip THEN 1 END)";

  private RandomRewrites() {}

  static String generate(Dice dice) {
    String written =
        dice.maybe(
            30,
            "CALL () { MATCH (v)-[e:BY]->() WHERE v.at %% %d = 1 %s } "
                .formatted(
                    3 + dice.below(9),
                    dice.of(
                        "SET v.memo = 77",
                        "SET v:Slip",
                        "REMOVE v:Slip",
                        "DELETE e",
                        "DETACH DELETE v")));
    return written + (dice.percent(30) ? paths(dice) : slips(dice));
  }

  private static String slips(Dice dice) {
    String label = dice.of("", ":Slip", ":Slip", ":!Slip", ":Slip|Note", ":Slip&!Charge");
    String either =
        dice.of(
            "(o.id = 0 AND s.memo > 2) OR (s.memo = 1 AND o.id IN [2, k])",
            "(o.id = k AND s.id = 402) OR (o.id = 0 AND s.id = k)",
            "(o.id = 0 AND s:Slip) OR s.memo = k");
    return "UNWIND [%d] AS k %sMATCH (o:Owner)<-[:BY]-(s%s) WHERE %s WITH o, s ORDER BY s.at %s %sLIMIT %d "
            .formatted(
                dice.below(6),
                dice.maybe(25, "OPTIONAL "),
                label,
                dice.of(either, either, "s.at > 40", "o.id = k"),
                dice.of("ASC", "DESC"),
                dice.maybe(30, "SKIP 2 "),
                1 + dice.below(30))
        + dice.of(
            "RETURN s.id, s.memo, o.name",
            "RETURN s.memo, s:Slip, properties(s)",
            "WHERE s.memo > 4 RETURN count(*), sum(s.id)",
            "SET s.memo = s.memo + 1 RETURN s.id, s.memo");
  }

  private static String paths(Dice dice) {
    String link =
        dice.of(
            "-[r:OWES|BY*%d..3]-".formatted(dice.below(3)),
            "-[r*..2]-",
            " (()-[r]-(y) WHERE y.id %% %d <> 2){1,2} ".formatted(3 + dice.below(3)));
    return "MATCH (a:Owner {id: 1}), (b:Owner|Charge) WHERE b.id IN [%d, %d] WITH a, b MATCH p = %s "
            .formatted(
                dice.below(6),
                400 + dice.below(100),
                dice.of("(a)#(b)", "(b)#(a)").replace("#", link))
        + dice.maybe(30, "WHERE none(e IN r WHERE e.n % 4 = 1) ")
        + dice.of(
            "RETURN b.id, length(p), count(*)",
            "RETURN b.id, sum(head(r).n), sum(last(r).n * size(r))",
            "WITH b, count(*) AS n SET b.memo = n RETURN n");
  }
}
