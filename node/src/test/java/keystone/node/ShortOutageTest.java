package keystone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import keystone.node.SimCluster.Machine;
import keystone.wire.storage.ImageChunk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A flush that could wait does not force an image on a replica that is away for a moment. */
final class ShortOutageTest {
  static LongStream startsMillis() {
    return LongStream.range(0, 16).map(step -> 20 * step);
  }

  /** The outage starts at each point between two of a young process's early flushes. */
  @ParameterizedTest
  @MethodSource("startsMillis")
  void itIsSentOnlyWhatItMissed(long startMillis) {
    SimCluster cluster = new SimCluster(3, 3, 1);
    Ledger ledger = new Ledger(cluster);
    ledger.write(3);
    cluster.settle();
    cluster.runFor(startMillis);
    Machine backup = cluster.backupOf(0, 0);
    backup.process.kill();
    ledger.write(6);
    cluster.runFor(1_000);
    List<ImageChunk> chunks = cluster.gather(ImageChunk.class);

    backup.restart();

    ledger.checkAll();
    assertThat(chunks).isEmpty();
  }
}
