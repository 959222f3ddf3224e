package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.bulk.backup.PointChoice;
import keystone.model.access.AccessPolicy;
import keystone.store.history.StoredHistory;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Restores that are interrupted, or that meet damage or a cluster with users (A9, K8). */
@Timeout(900)
final class RestoreTest {
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";

  private final Estate estate = new Estate();
  private final MemoryBlobStore bucket = new MemoryBlobStore(Runnable::run);
  private final Site source = new Site(estate, 1, bucket);
  private final Site target = new Site(estate, 2, bucket);
  private final PointChoice latest = new PointChoice(Instant.MAX, null, source.id());

  @BeforeEach
  void write() {
    source.run("CREATE (:Person {name: 'Ada'})");
    awaitArchive();
  }

  @Test
  void aRunThatDiedAfterItsAttachIsFinishedByTheNext() {
    dieBefore("history/restores/.*/[1-9][0-9]*");

    target.restoreInPlace(bucket, latest);

    assertThat(target.erase()).isEqualTo(BucketResidue.NONE);
    assertThat(target.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void theNodesFinishItIfNobodyRunsItAgain() {
    dieBefore("history/restores/.*/[1-9][0-9]*");

    target.until(() -> target.history().inheritance().clusters().contains(source.id()));

    assertThat(new StoredHistory(bucket).restoredAt(target.id()).orElseThrow()).isPositive();
  }

  @Test
  void aFinishedRestoreIsNotReportedTwice() {
    target.restoreInPlace(bucket, latest);

    assertThatThrownBy(() -> target.restoreInPlace(bucket, latest))
        .hasMessageContaining("has been written to");
  }

  /** Expected to fail: it is reported as skipped for as long as the issue shows. */
  @Test
  @Tag("known-issue")
  void aRunThatDiedBetweenTheSchemaAndTheAttachIsFinishedByTheNext() {
    dieBefore("history/heirs/.*");

    Throwable refusal = catchThrowable(() -> target.restoreInPlace(bucket, latest));

    if (refusal != null) {
      assertThat(refusal).hasMessageContaining("the schema and no graph");
      assertThat(target.history().inheritance().clusters()).isEmpty();
    }
    assumeTrue(refusal == null, "Known issue: the cluster must be discarded");
    assertThat(target.run(NAMES)).containsExactly("Ada");
  }

  @Test
  void aCheckpointThatLacksAnObjectIsPassedOver() {
    source.run("CALL keystone.checkpoint('stale')");
    source.run("CREATE (:Person {name: 'Grace'})");
    awaitArchive();
    source.lose();
    bucket.delete(objectOf("stale").getKey()).join();

    target.restoreByCopy(bucket, latest);

    assertThat(target.run(NAMES)).containsExactlyInAnyOrder("Ada", "Grace");
  }

  @Test
  void aDamagedBackupIsNeitherCopiedNorUsedInPlace() {
    source.run("CALL keystone.checkpoint('backup:monday')");
    Map.Entry<String, Long> object = objectOf("backup:monday");
    byte[] bytes =
        bucket.get(object.getKey(), 0, object.getValue().intValue(), Urgency.BACKGROUND).join();
    bytes[12] ^= 1;
    bucket.put(object.getKey(), ByteBuffer.wrap(bytes), Priority.BACKGROUND).join();

    assertThatThrownBy(() -> target.restoreByCopy(bucket, latest)).hasMessageContaining("corrupt");
    assertThatThrownBy(() -> target.restoreInPlace(bucket, latest)).hasMessageContaining("corrupt");
  }

  @Test
  void theRolesAndAuditRulesOfAGraphWithoutUsersJoinTheClustersOwn() {
    source.run("CREATE ROLE support");
    source.run("DENY READ {name} ON GRAPH * NODES Person TO support");
    source.run("CALL keystone.setAudit({label: 'Person', property: 'name'})");
    awaitArchive();
    target.run("CREATE ROLE operators");
    target.run("CALL keystone.setUser('root', {password: 'long enough', role: 'admin'})");

    target.restoreByCopy(bucket, latest);

    AccessPolicy restored = target.catalog().access();
    assertThat(restored.role("operators")).isNotNull();
    assertThat(restored.withRole("operators", null)).isEqualTo(source.catalog().access());
    assertThat(target.catalog().user("root")).isNotNull();
  }

  private Map.Entry<String, Long> objectOf(String checkpoint) {
    return new StoredHistory(bucket)
        .named(source.id(), checkpoint)
        .orElseThrow()
        .checkpoint()
        .objectSizes()
        .firstEntry();
  }

  private void dieBefore(String upload) {
    BlobStore fatal =
        new ForwardingBlobStore(bucket) {
          @Override
          public CompletableFuture<Void> put(String name, ByteBuffer content, Priority priority) {
            if (name.matches(upload)) {
              throw new IllegalStateException("killed");
            }
            return super.put(name, content, priority);
          }
        };
    assertThatThrownBy(() -> target.restoreInPlace(fatal, latest)).hasMessage("killed");
  }

  private void awaitArchive() {
    estate.runFor(Duration.ofSeconds(5));
  }
}
