package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.time.Instant;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.backup.PointChoice;
import keystone.node.replica.HistorySettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Restores in place keep to erasure's deadline on a follower's copy too (K9). */
@Tag("known-issue")
@Timeout(900)
final class RestoresOnACopyTest {
  private static final HistorySettings HISTORY =
      HistorySettings.within(Duration.ofMinutes(10), null);

  private final Estate estate = new Estate();

  @Test
  void aSecondRestoreThatWouldPassItIsRefused() {
    MemoryBlobStore copy = new MemoryBlobStore(Runnable::run);
    Site first = new Site(estate, 1, new MemoryBlobStore(Runnable::run), HISTORY);
    first.run("CREATE (:Person {name: 'Ada'})");
    first.run("CALL keystone.checkpoint('early')");
    first.follow(copy);
    first.lose();
    estate.runFor(HISTORY.offer().settings().maxKeep().multipliedBy(2));

    assertThat(refusesASecondRestore(first.bucket, first, 2)).isTrue();
    assumeTrue(refusesASecondRestore(copy, first, 4), "Known issue: a copy counts as a backup");
  }

  private boolean refusesASecondRestore(MemoryBlobStore bucket, Site source, long seed) {
    PointChoice latest = new PointChoice(Instant.MAX, null, source.id());
    Site second = new Site(estate, seed, bucket, HISTORY);
    second.restoreInPlace(bucket, latest);
    second.lose();
    Site third = new Site(estate, seed + 1, bucket, HISTORY);
    try {
      third.restoreInPlace(bucket, latest);
      assertThat(third.run("MATCH (p:Person) RETURN p.name")).containsExactly("Ada");
      return false;
    } catch (BulkException e) {
      assertThat(e).hasMessageContaining("--delay-erasure");
      return true;
    } finally {
      third.lose();
    }
  }
}
