package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keystone.proxy.access.Identity;
import org.junit.jupiter.api.Test;

/** Random values differ from statement to statement, and are the same in a replay. */
final class RandomDrawsTest {
  private static final String DRAW = "RETURN randomUUID()";
  private static final String READ_AND_DRAW = "MATCH (c:Counter) RETURN randomUUID()";

  private final CalmCluster cluster = new CalmCluster(2);

  @Test
  void noneRepeatsAfterASchemaCommand() {
    cluster.run(0, "CREATE (:Counter)");
    OpenTransaction open = new OpenTransaction(cluster, 0, Identity.ANONYMOUS);
    List<String> drawn = new ArrayList<>();
    for (String property : List.of("x", "y", "z")) {
      drawn.add(open.run(DRAW));
      drawn.add(open.run(READ_AND_DRAW));
      open.run("CREATE INDEX FOR (a:A) ON (a.%s)".formatted(property));
    }
    assertThat(open.commit()).isEqualTo("ok");
    assertThat(drawn).doesNotHaveDuplicates().allMatch(row -> row.matches("\\[[-0-9a-f]{36}]"));
  }

  @Test
  void aReplayStoresWhatTheClientWasShown() {
    cluster.run(0, "CREATE (:Counter {n: 0, a: '', b: ''})");
    OpenTransaction open = new OpenTransaction(cluster, 0, Identity.ANONYMOUS);
    String first = open.run("MATCH (c:Counter) SET c.n = c.n + 1, c.a = randomUUID() RETURN c.a");
    cluster.run(1, "MATCH (c:Counter) SET c.n = c.n + 1");
    String second = open.run("MATCH (c:Counter) SET c.b = randomUUID() RETURN c.b");

    assertThat(open.commit()).isEqualTo("ok");
    assertThat(first).isNotEqualTo(second);
    assertThat(cluster.run(0, "MATCH (c:Counter) UNWIND [c.n, c.a, c.b] AS v RETURN v"))
        .isEqualTo("[2]" + first + second);
  }
}
