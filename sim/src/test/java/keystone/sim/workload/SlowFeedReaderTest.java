package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import keystone.node.replica.HistorySettings;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer of the feed holds no event that it is not charged for. */
final class SlowFeedReaderTest {
  private static final String SINCE = "CALL db.cdc.earliest() YIELD id AS since ";

  private final CalmCluster cluster =
      new CalmCluster(
          1,
          NodeSettings.withMemory(64 << 20).with(HistorySettings.within(Duration.ofDays(7), null)));

  /** Each event has 1 MiB, and so fills a batch. */
  @BeforeEach
  void load() {
    cluster.run(0, "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    for (int i = 0; i < 4; i++) {
      cluster.run(0, "CREATE (:Doc {body: reduce(t = 'x', i IN range(1, 20) | t + t)})");
    }
  }

  @Test
  void itsFirstEventIsFreed() {
    String text =
        SINCE + "CALL db.cdc.query(since) YIELD event RETURN event.state.after.properties.body";
    List<WeakReference<Object>> bodies = new ArrayList<>();
    List<Boolean> firstIsFreed = new ArrayList<>();

    cluster.await(
        cluster.start(
            0,
            transaction -> {
              transaction.runAndCommit(
                  transaction.prepare(text),
                  new HashMap<>(),
                  row -> {
                    bodies.add(new WeakReference<>(row[0]));
                    if (bodies.size() == 4) {
                      System.gc();
                      firstIsFreed.add(bodies.getFirst().refersTo(null));
                    }
                  });
              return true;
            }));

    assertThat(firstIsFreed).containsExactly(true);
  }

  @Test
  void theEventThatAShardReadsAheadIsCharged() {
    cluster.run(
        0,
        "CALL keystone.setUser('root', {password: 'a long password', role: 'admin', team: 'small'})");
    asRoot("CALL keystone.setTeam('small', {memoryBytes: 1900000})");
    String count = "(since) YIELD id RETURN count(*)";

    assertThat(asRoot(SINCE + "CALL db.cdc.query" + count)).isEqualTo("[4]");
    assertThat(asRoot(SINCE + "CALL keystone.changes" + count)).startsWith("LIMIT_EXCEEDED");
    asRoot("CALL keystone.setTeam('small', {memoryBytes: 3000000})");
    assertThat(asRoot(SINCE + "CALL keystone.changes" + count)).isEqualTo("[4]");
  }

  private String asRoot(String statement) {
    return cluster.outcome(0, cluster.identityOf("root"), statement);
  }
}
