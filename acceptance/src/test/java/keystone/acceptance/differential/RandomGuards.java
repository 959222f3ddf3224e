package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Statements with a guard at each of their positions in turn. Every account has rows at every
 * position, so the guard fails on some row unless it names an account that there is not.
 */
final class RandomGuards {
  static final String GRAPH =
      """
      UNWIND range(1, 5) AS i CREATE (a:Account {id: i, n: i, balance: 100, tags: ['a', 'b', 'c', 'd']})
      CREATE (a)-[:OWNER]->(:Person {n: i}), (a)-[:OWES {v: 60}]->(:Bill), (a)-[:OWES {v: 60}]->(:Bill)
      """;

  private static final String IN_ORDER = "UNWIND range(1, 5) AS i MATCH (a:Account {id: i})";
  private static final String FIRST_ROW = "RETURN a.id LIMIT 1";

  // In these, # is a new name. G(x) and V(x) are the function and the procedure, for an account x.
  private static final List<String> GUARDS =
      List.of(
          "V(a.n)",
          "WITH a WHERE G(a.n)",
          "WITH a, G(a.n) AS #",
          "UNWIND [G(a.n)] AS #",
          "MATCH (a)-[:OWNER]->(#) WHERE G(#.n)",
          "OPTIONAL MATCH (a)-[:OWNER]->(#) WHERE G(#.n)",
          "OPTIONAL MATCH (a)-[:NONE]->(#) WHERE G(a.n)",
          "OPTIONAL MATCH (a)-[:$('OWN' + 'ER')]->(#) WHERE G(#.n)",
          "OPTIONAL MATCH (a) (()-[:OWNER]->(#) WHERE G(#.n)){1,2} ()",
          "CALL (a) { V(a.n) }",
          "CALL (a) { V(a.n) RETURN 1 AS # }",
          "CALL (a) { MATCH (a)-[:OWNER]->(p) WHERE G(p.n) FINISH }",
          "CALL (a) { RETURN true AS # UNION RETURN G(a.n) AS # }",
          "CALL (a) { UNWIND [a.n, $bad] AS n V(n) RETURN n AS # LIMIT 1 }",
          "WITH a, COUNT { V(a.n) RETURN 1 } AS #",
          "WITH a, [(a)-[:OWNER]->(p) | G(p.n)] AS #",
          "WITH a, EXISTS { (a)-[:OWNER]->(p) WHERE G(p.n) } AS #",
          "WITH a WHERE EXISTS { (a)-[:OWNER]->(p) WHERE G(p.n) }");

  private static final List<String> STREAMING =
      List.of(
          "WITH a",
          "WITH DISTINCT a",
          "UNWIND [1, 2] AS #",
          "MATCH (a)-[:OWNER]->(#)",
          "OPTIONAL MATCH (a)-[:OWES]->(#)",
          "CALL (a) { MATCH (a)-[:OWES]->(b) RETURN count(b) AS # }");

  private static final List<String> WAITING =
      List.of("WITH a ORDER BY a.id", "WITH a, count(*) AS # ORDER BY a.id");

  private static final List<String> WRITING =
      List.of(
          "SET a.balance = 50 WITH a",
          "CREATE (a)-[:LOGGED]->(:Log) WITH a",
          "MERGE (:Mark {of: a.n}) WITH a",
          "FOREACH (# IN [1] | SET a.seen = #) WITH a",
          "CALL (a) { SET a.called = true }",
          "CALL apoc.atomic.add(a, 'balance', 0) YIELD newValue AS #");

  private static final List<String> ENDS =
      List.of(
          FIRST_ROW,
          FIRST_ROW,
          "RETURN a.id",
          "RETURN max(a.id)",
          "RETURN min(a.id)",
          "RETURN count(*)",
          "RETURN count(DISTINCT a)",
          "RETURN DISTINCT a.id",
          "RETURN a.id ORDER BY a.id LIMIT 1",
          "RETURN a.id ORDER BY a.id DESC LIMIT 1",
          "WITH a ORDER BY a.id DESC LIMIT 1 SET a.last = true",
          "WITH max(a.id) AS most CREATE (:Log {most: most})",
          "FINISH");

  /**
   * A statement whose guard fails for the account that the parameter {@code bad} names.
   *
   * @param sparesLaterRows whether a LIMIT ends it after the first account, before any write
   */
  record Guarded(String text, boolean sparesLaterRows) {}

  private RandomGuards() {}

  static List<Guarded> generate(Dice dice) {
    List<String> clauses =
        Stream.generate(
                () -> dice.of(dice.of(List.of(STREAMING, STREAMING, WAITING, WRITING, WRITING))))
            .limit(dice.below(4))
            .toList();
    String end = dice.of(ENDS);
    String start = end.equals(FIRST_ROW) || dice.percent(30) ? IN_ORDER : "MATCH (a:Account)";

    List<Guarded> statements = new ArrayList<>();
    for (int position = 0; position <= clauses.size(); position++) {
      List<String> all = new ArrayList<>(clauses);
      all.add(position, dice.of(GUARDS));
      all.replaceAll(clause -> clause.replace("#", dice.name("v")));
      String text =
          String.join(" ", start, String.join(" ", all), end)
              .replaceAll("G\\(([\\w.]+)\\)", "apoc.util.validatePredicate($1 = \\$bad, 'no', [])")
              .replaceAll("V\\(([\\w.]+)\\)", "CALL apoc.util.validate($1 = \\$bad, 'no', [])");
      statements.add(
          new Guarded(
              text,
              end.equals(FIRST_ROW)
                  && clauses.stream().noneMatch(WRITING::contains)
                  && clauses.stream().skip(position).noneMatch(WAITING::contains)));
    }
    return statements;
  }
}
