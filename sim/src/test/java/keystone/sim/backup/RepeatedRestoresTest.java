package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.node.replica.HistorySettings;
import keystone.proxy.records.NeedlessEndings;
import keystone.store.history.HistoryLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Restores in place keep to erasure's deadline (K8, K9). */
@Timeout(900)
final class RepeatedRestoresTest {
  private static final HistorySettings HISTORY =
      HistorySettings.within(Duration.ofMinutes(10), null);
  private static final Duration LIFE = HISTORY.offer().settings().maxKeep();

  private final Estate estate = new Estate();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Site first = new Site(estate, 1, bucket, HISTORY);

  @Test
  void aRestoreThatWouldProlongTheFirstHistoryPastTheDeadlineIsRefused() {
    first.run("CREATE (:Person {name: 'Ada'})");
    first.run("CALL keystone.checkpoint('early')");
    Site second = replace(first, 2);
    estate.runFor(LIFE.dividedBy(3));
    Site third = replace(second, 3);
    estate.runFor(LIFE.multipliedBy(3).dividedBy(4));
    assertThat(hasHistory(first)).isTrue();

    Site fourth = new Site(estate, 4, bucket, HISTORY);
    assertThatThrownBy(() -> fourth.restoreInPlace(bucket, latestOf(third)))
        .hasMessageContaining("--delay-erasure");

    third.run("CREATE (:Person {name: 'Bob'})");
    third.until(() -> !hasHistory(first) && !hasHistory(second));
    fourth.restoreInPlace(bucket, latestOf(third));
    assertThat(fourth.run("MATCH (p:Person) RETURN p.name")).containsOnly("Ada", "Bob");
  }

  @Test
  void aFirstRestoreIsNeverRefusedAndAnOperatorMayInsistOnAnother() {
    first.run("CREATE (:Person {name: 'Ada'})");
    first.run("CALL keystone.checkpoint('early')");
    first.lose();
    estate.runFor(LIFE.multipliedBy(2));
    Site second = replace(first, 2);
    second.lose();

    Site third = new Site(estate, 3, bucket, HISTORY);
    assertThatThrownBy(() -> third.restoreInPlace(bucket, latestOf(first)))
        .hasMessageContaining("--delay-erasure");
    third.restoreInPlace(bucket, latestOf(first), HistoryRestore::allowLateErasure);

    assertThat(third.run("MATCH (p:Person) RETURN p.name")).containsExactly("Ada");
  }

  @Test
  void lastLabelsDoNotWaitForTheCheckpointOfTheEmptyCluster() {
    first.run("CREATE (:File:Sealed)");
    first.run("CALL keystone.checkpoint('before')");
    first.run("MATCH (f:File) DELETE f");
    first.run("CALL keystone.checkpoint('after')");
    assertThat(hasLastLabels(first)).isTrue();

    Site second = replace(first, 2);
    estate.runFor(LIFE.dividedBy(2));

    assertThat(hasLastLabels(second)).isFalse();
  }

  private Site replace(Site earlier, long seed) {
    earlier.lose();
    Site heir = new Site(estate, seed, bucket, HISTORY);
    heir.restoreInPlace(bucket, latestOf(earlier));
    return heir;
  }

  private static PointChoice latestOf(Site site) {
    return new PointChoice(Instant.MAX, null, site.id());
  }

  private boolean hasHistory(Site site) {
    return !bucket.list(new HistoryLayout(site.id(), 0).descriptionFolder()).join().isEmpty();
  }

  private static boolean hasLastLabels(Site site) {
    return site.command(session ->
        session.call(own ->
            own.readPinned(today ->
                new NeedlessEndings(
                        own, (spec, input, _) -> today.reader().open(spec, input), today.version())
                    .areAnyStored())));
  }
}
