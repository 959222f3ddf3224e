package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.TransactionConfig;
import org.neo4j.driver.exceptions.Neo4jException;

/**
 * Every procedure is called with large arguments, under a short timeout. If one held the proxy's
 * only thread, the driver would drop its connection as silent.
 */
class LargeCallsTest {
  private static final TransactionConfig SHORT =
      TransactionConfig.builder().withTimeout(Duration.ofSeconds(1)).build();

  private static final Map<String, Object> LARGE =
      Map.of(
          "text", "Σİß".repeat(100_000),
          "list", IntStream.range(0, 50_000).mapToObj(i -> "n" + i).toList(),
          "map",
              IntStream.range(0, 50_000).boxed().collect(Collectors.toMap(i -> "n" + i, i -> i)));

  @Test
  void noProcedureHoldsItsThread() {
    try (TestCluster cluster = TestCluster.start(4, "--proxy-threads", 1)) {
      for (Record procedure : cluster.query("SHOW PROCEDURES YIELD name, argumentDescription")) {
        List<String> types =
            procedure.get(1).asList(field -> field.get("type").asString().toUpperCase(Locale.ROOT));
        // Each set of kinds of value is large in one call.
        IntStream.range(1, 8)
            .mapToObj(large ->
                types.stream().map(type -> argument(type, large)).collect(Collectors.joining(", ")))
            .distinct()
            .filter(arguments -> arguments.contains("$"))
            .forEach(arguments ->
                call(cluster, "CALL %s(%s)".formatted(procedure.get(0).asString(), arguments)));
      }
      assertThat(cluster.query("RETURN 1")).hasSize(1);
    }
  }

  private static String argument(String type, int large) {
    if (type.contains("LIST") || type.contains("ANY")) {
      return (large & 1) == 0 ? "[]" : "$list";
    }
    if (type.contains("MAP")) {
      // No user is made of these settings, so the cluster stays open.
      return (large & 2) == 0 ? "{}" : "$map";
    }
    if (type.contains("STRING")) {
      return (large & 4) == 0 ? "'a'" : "$text";
    }
    return type.contains("BOOLEAN") ? "true" : type.contains("INTEGER") ? "1" : "null";
  }

  private static void call(TestCluster cluster, String statement) {
    Map<String, Object> parameters =
        LARGE.entrySet().stream()
            .filter(each -> statement.contains("$" + each.getKey()))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    try (Session session = cluster.driver().session()) {
      session.run(statement, parameters, SHORT).consume();
    } catch (Neo4jException e) {
      assertThat(e.code())
          .as(statement)
          .containsAnyOf(".ClientError.", ".TransientError.")
          .doesNotContain("SyntaxError");
    }
  }
}
