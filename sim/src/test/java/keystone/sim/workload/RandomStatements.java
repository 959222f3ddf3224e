package keystone.sim.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Random statements about the graph of {@link LimitedUserTest}. */
final class RandomStatements {
  private static final List<String> OPTIONS =
      List.of("", "", "", "CYPHER disable=narrow_scans ", "CYPHER disable=pushed_filters ");

  private final Random random;
  private final List<String> labels;
  private final List<String> types;
  private final boolean namesAll;

  /** If it names all, each node has one of the labels, and each relationship one of the types. */
  RandomStatements(Random random, List<String> labels, List<String> types, boolean namesAll) {
    this.random = random;
    this.labels = labels;
    this.types = types;
    this.namesAll = namesAll;
  }

  String read() {
    return pick(OPTIONS) + (random.nextInt(3) == 0 ? probe() : match() + " " + ending());
  }

  /** One hop with little else that could have it refused, so that a leak would show. */
  private String probe() {
    String hop = "(a:" + pick(labels) + ")" + edge("e") + "(b:" + pick(labels) + ")";
    String start = "a.id = " + random.nextInt(3);
    return pick(
            "UNWIND range(0, "
                + pick("3", "11")
                + ") AS k MATCH "
                + hop
                + " WHERE b.id = k AND "
                + start,
            "MATCH " + hop + " WHERE " + start,
            "MATCH " + hop + " WHERE e.w > 2 AND 1 / (e.w - 99) <= 0",
            "MATCH (a)%s(b) WHERE 1 / (e.w - 99) <= 0 AND a:%s AND b:%s"
                .formatted(edge("e"), pick(labels), pick(labels)))
        + pick(" RETURN count(*)", " RETURN e.w");
  }

  String write() {
    return match()
        + " "
        + pick(
            "SET e.w = e.w + 1",
            "SET b.v = coalesce(b.v, 0) + 1, a.seen = true",
            "MERGE (a)-[:" + pick(types) + " {w: 0}]->(b)",
            "MERGE (b)-[:" + pick(types) + "]->(a)",
            "WITH a, count(*) AS n SET a.n = n",
            "WITH e WHERE e.w % 7 = 0 DELETE e");
  }

  /** It binds a, e and b. */
  private String match() {
    String unwind = pick("", "", "UNWIND range(0, 11) AS k ", "UNWIND range(0, 2) AS k ");
    List<String> tests = new ArrayList<>();
    for (String test :
        List.of(
            "a.id = " + random.nextInt(4),
            unwind.isEmpty() ? "b.id = " + random.nextInt(12) : "b.id = k",
            pick("e.w = " + random.nextInt(5), "e.w > a.v", "e.w < 3", "1 / (e.w - 99) <= 0"),
            pick(
                "b.v > 1",
                "a.id IN [0, 1, 2]",
                "((a.id = 1 AND b.v = 2) OR (a.id IN [0, 2] AND b.v = 1))",
                "EXISTS { (b)" + edge("") + node("") + " }"))) {
      if (random.nextInt(5) < 2) {
        tests.add(test);
      }
    }
    String more =
        pick(
            "",
            "",
            "",
            edge("") + node(""),
            edge("") + "(a)",
            " (" + node("") + edge("") + node("") + "){0,1} " + node(""));
    return unwind
        + "MATCH "
        + node("a")
        + edge("e")
        + node("b")
        + more
        + (tests.isEmpty() ? "" : " WHERE " + String.join(" AND ", tests));
  }

  private String ending() {
    return pick(
        "RETURN count(*)",
        "RETURN count(e)",
        "RETURN e.w",
        "RETURN sum(e.w)",
        "RETURN DISTINCT a.id",
        "RETURN a.id, labels(b), b.id, properties(e)",
        "RETURN e.w ORDER BY e.w DESC LIMIT 3",
        "RETURN b.v, b.mail ORDER BY b.v, b.mail LIMIT 3",
        "WITH b, a ORDER BY b.v LIMIT 1000 RETURN b.mail, a.v, b:Flagged",
        "MATCH (b)" + edge("") + "(c:Flagged) RETURN c.v",
        "MATCH (a)-[*1..2]-(b) RETURN count(*)",
        "RETURN endNode(e).v, startNode(e).v",
        "OPTIONAL MATCH (b)" + edge("f") + node("c") + " RETURN f.w, c.id",
        "RETURN COUNT { (a)" + edge("") + node("") + " }",
        "RETURN [(b)" + edge("f") + "(a) WHERE f.w = 1 | f.w]",
        "MATCH p = SHORTEST 1 (a) ("
            + node("")
            + edge("")
            + node("")
            + "){1,2} (b) RETURN length(p)");
  }

  private String node(String name) {
    String one = pick(labels);
    return "("
        + name
        + (namesAll || random.nextInt(4) > 0
            ? ":" + pick(one, one, one, one + "|" + pick(labels), one + "&Flagged")
            : pick("", "", ":!" + one))
        + ")";
  }

  private String edge(String name) {
    String type = namesAll || random.nextInt(8) > 0 ? ":" + pick(types) : "";
    return pick("-[%s]->", "-[%s]->", "<-[%s]-", "-[%s]-").formatted(name + type);
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
