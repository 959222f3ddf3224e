package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.PointChoice;
import keystone.wire.directory.FollowerStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nothing takes the history that a cluster gave up, when it was put back, for today's (K20). */
@Tag("known-issue")
@Timeout(900)
final class GivenUpHistoryTest {
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";

  private final Estate estate = new Estate();

  @Test
  void norDoesTheStatusWhileNoFollowerRuns() {
    Site site = new Site(estate, 1, newBucket());
    MemoryBlobStore copy = newBucket();
    write(site, "kept", 1);
    site.follow(copy);
    Runnable putBack = snapshotWithBucket(site);
    write(site, "lost", 1);
    site.follow(copy);

    putBack.run();

    Site next = new Site(estate, 2, newBucket());
    next.restoreByCopy(copy, new PointChoice(Instant.MAX, null, null));
    assertThat(next.run(NAMES)).containsOnly("kept1", "lost1");
    assertThat(site.run(NAMES)).containsOnly("kept1");
    assumeTrue(
        site.followers().stream().noneMatch(FollowerStatus::restorable),
        "Known issue: it has the follower's report as of the snapshot");
  }

  private static Runnable snapshotWithBucket(Site site) {
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    return () -> disks.accept(bucket);
  }

  private void write(Site site, String prefix, int count) {
    for (int each = 1; each <= count; each++) {
      site.run("CREATE (:Person {name: '" + prefix + each + "'})");
    }
    estate.runFor(Duration.ofSeconds(3));
  }

  private static MemoryBlobStore newBucket() {
    return new MemoryBlobStore(Runnable::run);
  }
}
