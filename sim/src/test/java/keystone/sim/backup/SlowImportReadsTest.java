package keystone.sim.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.ImportTarget;
import keystone.bulk.cluster.ClusterImportTarget;
import keystone.model.VertexId;
import keystone.model.column.VertexColumn;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An import waits longer for stored data than a statement does, since it has more to lose. */
@Timeout(300)
final class SlowImportReadsTest {
  private final Site site = new Site(new Estate(), 1, new MemoryBlobStore(Runnable::run));

  @Test
  void eachKindOfReadOutlastsAStall() {
    site.run("CREATE (:A)");
    int label = site.catalog().labels().token("A");
    VertexId vertex = duringStall(target -> requireNonNull(target.anyVertex(label)));
    int found = duringStall(target -> target.existing(VertexColumn.of(vertex)).cardinality());
    assertThat(found).isOne();

    AtomicInteger rows = new AtomicInteger();
    Projection keys = new Projection(true, false, new int[0], false, false);
    int scanned =
        duringStall(target -> {
          target.scan(
              new ReadSpec.Scan(label, List.of(), Limit.NONE, keys),
              chunk -> rows.addAndGet(chunk.size()));
          return rows.get();
        });
    assertThat(scanned).isOne();
  }

  private <T> T duringStall(Function<ImportTarget, T> read) {
    site.stallReads(Duration.ofSeconds(50));
    return site.command(session -> read.apply(new ClusterImportTarget(session)));
  }
}
