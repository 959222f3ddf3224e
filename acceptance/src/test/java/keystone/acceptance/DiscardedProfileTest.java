package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;
import org.neo4j.driver.summary.ResultSummary;

/** A client that wants only a profile discards the rows. */
final class DiscardedProfileTest {
  @AutoClose private final TestCluster cluster = TestCluster.start(2);

  @Test
  void theProfileCountsTheRowsThatWereDiscarded() {
    try (Session session =
        cluster.driver().session(SessionConfig.builder().withFetchSize(1).build())) {
      ResultSummary summary =
          session.run("PROFILE UNWIND range(1, 200000) AS i RETURN i").consume();

      assertThat(summary.hasProfile()).isTrue();
      assertThat(summary.profile().records()).isEqualTo(200_000);
    }
  }
}
