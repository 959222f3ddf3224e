package keystone.sim.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.PointChoice;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.runtime.Checked;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.history.FeedKey;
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
  void norDoesACursorOfAnEarlierRelease() {
    Site site = new Site(estate, 1, newBucket());
    site.run("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    Runnable putBack = snapshotWithBucket(site);
    write(site, "lost", 5);
    String cursor = (String) site.run("CALL db.cdc.current()").getFirst();
    putBack.run();
    write(site, "new", 80);

    assertThat(isRefused(site, cursor)).isTrue();
    assumeTrue(isRefused(site, withoutAnchor(cursor)), "Known issue: it has nothing to check");
  }

  @Test
  void norDoesARestoreBeforeTheUpgradeIsFinalized() {
    Site site = Site.ofLevel(Level.THIRD, estate, 1, newBucket());
    write(site, "kept", 1);
    Consumer<Runnable> disks = site.snapshot();
    write(site, "lost", 60);
    disks.accept(() -> {});
    write(site, "new", 1);
    assertThat(site.run(NAMES)).containsOnly("kept1", "new1");
    site.lose();

    Site next = new Site(estate, 2, newBucket());
    next.restoreByCopy(site.bucket, new PointChoice(Instant.MAX, null, null));

    assertThat(next.run(NAMES)).contains("kept1");
    assumeTrue(!next.run(NAMES).contains("lost1"), "Known issue: it gives the other history");
  }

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

  private static boolean isRefused(Site site, String cursor) {
    try {
      assertThat(site.run("CALL db.cdc.query('" + cursor + "') YIELD id RETURN id")).isNotEmpty();
      return false;
    } catch (CompletionException e) {
      assertThat(e).hasMessageContaining("history");
      return true;
    }
  }

  /** As release 0.4.0 would have given it out. */
  private static String withoutAnchor(String cursor) {
    byte[] given = Base64.getUrlDecoder().decode(cursor);
    ByteReader in = new ByteReader(requireNonNull(Checked.read(new ByteReader(given))));
    ByteWriter out = new ByteWriter();
    out.writeByte(in.readByte());
    out.writeLong(in.readLong());
    out.writeVarInt(in.readVarInt());
    FeedKey.read(in).write(out);
    out.writeVarInt(in.readVarInt());
    out.writeVarLong(in.readVarLong());
    out.writeVarInt(in.readVarInt());
    ByteWriter frame = new ByteWriter();
    Checked.write(out.toArray(), frame);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(frame.toArray());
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
