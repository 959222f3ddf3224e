package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.node.replica.NodeSettings;
import keystone.sim.cluster.Machine;
import keystone.simkit.SimNetwork.Uplink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated statements give the same pages while indexes and constraints come and go, keys are
 * released, nodes answer in another order, and lists of ids are shuffled. For a long run, set the
 * properties {@code pages.seeds} and {@code pages.firstSeed}.
 */
final class RandomPagesTest {
  private static final int STATEMENTS = 120;

  /** The commands of each list run in their order. */
  private static final List<List<String>> CHANGES =
      List.of(
          List.of("CALL keystone.releaseKey('a')", "DROP CONSTRAINT a"),
          List.of("CALL keystone.releaseKey('b')"),
          List.of("CREATE INDEX i FOR (b:B) ON (b.g)", "DROP INDEX i"),
          List.of("CREATE INDEX FOR (a:A) ON (a.u)"),
          List.of("CREATE INDEX FOR ()-[r:R]-() ON (r.t)"),
          List.of("CREATE CONSTRAINT FOR (b:B) REQUIRE b.u IS UNIQUE"));

  static LongStream seeds() {
    long first = Long.getLong("pages.firstSeed", 1);
    return LongStream.range(first, first + Integer.getInteger("pages.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noChangeButOfDataChangesAPage(long seed) {
    Random random = new Random(seed);
    CalmCluster cluster = new CalmCluster(seed, 6, NodeSettings.withMemory(64 << 20));
    RandomPages.GRAPH.forEach(statement -> cluster.run(0, statement));
    Map<String, List<Object>> lists = new HashMap<>();
    RandomPages.LISTS.forEach((name, query) -> lists.put(name, column(cluster, query)));
    RandomPages generator = new RandomPages(random);
    List<String> statements = Stream.generate(generator::next).limit(STATEMENTS).toList();
    List<String> pages =
        new ArrayList<>(statements.stream().map(text -> run(cluster, text, lists)).toList());
    assertThat(pages.stream().filter(page -> page.length() > 20))
        .hasSizeGreaterThan(STATEMENTS / 3);

    List<String> misfits = new ArrayList<>();
    for (String change : inRandomOrder(random)) {
      cluster.run(0, change);
      cluster.run(0, "CALL db.awaitIndexes()");
      slowOneNode(cluster, random);
      lists.values().forEach(list -> Collections.shuffle(list, random));
      for (int i = 0; i < STATEMENTS; i++) {
        String page = run(cluster, statements.get(i), lists);
        if (!pages.set(i, page).equals(page)) {
          misfits.add("%nAfter %s: %s".formatted(change, statements.get(i)));
        }
      }
    }
    assertThat(misfits).isEmpty();
  }

  private static List<String> inRandomOrder(Random random) {
    List<String> all = new ArrayList<>();
    for (List<String> commands : CHANGES) {
      int at = 0;
      for (String command : commands) {
        at = random.nextInt(at, all.size() + 1);
        all.add(at++, command);
      }
    }
    return all;
  }

  private static void slowOneNode(CalmCluster cluster, Random random) {
    List<Machine> nodes = cluster.cluster.storage();
    cluster.delayMessages(Duration.ZERO);
    Uplink slow = new Uplink(Duration.ofMillis(1).toNanos(), 0);
    cluster.simulation.network().setUplink(nodes.get(random.nextInt(nodes.size())).name(), slow);
  }

  private static String run(CalmCluster cluster, String text, Map<String, ?> parameters) {
    return cluster.await(cluster.start(0, each -> CalmCluster.autoCommit(each, text, parameters)));
  }

  private static List<Object> column(CalmCluster cluster, String query) {
    List<Object> values = new ArrayList<>();
    cluster.await(
        cluster.start(
            0,
            each -> each.runAndCommit(each.prepare(query), Map.of(), row -> values.add(row[0]))));
    return values;
  }
}
