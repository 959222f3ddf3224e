package keystone.acceptance.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * A small graph under names that have never been used, and a few statements on it. They have the
 * shapes that a standing graph and unordered answers hide: first uses, second labels, more rows
 * than one batch, rows whose order matters, scopes that drop a variable, and expressions that can
 * fail.
 */
final class RandomStories {
  private static final int VERTICES = 6;
  private static final int MANY = 8300;

  private final Dice dice;

  private RandomStories(Dice dice) {
    this.dice = dice;
  }

  /** Labels and types end in the suffix. That of {@code Keyed} does not, and its key is id. */
  static List<Probe> generate(Dice dice, String suffix) {
    RandomStories stories = new RandomStories(dice);
    List<String> statements = new ArrayList<>(List.of(stories.graph()));
    for (int i = 0; i < 6; i++) {
      statements.add(
          switch (dice.below(9)) {
            case 0, 1 -> stories.droppedVariable();
            case 2, 3 -> stories.guarded();
            case 4 -> stories.selector();
            default -> stories.inOrder();
          });
    }
    statements.add(dice.percent(5) ? stories.manyRows() : stories.write());
    statements.add(stories.write());
    statements.add(
        "MATCH (v) WITH v WHERE NOT v:Many§ RETURN v, COUNT { (v)--() } AS degree, COUNT { (:Many§) } AS many");
    statements.add("MATCH (v) DETACH DELETE v");
    return statements.stream().map(text -> new Probe(text.replace("§", suffix), false)).toList();
  }

  /** Each vertex has its own k. Its n may be 0, and its day no date. */
  private String graph() {
    StringJoiner parts = new StringJoiner(", ", "CREATE ", "");
    for (int k = 0; k < VERTICES; k++) {
      parts.add(
          "(v%d:%s {k: %1$d, id: %1$d, n: %d, day: '%s'})"
              .formatted(
                  k,
                  dice.of("P§", "P§", "P§:S§", "Keyed", "Keyed:S§", "Keyed:P§"),
                  dice.below(3),
                  dice.of("0001-01-01", "0002-01-01", "never")));
    }
    for (int edge = 0; edge < 8; edge++) {
      parts.add(
          "(v%d)-[:%s {n: %d}]->(v%d)"
              .formatted(
                  dice.below(VERTICES),
                  dice.of("R§", "R§", "T§"),
                  dice.below(4),
                  dice.below(VERTICES)));
    }
    return parts.toString();
  }

  private String droppedVariable() {
    String subquery =
        dice.of(
            "COUNT { (a)-->(b) }",
            "COUNT { (a:S§) }",
            "COUNT { (b)-[r]->() }",
            "size([(b)<--(a) | 1])",
            "COUNT { (b)--() }");
    String key = dice.of("CASE # WHEN 0 THEN 5 ELSE 1 END", "toInteger(0 < # < 2)", "#");
    // Neo4j knows a COUNT again within a key, but refuses one that is the whole key.
    String repeated = key.equals("#") && subquery.startsWith("COUNT") ? "«@¦key»" : "@";
    // A pattern comprehension is matched anew, so all rows tie.
    String order = subquery.startsWith("COUNT") ? "@" : "@ DESC, key";
    return "MATCH (a)-[r:R§]->(b) "
        + dice.of(
                "WITH DISTINCT b WHERE # > 1 RETURN b.k",
                "WITH DISTINCT b ORDER BY # DESC, b.k RETURN collect(b.k) AS ks",
                "WITH b, count(*) AS c WHERE # > 1 RETURN b.k, c",
                "WITH b WHERE # > 0 RETURN b.k",
                "WITH b, count(*) + # AS c RETURN b.k, c",
                "WITH a, r, b, count(*) + # AS c RETURN b.k, c",
                "WITH @ AS key, count(*) AS c ORDER BY %s RETURN collect([key, c]) AS keys"
                    .formatted(order),
                "WITH @ AS key, count(*) AS c WHERE %s > 0 RETURN key, c".formatted(repeated),
                "WITH 0 < COUNT { (a)--(b) } < 2 AS key, count(*) AS c WHERE 0 < COUNT { (a)--(b) } < 2 RETURN key, c")
            .replace("@", key)
            .replace("#", subquery);
  }

  private String guarded() {
    return dice.of(
        "MATCH (a) WHERE a.day =~ '[0-9-]+' MATCH (y:Keyed {id: date(a.day).year}) RETURN a.k, y.k",
        "MATCH (a) WHERE a.n + 0 <> 0 MATCH (y:Keyed {id: 4 / a.n}) RETURN a.k, y.k",
        "MATCH (a) WHERE a.n <> 0 «¦WITH a SKIP 0 »MATCH (a)-[r]->(b) WHERE r.n < 4 / a.n RETURN a.k, b.k",
        "MATCH (a) WITH a, 1 AS one MATCH (a)-[r:T§]->(b) WHERE r.n < 4 / a.n RETURN a.k, b.k",
        "MATCH (a) WITH a, 4 / a.n AS z RETURN a.k, z ORDER BY a.k%s LIMIT %d"
            .formatted(dice.maybe(50, " DESC"), 1 + dice.below(2)),
        "MATCH (a) RETURN a.k, %s(x IN [%d, %d, a.n] WHERE 4 / x > 2) AS r"
            .formatted(
                dice.of("any", "all", "none", "single"), 1 + dice.below(2), 1 + dice.below(2)));
  }

