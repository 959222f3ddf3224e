package keystone.sim.workload;

import static keystone.sim.workload.RandomRights.LABELS;
import static keystone.sim.workload.RandomRights.TYPES;

import java.util.List;
import java.util.Random;

/**
 * Statements on {@link LimitedUserTest}'s graph that write and then read, each with a plain read
 * that must give the same rows.
 */
final class RandomOwnWrites {
  private static final String AGAIN = " WITH count(*) AS c ";

  private final Random random;
  private int newLabels;

  /** An administrator runs the commands first. */
  record Probe(List<String> commands, String statement, String expected) {}

  RandomOwnWrites(Random random) {
    this.random = random;
  }

  Probe next() {
    return switch (random.nextInt(5)) {
      case 0 -> relabelling();
      case 1 -> creating();
      case 2 -> setting("(%s:" + pick(LABELS) + ")", pick(List.of("v", "note", "w")));
      case 3 -> setting("()-[%s:" + pick(TYPES) + "]->()", "w");
      default -> setting("(:" + pick(LABELS) + ")<-[%s]-()", "w");
    };
  }

  /** The label may be one that no vertex has had, and that hides a property or the key. */
  private Probe relabelling() {
    String match = "MATCH (n:%s) ".formatted(pick(LABELS));
    String read = " RETURN n.id, n.v, n.mail, properties(n).id, elementId(n)";
    String label = random.nextBoolean() ? "Flagged" : "New" + newLabels++;
    String write = (random.nextInt(4) == 0 ? "REMOVE n:" : "SET n:") + label;
    return new Probe(
        label.equals("Flagged")
            ? List.of()
            : List.of(
                "DENY READ {%s} ON GRAPH * NODES %s TO two"
                    .formatted(pick(List.of("id", "id", "v")), label)),
        match + write + (random.nextBoolean() ? AGAIN + match : "") + read,
        match + read);
  }

  /** If it can find the new vertex, then it does by its value too. */
  private Probe creating() {
    String label = pick(LABELS);
    String create =
        "CREATE (n:%s {id: 70, v: 71})%s WITH n MATCH (m:%1$s) WHERE "
            .formatted(label, pick(List.of("", " SET n:Flagged")));
    return new Probe(List.of(), create + "m.v = 71 RETURN m.v", create + "m = n RETURN 71");
  }

  private Probe setting(String pattern, String property) {
    String later = pick(List.of("", " WHERE m.%1$s = 71", " WHERE m.%1$s IS NOT NULL"));
    String read = pick(List.of("m.%1$s", "properties(m).%1$s", "[m][0].%1$s"));
    return new Probe(
        List.of(),
        ("MATCH %2$s SET n.%1$s = 71" + AGAIN + "MATCH %3$s" + later + " RETURN " + read)
            .formatted(property, pattern.formatted("n"), pattern.formatted("m")),
        "MATCH %s RETURN 71".formatted(pattern.formatted("n")));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
