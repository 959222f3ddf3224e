package keystone.acceptance.differential;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One statement whose rows come in a fixed order, and whose writes read what earlier rows wrote. A
 * plan that takes its rows together where it must not leaves another graph behind.
 *
 * <p>Neo4j refuses subqueries in a MERGE, and makes an edge before it works out that edge's
 * properties, so those places get none.
 */
final class RandomSequence {
  private final Dice dice;

  private RandomSequence(Dice dice) {
    this.dice = dice;
  }

  static Probe generate(Dice dice) {
    RandomSequence writes = new RandomSequence(dice);
    List<Integer> numbers = Stream.generate(() -> dice.below(4)).limit(4).toList();
    return new Probe(
        "UNWIND range(0, 3) AS j WITH j, %s[j] AS i MATCH (a:A {id: i}), (b:A {id: %s}) WITH * ORDER BY j %s%s"
            .formatted(
                numbers,
                dice.of("1", "j", "(i + 1) % 4"),
                writes.clauses(2, true),
                dice.percent(50) ? " RETURN j, " + writes.value() + " AS r" : " FINISH"),
        false);
  }

  /** Takes how deep they may nest, and whether they may be clauses that FOREACH does not allow. */
  private String clauses(int depth, boolean any) {
    return Stream.generate(() -> clause(depth, any))
        .limit(dice.of(List.of(1, 1, 1, 2, 2, 3)))
        .collect(Collectors.joining(" "));
  }

  private String clause(int depth, boolean any) {
    if (depth > 0 && dice.percent(25 * depth)) {
      return any && dice.percent(55) ? call(depth - 1) : foreach(depth - 1);
    }
    return fill(
        dice.of(
            "SET #.c = ?",
            "SET #.c = ?, #.n = ?",
            "SET a.c = ?, a.n = ?",
            "SET # += {c: ?}",
            "SET #[['c', 'n'][i % 2]] = ?",
            "SET (CASE WHEN ~ > 0 THEN a ELSE b END).c = i",
            "REMOVE #.c",
            "SET #:M",
            "REMOVE #:M",
            "CREATE (:W {k: ?})",
            "CREATE (#)-[:T {c: ~}]->(#)",
            "CREATE (#)-[:R]->(:W {k: ?})",
            "MERGE (@:W {k: coalesce(~, 0)})",
            "MERGE (@:W {k: i}) ON CREATE SET @.c = ~ ON MATCH SET @.c = @.c + 1",
            "MERGE (@:W {k: coalesce(~, 0)}) ON CREATE SET #.c = ~",
            "MERGE (@:A {id: 50 + i}) ON CREATE SET @.c = ~ ON MATCH SET @.n = @.c",
            "MERGE (@:A {id: 60 + coalesce(~, 0)}) ON MATCH SET #.c = ~",
            "MERGE (a)-[@:T]->(b) ON CREATE SET @.c = ~ ON MATCH SET #.c = coalesce(~, 0) + 1",
            "MERGE (@:B {mail: i}) ON CREATE SET @.id = 'm' + i ON MATCH SET @.c = ~"));
  }

  private String foreach(int depth) {
    String list =
        fill(
            dice.of(
                "[1, 2]",
                "[i]",
                "CASE WHEN ? < 2 THEN [1] ELSE [] END",
                "range(0, coalesce(?, 1) % 2)"));
    return "FOREACH (%s IN %s | %s)".formatted(dice.name("x"), list, clauses(depth, false));
  }

  private String call(int depth) {
    if (dice.percent(20)) {
      return fill(
          dice.of(
              "CALL (*) { MATCH (w:W {k: i}) DETACH DELETE w }",
              "CALL (*) { MATCH (a)-[e:T]->() WHERE ? > 0 DELETE e }",
              "CALL (*) { MATCH (old:B {id: 'k' + i}) DETACH DELETE old CREATE (:B {id: 'k' + i, c: ?}) DETACH DELETE old }",
              "CALL (*) { WITH * WHERE NOT EXISTS { (:B {id: 'n' + i}) } CREATE (#)-[:S]->(new:B) SET new = {id: 'n' + i, c: ~} }"));
    }
    String guard =
        fill(
            dice.of(
                "",
                "",
                "WITH * WHERE ? < 2 ",
                "UNWIND [1, 2] AS @ ",
                "MATCH (@:A {id: 1}) WHERE @.c IS NULL ",
                "OPTIONAL MATCH (@:A {id: 50 + i}) "));
    return "CALL (*) { %s%s%s"
        .formatted(
            guard,
            clauses(depth, true),
            dice.percent(25) ? fill(" RETURN sum(?) AS @ } SET #.r = @") : " }");
  }

  /**
   * Puts a vertex for each #, an integer for each ?, one with no subquery for each ~, and one new
   * name for every @.
   */
  private String fill(String form) {
    String name = dice.name("v");
    return Pattern.compile("[#?~@]")
        .matcher(form)
        .replaceAll(hole ->
            switch (hole.group()) {
              case "#" -> dice.of("a", "b");
              case "?" -> value();
              case "~" -> property();
              default -> name;
            });
  }

  private String value() {
    return dice.percent(65)
        ? property()
        : fill(
            dice.of(
                "COUNT { (:W) }",
                "COUNT { (:M) }",
                "COUNT { (:W {k: i}) }",
                "COUNT { (#)-[:T]-() }",
                "COUNT { (#)-->(:W) }",
                "COUNT { (z:A) WHERE z.c > 0 }"));
  }

  private String property() {
    return fill(
        dice.of(
            "i",
            "j",
            "#.c",
            "#.n",
            "(coalesce(#.c, 0) + 1)",
            "(coalesce(#.c, 0) + 1)",
            "#['c']",
            "properties(#).n",
            "size(keys(#))",
            "size(labels(#))",
            "[z IN [#] | z.c][0]"));
  }
}
