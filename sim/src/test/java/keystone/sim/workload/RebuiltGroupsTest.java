package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import keystone.model.VertexId;
import keystone.model.change.UsedKeys;
import keystone.sim.cluster.Machine;
import keystone.wire.history.ShardOrder;
import keystone.wire.storage.PinnedManifests;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each statement of a group keeps or loses its own idempotency key in a rebuild (Q6, W40). */
final class RebuiltGroupsTest extends RebuildFixture {
  private static final int KEYS = 400;
  private static final String ADDED = "MATCH (a:A) UNWIND a.keys AS key RETURN key";

  /** In the partition that is lost first. */
  private static final long FAR_END =
      LongStream.range(20, 40)
          .filter(id -> VertexId.of(1, id).partition(PARTITIONS) == 3)
          .findFirst()
          .orElseThrow();

  private final List<Prepare> prepares = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"FULL", "OFF"})
  void repeatsAfterTwoLossesApplyEachOnce(String feed) {
    stallArchive(feed);
    runAllAtOnce();
    assertThat(prepares).anyMatch(prepare -> prepare.changes().size() > 20);
    Set<Object> remade = keysIn(victims);

    loseTwice();
    repeatAll();

    assertThat(run("MATCH ()-[f:F]->() RETURN f.key"))
        .hasSizeGreaterThan(1)
        .doesNotHaveDuplicates();
    assertThat(run(ADDED))
        .doesNotHaveDuplicates()
        .containsAll(oddKeys().stream().filter(key -> !remade.contains(key)).toList());
  }

  /** It needs no group. */
  @Test
  void aKeyThatOneRebuildHasRemadeIsFreedByTheNext() {
    stallArchive("OFF");
    repeatAll();

    loseTwice();
    repeatAll();

    List<Object> added = run(ADDED);
    assertThat(added).doesNotHaveDuplicates();
    assertThat(added).containsAll(oddKeys());
  }

  private void stallArchive(String feed) {
    run("ALTER DATABASE neo4j SET OPTION txLogEnrichment '" + feed + "'");
    run("MATCH (a:A) SET a.keys = []");
    run("MATCH (a:A {id: 0}) CREATE (a)-[:F {key: -1}]->(a)");
    simulation.runFor(Duration.ofSeconds(5));
    isLost =
        (from, message) -> {
          if (message instanceof Prepare prepare) {
            prepares.add(prepare);
          }
          return message instanceof PinnedManifests.Request
              || (message instanceof ShardOrder && !from.equals("operator"));
        };
  }

  /** The second loss spares one node, which has what the first rebuild has mended. */
  private void loseTwice() {
    loseDisks(victims);
    rebuild();
    simulation.runFor(Duration.ofSeconds(5));
    Machine spared = holdersOf(3).getFirst();
    loseDisks(cluster.storage().stream().filter(node -> !node.equals(spared)).toList());
    rebuild();
  }

  /** Those whose records only these nodes hold. */
  private Set<Object> keysIn(List<Machine> nodes) {
    Set<Object> keys = new HashSet<>();
    prepares.stream()
        .filter(prepare -> nodes.containsAll(holdersOf(prepare.partition())))
        .flatMap(prepare -> prepare.changes().stream())
        .filter(UsedKeys::storesRecord)
        .forEach(record ->
            keys.add(Long.valueOf(String.valueOf(record.vertex().text()).replaceAll(".*k", ""))));
    return keys;
  }

  private void runAllAtOnce() {
    var calls = IntStream.range(0, KEYS).mapToObj(key -> startKeyed(key, statement(key))).toList();
    // The nodes are tiny, and may have no room for some. Their repeats apply them.
    calls.forEach(call -> assertThat(simulation.await(call, LIMIT)).isIn("ok", "OVERLOADED"));
  }

  private void repeatAll() {
    for (int key = 0; key < KEYS; key++) {
      assertThat(runKeyed(key, statement(key))).isIn("ok", "ALREADY_APPLIED");
    }
  }

  private static List<Long> oddKeys() {
    return LongStream.range(0, KEYS).filter(key -> key % 2 == 1).boxed().toList();
  }

  /** An odd key writes one partition, and so is kept or lost as a whole. */
  private static String statement(int key) {
    String busy = "MATCH (a:A {id: %d}) ".formatted(key / 20);
    return key % 2 == 1
        ? busy + "SET a.keys = a.keys + " + key
        : busy
            + "MATCH (b:A {id: %d}) SET a.keys = a.keys CREATE (a)-[:F {key: %d}]->(b)"
                .formatted(FAR_END, key);
  }
}
