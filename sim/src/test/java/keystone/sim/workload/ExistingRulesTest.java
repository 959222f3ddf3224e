package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keystone.model.KeystoneException;
import keystone.proxy.bolt.Warnings;
import keystone.query.result.Summary;
import org.junit.jupiter.api.Test;

/** A command that creates a constraint or an index confirms only a rule that is in force. */
final class ExistingRulesTest {
  /** The first rule, the second, and what comes of the second without and with IF NOT EXISTS. */
  private static final String CASES =
      """
      a UNIQUE        | a UNIQUE        | SCHEMA_RULE_EXISTS    | passed
      - UNIQUE        | - UNIQUE        | SCHEMA_RULE_EXISTS    | passed
      a UNIQUE        | b UNIQUE        | CONSTRAINT_EXISTS     | passed
      a UNIQUE        | - UNIQUE        | CONSTRAINT_EXISTS     | passed
      a UNIQUE        | b KEY           | CONSTRAINT_EXISTS     | CONSTRAINT_EXISTS
      - UNIQUE        | - KEY           | CONSTRAINT_EXISTS     | CONSTRAINT_EXISTS
      a PLAIN         | b KEY           | CONSTRAINT_EXISTS     | CONSTRAINT_EXISTS
      a KEY           | b UNIQUE        | CONSTRAINT_EXISTS     | passed
      a INTEGER       | b STRING        | CONSTRAINT_EXISTS     | CONSTRAINT_EXISTS
      a INTEGER       | b EITHER        | CONSTRAINT_EXISTS     | CONSTRAINT_EXISTS
      a EITHER        | b REVERSED      | CONSTRAINT_EXISTS     | passed
      a UNIQUE        | a PRESENT       | CONSTRAINT_NAME_TAKEN | passed
      a RANGE         | a UNIQUE        | INDEX_NAME_TAKEN      | INDEX_NAME_TAKEN
      - UNIQUE        | L#_p PRESENT    | made                  | made
      - UNIQUE        | L#_p WORDS      | made                  | made
      L#_p UNIQUE     | L#_p PRESENT    | CONSTRAINT_NAME_TAKEN | CONSTRAINT_NAME_TAKEN
      L#_p UNIQUE     | L#_p WORDS      | CONSTRAINT_NAME_TAKEN | CONSTRAINT_NAME_TAKEN
      L#_p UNIQUE     | - UNIQUE        | SCHEMA_RULE_EXISTS    | passed
      - JOINED        | - PAIR          | made                  | made
      a RANGE         | a RANGE         | SCHEMA_RULE_EXISTS    | passed
      - RANGE         | - RANGE         | SCHEMA_RULE_EXISTS    | passed
      a RANGE         | b RANGE         | INDEX_EXISTS          | passed
      a RANGE         | a WORDS         | INDEX_NAME_TAKEN      | passed
      a WORDS         | b KEYWORDS      | INDEX_EXISTS          | INDEX_EXISTS
      a PRESENT       | a RANGE         | CONSTRAINT_NAME_TAKEN | CONSTRAINT_NAME_TAKEN
      """;

  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void eachClashHasItsAnswer() {
    int labels = 0;
    for (String line : CASES.lines().toList()) {
      List<String> cells = List.of(line.split("\\s*\\|\\s*"));
      for (String clause : List.of("", "IF NOT EXISTS")) {
        String number = Integer.toString(labels++);
        assertThat(outcome(command(cells.get(0), "", number))).as(line).isEqualTo("made");
        assertThat(outcome(command(cells.get(1), clause, number)))
            .as(line + clause)
            .isEqualTo(cells.get(clause.isEmpty() ? 2 : 3));
      }
    }
  }

  @Test
  void aGeneratedNameThatIsTakenGivesWayToAnother() {
    outcome(command("- UNIQUE", "", "1"));
    String name = cluster.catalog().keys().getFirst().name();
    cluster.run(0, "DROP CONSTRAINT " + name);
    cluster.run(0, "CREATE INDEX " + name + " FOR (o:Other) ON (o.p)");

    assertThat(outcome(command("- UNIQUE", "IF NOT EXISTS", "1"))).isEqualTo("made");
  }

  private static String command(String nameAndRule, String clause, String number) {
    List<String> words = List.of(nameAndRule.split(" "));
    String name = words.getFirst();
    String constraint = "CREATE CONSTRAINT @ FOR (n:L#) REQUIRE ";
    String fullText = "CREATE FULLTEXT INDEX @ FOR (n:L#) ON EACH [n.p]";
    String text =
        switch (words.getLast()) {
          case "PLAIN" -> constraint + "n.p IS UNIQUE OPTIONS {key: false}";
          case "PRESENT" -> constraint + "n.p IS NOT NULL";
          case "INTEGER", "STRING" -> constraint + "n.p IS :: " + words.getLast();
          case "EITHER" -> constraint + "n.p IS :: INTEGER | STRING";
          case "REVERSED" -> constraint + "n.p IS :: STRING | INTEGER";
          case "JOINED" -> constraint + "n.a_b IS UNIQUE";
          case "PAIR" -> constraint + "(n.a, n.b) IS UNIQUE";
          case "RANGE" -> "CREATE INDEX @ FOR (n:L#) ON (n.p)";
          case "WORDS" -> fullText;
          case "KEYWORDS" -> fullText + " OPTIONS {indexConfig: {`fulltext.analyzer`: 'keyword'}}";
          default -> constraint + "n.p IS " + words.getLast();
        };
    String given = name.equals("-") ? "" : name.contains("#") ? name : name + "#";
    return text.replace("@", given + " " + clause).replace("#", number);
  }

  private String outcome(String command) {
    return cluster.await(
        cluster.start(
            0,
            transaction -> {
              try {
                Summary summary =
                    transaction.runAndCommit(transaction.prepare(command), Map.of(), _ -> {});
                if (!summary.counters().isEmpty()) {
                  return "made";
                }
                return Warnings.notifications(summary).toString().contains("AlreadyExists")
                    ? "passed"
                    : "passed in silence";
              } catch (KeystoneException e) {
                return e.code().name();
              }
            }));
  }
}
