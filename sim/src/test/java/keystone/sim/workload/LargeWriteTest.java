package keystone.sim.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import keystone.model.change.Change;
import keystone.model.io.ByteWriter;
import keystone.node.replica.NodeSettings;
import keystone.wire.storage.Prepare;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that take several rounds of prepares, on nodes with 8 MiB for unflushed writes. */
final class LargeWriteTest {
  private static final String SEND =
      "MATCH (h:Hub {id: 1}) UNWIND range(1, $n) AS i CREATE (h)-[:SENT {body: $body}]->(:Mail)";
  private static final String COUNT =
      "RETURN COUNT { (:Hub {id: 1})-[:SENT]->() }, COUNT { MATCH (m:Mail) MATCH (m)<--() }";

  private final CalmCluster cluster = new CalmCluster(8, NodeSettings.withMemory(8 << 20));

  @BeforeEach
  void createHub() {
    cluster.run(0, "CREATE CONSTRAINT FOR (n:Hub) REQUIRE n.id IS UNIQUE");
    cluster.run(0, "CREATE (:Hub {id: 1})");
    cluster.messages.clear();
  }

  @Test
  void noPrepareIsLargeHoweverManyOrLongTheChangesAre() {
    cluster.await(send(0, 4_000, 1));
    cluster.await(send(0, 50, 10_000));

    assertThat(prepares())
        .allSatisfy(prepare -> {
          ByteWriter out = new ByteWriter();
          prepare.write(out);
          assertThat(out.size()).isLessThan(100_000);
          assertThat(prepare.changes()).hasSizeLessThan(2_500);
        });
    assertThat(cluster.run(1, COUNT)).isEqualTo("[4050, 4050]");
  }

  @Test
  void aTransactionDoesNotConflictWithItsOwnEarlierParts() {
    cluster.await(send(0, 6_000, 1));
    cluster.run(1, "MATCH (h:Hub {id: 1}) DETACH DELETE h");

    assertThat(prepares())
        .filteredOn(
            prepare -> prepare.changes().stream().anyMatch(Change.DeleteVertex.class::isInstance))
        .singleElement()
        .matches(prepare -> prepare.part().number() > 1);
    assertThat(cluster.run(0, COUNT)).isEqualTo("[0, 0]");
  }

  @Test
  void severalThatEachNeedMostOfTheRoomTakeTurns() {
    IntStream.range(0, 4)
        .mapToObj(each -> send(each % 2, 80, 10_000))
        .toList()
        .forEach(cluster::await);

    assertThat(cluster.run(0, COUNT)).isEqualTo("[320, 320]");
  }

  @Test
  void oneThatCouldNeverFitIsRefusedBeforeAnyChangeIsSent() {
    assertThatThrownBy(() -> cluster.await(send(0, 200, 10_000))).hasMessageContaining("split it");

    assertThat(prepares()).isNotEmpty().allMatch(prepare -> prepare.changes().isEmpty());
    assertThat(cluster.run(1, COUNT)).isEqualTo("[0, 0]");
  }

  private CompletableFuture<String> send(int proxy, long edges, int bytesEach) {
    Map<String, ?> parameters = Map.of("n", edges, "body", "x".repeat(bytesEach));
    return cluster.start(
        proxy, transaction -> CalmCluster.autoCommit(transaction, SEND, parameters));
  }

  private List<Prepare> prepares() {
    return cluster.messages.stream()
        .filter(Prepare.class::isInstance)
        .map(Prepare.class::cast)
        .toList();
  }
}
