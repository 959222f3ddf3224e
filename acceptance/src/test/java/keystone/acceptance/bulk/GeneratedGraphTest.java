package keystone.acceptance.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.acceptance.Keystone;
import keystone.acceptance.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The way in which the largest graphs are loaded and checked, on a small one. */
final class GeneratedGraphTest {
  private static final String GRAPH = " --size 0.01 --hub 6000 --seed 5";

  @AutoClose private final TestCluster cluster = TestCluster.start(16);

  @Test
  void twoProcessesLoadOneGraphThatGivesRightAnswers() {
    for (Keystone.Outcome part : inTwoParts("load --workload recent" + GRAPH)) {
      assertThat(part.succeeded().out()).contains("Loaded 16,000 vertices");
    }
    assertThat(
            count("MATCH (a:Account) WHERE COUNT { (a)<-[:TRANSFER]-() } >= 6000 RETURN count(*)"))
        .isEqualTo(1);
    String load = "recent --rate 100 --warmup 0 --seconds 3 --attach 127.0.0.1:" + cluster.port();
    assertThat(bench(load + GRAPH).succeeded().out()).containsPattern(" 0 wrong of [1-9]");

    cluster.query("CREATE INDEX risk FOR (a:Account) ON (a.risk)");
    cluster.query("CALL db.awaitIndex('risk')");
    long edges = count("MATCH ()-[e]->() RETURN count(e)");
    for (Keystone.Outcome part : inTwoParts("audit --attach 127.0.0.1:" + cluster.port())) {
      assertThat(part.succeeded().out())
          .contains(String.format(Locale.ROOT, "%,d outgoing halves, %<,d incoming", edges))
          .contains("Nothing is wrong");
    }

    Keystone.Outcome again = bench("load" + GRAPH + addresses());
    assertThat(again.exitCode()).isEqualTo(1);
    assertThat(again.err()).contains("has accounts or devices already");
  }

  private long count(String cypher) {
    return cluster.query(cypher).getFirst().get(0).asLong();
  }

  private List<Keystone.Outcome> inTwoParts(String command) {
    String shared = command + addresses() + " --threads 1 --parts 2 --part ";
    List<CompletableFuture<Keystone.Outcome>> parts =
        IntStream.of(1, 2)
            .mapToObj(part ->
                CompletableFuture.supplyAsync(
                    () -> bench(shared + part), Thread::startVirtualThread))
            .toList();
    return parts.stream().map(CompletableFuture::join).toList();
  }

  private String addresses() {
    return " --directory "
        + cluster.addresses("directory")
        + " --blob-endpoint http://"
        + cluster.addresses("blob");
  }

  private static Keystone.Outcome bench(String words) {
    return Keystone.run((Object[]) ("bench " + words).split(" ", -1));
  }
}
