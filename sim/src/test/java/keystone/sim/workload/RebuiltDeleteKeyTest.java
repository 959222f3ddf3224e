package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.UsedKeys;
import keystone.sim.cluster.Machine;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete in stages goes on if a rebuild keeps the list of deletes, so its key stays too (Q6). */
final class RebuiltDeleteKeyTest extends RebuildFixture {
  private static final VertexId LIST = VertexId.of(UsedKeys.DELETE_LIST, 0);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepeatSparesTheVertexThatHasTakenItsPlace(boolean losesKey) {
    run("CREATE CONSTRAINT FOR (s:Shop) REQUIRE s.id IS KEY");
    run("CREATE CONSTRAINT FOR (c:Client) REQUIRE c.id IS KEY");
    int label = observer.image().catalog().labels().token("Shop");
    int id = first(each -> !goesWith(VertexId.of(label, each), LIST));
    VertexId shop = VertexId.of(label, id);
    int key = first(each -> goesWith(shop, VertexId.of(UsedKeys.LABEL, "0:k" + each)) == losesKey);
    String match = "MATCH (s:Shop {id: %d}) ".formatted(id);
    run("CREATE (:Shop {id: %d})".formatted(id));
    run("UNWIND range(1, 20) AS i CREATE (:Client {id: '" + "x".repeat(900) + "' + i})");
    for (int i = 0; i < 6; i++) {
      run(match + "MATCH (c:Client) CREATE (c)-[:PAID]->(s)");
    }
    simulation.runFor(Duration.ofSeconds(5));

    isLost =
        (_, message) ->
            message instanceof ShardOrder
                || (message instanceof Prepare prepare
                    && !observer.image().catalog().locks().isEmpty()
                    && prepare.changes().stream().anyMatch(Change.DeleteEdge.class::isInstance));
    var first = startKeyed(key, match + "DETACH DELETE s");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(first).isNotDone();
    loseDisks(holders(shop));
    isLost = (_, _) -> false;
    rebuild();
    simulation.runUntil(() -> observer.image().catalog().locks().isEmpty(), LIMIT);
    assertThat(run(match + "RETURN s.id")).isEmpty();
    run("CREATE (:Shop {id: %d})".formatted(id));

    assertThat(runKeyed(key, match + "DETACH DELETE s")).isEqualTo("ALREADY_APPLIED");
    assertThat(run(match + "RETURN s.id")).hasSize(1);
  }

  private static int first(IntPredicate test) {
    return IntStream.range(0, 100).filter(test).findFirst().orElseThrow();
  }

  private boolean goesWith(VertexId one, VertexId other) {
    return holders(one).equals(holders(other));
  }

  private List<Machine> holders(VertexId vertex) {
    return holdersOf(vertex.partition(PARTITIONS));
  }
}
