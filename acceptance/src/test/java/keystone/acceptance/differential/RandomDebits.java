package keystone.acceptance.differential;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Calls of writing procedures over several rows of one account, whose arguments and conditions read
 * what the calls write. They run on {@link RandomGuards#GRAPH}.
 */
final class RandomDebits {
  private static final List<String> CONDITIONS =
      List.of(
          "",
          "",
          "CALL apoc.util.validate(a.balance < v, 'no', [])",
          "WITH * WHERE a.balance >= v",
          "WITH * WHERE size(a.tags) > 2",
          "WITH * WHERE apoc.util.validatePredicate(a.balance < v, 'no', [])",
          "WITH *, a.balance AS before WHERE before >= v",
          "MATCH (a)-[:OWNER]->() WHERE a.balance >= v",
          "CALL (a, v) { WITH * WHERE a.balance >= v RETURN 1 AS enough }");

  /** Each # stands for a MATCH of what the account owes. */
  private static final List<String> SUBQUERIES =
      List.of(
          "CALL (a) { # RETURN o.v AS v }",
          "CALL (a) { # RETURN o.v AS v UNION ALL # RETURN o.v AS v }",
          "CALL (a) { CALL (a) { # RETURN o } RETURN o.v AS v }",
          "OPTIONAL CALL (a) { # RETURN o } WITH a, coalesce(o.v, 0) AS v");

  private static final List<String> BETWEEN =
      List.of("", "", "CALL apoc.lock.nodes([a])", "OPTIONAL MATCH (a)-[:NONE]->(none)");

  /** Neo4j's plan may hold all rows back at these, so it is asked with a subquery for each row. */
  private static final List<String> EAGER_IN_NEO4J =
      List.of("UNWIND [1, 2] AS twice", "CREATE (:Log {of: v}) WITH *", "SET a.seen = v WITH *");

  private static final List<String> CALLS =
      List.of(
          "subtract(a, 'balance', v)",
          "subtract(a, 'balance', v)",
          "subtract(a, 'bal' + 'ance', CASE WHEN a.balance >= v THEN v ELSE 0 END)",
          "subtract(a, 'balance', CASE WHEN a['balance'] >= v THEN v ELSE 0 END)",
          "add(a, 'balance', properties(a).balance / -2)",
          "add(a, 'balance', -COUNT { (b:Account) WHERE b.balance = 100 })",
          "update(a, 'balance', 'n.balance - ' + toString(a.balance / 3))",
          "insert(a, 'tags', size(a.tags), toString(size(a.tags)))",
          "remove(a, 'tags', size(a.tags) - 1)");

  record Debits(String text, String forNeo4j) {}

  private RandomDebits() {}

  static Debits generate(Dice dice) {
    String rows =
        Stream.generate(() -> "[%d, %s]".formatted(1 + dice.below(2), dice.of("30", "60", "-20")))
            .limit(3)
            .collect(Collectors.joining(", "));
    String byRow =
        "UNWIND [%s] AS row WITH row[0] AS id, row[1] AS v MATCH (a:Account {id: id}) "
            .formatted(rows);
    boolean eager = dice.percent(30);
    String owed = "MATCH (a)-[o:OWES]->() " + dice.maybe(eager ? 0 : 70, "WHERE a.balance >= o.v");
    String first = "MATCH (a:Account {id: 1}) ";
    String start =
        dice.of(
            byRow + dice.maybe(eager ? 0 : 50, "WHERE a.balance >= v"),
            first + owed + " WITH a, o.v AS v",
            first + dice.of(SUBQUERIES).replace("#", owed));
    String call = "CALL apoc.atomic." + dice.of(CALLS) + " YIELD newValue";
    String turn =
        String.join(
            " ",
            dice.of(CONDITIONS),
            dice.of(eager ? EAGER_IN_NEO4J : BETWEEN),
            dice.of(
                call, call, "OPTIONAL " + call, "CALL (a, v) { " + call + " RETURN newValue }"));
    String end = dice.of("RETURN a.id, newValue", "RETURN count(*)", "RETURN 1 LIMIT 1");
    String text = String.join(" ", start, turn, end);
    return new Debits(
        text,
        eager ? "%s CALL (a, v) { %s RETURN newValue } %s".formatted(start, turn, end) : text);
  }
}
