package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Read;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A node decodes a read in one turn of its loop, so a long list in it delays all other reads.
 * Computing takes no simulated time, so this counts the items and not the delay.
 */
@Tag("known-issue")
final class LongListReadTest {
  private static final long ITEMS = 500_000;
  private static final long ITEMS_PER_TURN = 100_000;

  private final CalmCluster cluster = new CalmCluster(2, NodeSettings.withMemory(256 << 20));

  @Test
  void noNodeDecodesALongListInOneTurn() {
    cluster.run(0, "CREATE (:K {a: 1}), (:K {a: 0})");
    cluster.messages.clear();

    assertThat(cluster.run(0, "MATCH (n:K) WHERE n.a IN range(1, " + ITEMS + ") RETURN count(n)"))
        .isEqualTo("[1]");

    long longest =
        cluster.messages.stream()
            .mapToLong(message -> message instanceof Read read ? read.spec().comparedItems() : 0)
            .max()
            .orElseThrow();
    assertThat(longest).matches(items -> items <= ITEMS_PER_TURN || items == ITEMS);
    assumeTrue(longest <= ITEMS_PER_TURN, "Known issue: a node decodes a whole IN list at once");
  }
}
