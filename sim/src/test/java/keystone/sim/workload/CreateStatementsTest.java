package keystone.sim.workload;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CreateStatementsTest {
  private static final List<String> CONSTRAINTS =
      List.of(
          "CREATE CONSTRAINT `a` FOR (n:`A`) REQUIRE (n.`id`) IS UNIQUE",
          "CREATE CONSTRAINT `b``) //` FOR (n:`B b`) REQUIRE (n.`\\u005Cu0060`) IS KEY",
          "CREATE CONSTRAINT `c` FOR (n:`C`) REQUIRE (n.`mail`) IS UNIQUE OPTIONS {key: false}",
          "CREATE CONSTRAINT `d` FOR ()-[r:`R`]-() REQUIRE (r.`x`, r.`y`) IS UNIQUE",
          "CREATE CONSTRAINT `e` FOR (n:`A`) REQUIRE (n.`x`) IS NOT NULL",
          "CREATE CONSTRAINT `f` FOR (n:`A`) REQUIRE (n.`y`) IS :: STRING | LIST<INTEGER NOT NULL>");
  private static final List<String> INDEXES =
      List.of(
          "CREATE RANGE INDEX `g` FOR (n:`A`) ON (n.`x`, n.`y`)",
          "CREATE TEXT INDEX `h` FOR ()-[r:`R`]-() ON (r.`x`)",
          "CREATE POINT INDEX `i` FOR (n:`A`) ON (n.`p`)",
          "CREATE FULLTEXT INDEX `j` FOR (n:`A`|`C`) ON EACH [n.`x`, n.`y`] OPTIONS {indexConfig: {`fulltext.analyzer`: 'english',`fulltext.eventually_consistent`: false}}");

  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void showGivesTheStatementsThatMadeTheSchema() {
    Stream.concat(CONSTRAINTS.stream(), INDEXES.stream()).forEach(text -> cluster.run(0, text));

    assertThat(shown("CONSTRAINTS")).isEqualTo(asRows(CONSTRAINTS));
    assertThat(shown("INDEXES")).isEqualTo(asRows(CONSTRAINTS.subList(0, 4)) + asRows(INDEXES));
    assertThat(cluster.run(0, "SHOW INDEXES")).doesNotContain("CREATE");
  }

  private String shown(String what) {
    return cluster.run(
        0, "SHOW " + what + " YIELD name, createStatement ORDER BY name RETURN createStatement");
  }

  private static String asRows(List<String> statements) {
    return statements.stream().map(text -> "[" + text + "]").collect(joining());
  }
}
