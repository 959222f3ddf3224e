package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.node.replica.NodeSettings;
import org.junit.jupiter.api.Test;

/** One node of four loses its way to the bucket under load, and stops nobody's writes (P16). */
final class CutFromBucketTest {
  private static final int PARTITIONS = 16;

  /** Little memory, with the usual times. */
  private static final NodeSettings SETTINGS =
      new NodeSettings(
          256 << 10,
          32 << 10,
          64 << 10,
          1 << 10,
          Duration.ofMillis(500),
          Duration.ofSeconds(30),
          Duration.ofSeconds(30));

  private final SimCluster cluster = new SimCluster(1, 4, PARTITIONS, SETTINGS);
  private final Ledger ledger = new Ledger(cluster);
  private final SimCluster.Machine cutOff = cluster.machines.getFirst();

  @Test
  void writesAreTakenAgainWhileTheCutLasts() {
    ledger.keepWriting(8);
    cluster.runFor(6_000);
    long usual = ledger.committed() / 6;
    assertThat(ledCount()).isGreaterThanOrEqualTo(3);
    cutOff.blobsReachable = false;
    cluster.runFor(12_000);
    long committed = ledger.committed();
    cluster.runFor(1_000);
    assertThat(ledger.committed() - committed).as("the room is full").isLessThan(usual / 5);

    cluster.runFor(12_000);
    ledger.stopWriting();
    assertThat(ledCount()).isZero();
    // Together they fill the room several times over.
    for (int round = 0; round < 100; round++) {
      List<CompletableFuture<Long>> writes = Stream.generate(ledger::startWrite).limit(40).toList();
      assertThat(writes).allMatch(write -> ledger.client.await(write) > 0);
    }
    cutOff.blobsReachable = true;
    ledger.checkAll();
  }

  private long ledCount() {
    return IntStream.range(0, PARTITIONS)
        .filter(at -> cluster.primaryOf(at).equals(cutOff))
        .count();
  }
}
