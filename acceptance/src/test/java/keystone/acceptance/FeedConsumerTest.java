package keystone.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The change feed on real processes, as Neo4j's drivers read it. */
@Timeout(600)
final class FeedConsumerTest {
  @Test
  void aConsumerThatKeepsReconnectingBuildsAnExactCopy() {
    try (TestCluster cluster = TestCluster.start(8)) {
      assertThat(Drivers.javaScript("acceptance/src/test/drivers/feed.js", cluster.uri(), 5))
          .contains("wrong=0");
    }
  }
}
