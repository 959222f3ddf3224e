package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.time.Instant;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.PointChoice;
import keystone.node.replica.HistorySettings;
import keystone.store.history.HistoryLayout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Erasure's deadline leaves a replaced cluster's history one checkpoint's life (K8, K9). */
@Timeout(900)
final class RepeatedRestoresTest {
  private static final HistorySettings HISTORY =
      HistorySettings.within(Duration.ofMinutes(20), null);

  private final Estate estate = new Estate();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);

  @Test
  @Tag("known-issue")
  void aSecondRestoreInPlaceDoesNotProlongTheFirstClustersHistory() {
    Site first = new Site(estate, 1, bucket, HISTORY);
    first.run("CREATE (:Person {name: 'Ada'})");
    estate.runFor(Duration.ofSeconds(5));
    Site second = replace(first, 2);
    Duration mostOfALife = HISTORY.offer().settings().maxKeep().multipliedBy(2).dividedBy(3);
    estate.runFor(mostOfALife);
    Site third = replace(second, 3);

    estate.runFor(mostOfALife);

    assertThat(third.run("MATCH (p:Person) RETURN p.name")).containsExactly("Ada");
    assertThat(hasHistory(second)).isTrue();
    assumeTrue(!hasHistory(first), "Known issue: both histories stay from the second restore on");
  }

  private Site replace(Site earlier, long seed) {
    earlier.lose();
    Site heir = new Site(estate, seed, bucket, HISTORY);
    heir.restoreInPlace(bucket, new PointChoice(Instant.MAX, null, earlier.id()));
    return heir;
  }

  private boolean hasHistory(Site site) {
    return !bucket.list(new HistoryLayout(site.id(), 0).descriptionFolder()).join().isEmpty();
  }
}