  /** Several long links under one selector. */
  private String selector() {
    return "MATCH p = %s %s%s(m%s)%s%s RETURN a.k, b.k, m.k, [z IN nodes(p) | z.k] AS ks"
        .formatted(
            dice.of("ALL SHORTEST", "SHORTEST 2 GROUPS"),
            dice.of("(a {k: 0})", "(a:Keyed {id: 1})", "(a:P§)"),
            longLink(),
            dice.of("", ":P§", " WHERE m.n > 0"),
            longLink(),
            dice.of("(b)", "(b {k: 3})", "(b:Keyed {id: 2})"));
  }

  private String longLink() {
    return dice.of("--+", "-[:R§]-+", "-->*", "<-[:R§]-{2,}", " (()--()-[:R§]-())+ ");
  }

  /** Rows that a clause has put in order, and a read from each that binds b. */
  private String orderedRead() {
    String read =
        dice.of(
            "MATCH (a)#(b)",
            "MATCH (a)#(b:S§)",
            "MATCH (a)-->()#(b)",
            "OPTIONAL MATCH (a)#(b)",
            "CALL (a) { MATCH (a)#(b) RETURN b }",
            "MATCH (b:P§ {n: a.n})");
    return dice.of(
            "MATCH (a) WITH a ORDER BY a.n DESC, a.k ",
            "MATCH (a) WITH a ORDER BY a.k DESC ",
            "UNWIND [4, 0, 5, 2, 0] AS k MATCH (a {k: k}) WITH a, 1 AS one ")
        + read.replace("#", dice.of("-->", "-[*1..3]->", "-[:R§*0..2]-", "<-[*2..3]-"));
  }

  private String inOrder() {
    return orderedRead()
        + dice.of(
            " RETURN collect(a.k) AS ks",
            " WITH a.k AS k LIMIT %d RETURN collect(k) AS ks".formatted(1 + dice.below(6)),
            " WITH DISTINCT a RETURN collect(a.k) AS ks",
            " WITH a, count(*) AS c RETURN collect([a.k, c]) AS ks",
            " RETURN sum(a.k * 0.1 + 0.1) AS total");
  }

  private String write() {
    String label = dice.of("S§", "P§", "New§");
    return dice.of(
        orderedRead() + " SET b.last = a.k",
        "UNWIND [3, 0, 5, 1] AS k CALL (k) { MATCH ({k: k})-[*1..2]->(b) SET b.last = k }"
            + dice.maybe(40, " IN TRANSACTIONS OF 3 ROWS"),
        "MERGE (m%s {k: %d}) %s RETURN m.k, m.id, size(labels(m)), m:P§, m:New§"
            .formatted(
                dice.of("", ":S§", ":P§"),
                dice.below(VERTICES + 1),
                dice.of("", "SET m:New§ WITH m WHERE m:New§", "WITH m WHERE m.id >= 0")),
        "CREATE (a:%s:Other§), (b:Other§), (c:%s) RETURN size(labels(a)), b:%1$s"
            .formatted(label, dice.of("Third§:Other§", "Third§")),
        "MATCH (a) CALL (a) { SET a:%s } IN TRANSACTIONS OF 2 ROWS WITH count(*) AS c RETURN COUNT { (:%1$s) } AS after"
            .formatted(label),
        "MATCH (a) SET a.m = 1 WITH a, 4 / a.n AS guard RETURN a.k%s"
            .formatted(
                dice.of(
                    "",
                    " ORDER BY a.k LIMIT 1",
                    " ORDER BY -a.k LIMIT 2",
                    " AS k ORDER BY k DESC SKIP 1 LIMIT 1")),
        "MATCH (a:S§) DETACH DELETE a WITH a, %s AS gone RETURN count(*)"
            .formatted(dice.of("properties(a)", "keys(a)", "a {.*}", "labels(a)")),
        "MATCH (old:Keyed) CALL (old) { RETURN old AS a UNION ALL WITH old.id AS id DETACH DELETE old CREATE (:Keyed {id: id}) RETURN null AS a } DETACH DELETE a",
        "MATCH (a) SET a%s = a.k, a%s = a.n"
            .formatted(dice.of(".n", "['n']"), dice.of(".m", "['m']")),
        "MATCH (old:Keyed) WITH old, old.id AS id CALL (old, id) { DETACH DELETE old CREATE (:Keyed {id: id}) } IN TRANSACTIONS"
            + dice.of(" CALL (old) { SET old.m = 1 } IN TRANSACTIONS", " RETURN count(*)"));
  }

  private String manyRows() {
    return "UNWIND range(1, %d) AS i ".formatted(MANY)
        + dice.of(
            "CREATE (v:Many§ {first: NOT EXISTS { (:Many§) }}) RETURN v.first, count(*)",
            "CREATE (:Many§) WITH count(*) AS made MATCH (v:Many§) DELETE CASE WHEN COUNT { (:Many§) } > 8200 THEN v END",
            "MERGE (v:Keyed:Many§ {id: 10 + i % 8250}) ON MATCH SET v.again = true RETURN count(v.again)",
            "CREATE (v:Many§ {i: i}) WITH v ORDER BY v.i DESC MATCH (a:P§)-[*0..2]->() WITH DISTINCT v LIMIT 3 RETURN collect(v.i) AS last");
  }
}
