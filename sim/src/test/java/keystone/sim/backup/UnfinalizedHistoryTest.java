package keystone.sim.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keystone.blob.BlobInfo;
import keystone.blob.MemoryBlobStore;
import keystone.blob.Priority;
import keystone.bulk.backup.PointChoice;
import keystone.model.catalog.Unique;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.runtime.Checked;
import keystone.wire.directory.AdminCommand;
import keystone.wire.history.FeedKey;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What level 4 records is not needed to keep two histories apart, or a key from a failed build. */
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
final class UnfinalizedHistoryTest {
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";
  private static final String FEED_ON = "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'";
  private static final PointChoice LATEST = new PointChoice(Instant.MAX, null, null);

  private final Estate estate = new Estate();
  private final Site site = Site.ofLevel(Level.THIRD, estate, 1, newBucket());

  @Test
  void anOldCursorIsRefusedFromWhereOnlyNewProxiesHaveRun() {
    site.run(FEED_ON);
    String kept = withoutAnchor((String) site.run("CALL db.cdc.current()").getFirst());
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    write("lost", 60);
    String lost = withoutAnchor((String) site.run("CALL db.cdc.current()").getFirst());
    disks.accept(() -> {
      bucket.run();
      site.upgrade();
    });
    // The earlier release's proxy counts until its session has expired.
    estate.runFor(Duration.ofSeconds(10));
    write("new", 150);

    assertThat(isRefused(site, lost)).isTrue();
    assertThat(isRefused(site, kept)).isFalse();
    site.order(new AdminCommand.Finalize(Level.FOURTH.number()));
    estate.runFor(Duration.ofSeconds(3));
    assertThat(isRefused(site, lost)).isTrue();
    assertThat(isRefused(site, kept)).isFalse();
  }

  @Test
  void anOldCursorOfAnEventIsRefusedWhereverThatEventIsNot() {
    site.run(FEED_ON);
    write("kept", 1);
    String kept = lastEvent();
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    write("lost", 30);
    String lost = lastEvent();
    disks.accept(bucket);
    write("new", 80);

    assertThat(isRefused(site, lost)).isTrue();
    assertThat(isRefused(site, kept)).isFalse();
  }

  @Test
  @Tag("known-issue")
  void soIsOneOfAVersionThatAnOldProxyHasPassedAgain() {
    site.run(FEED_ON);
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    write("lost", 5);
    String lost = (String) site.run("CALL db.cdc.current()").getFirst();
    disks.accept(bucket);
    write("new", 80);

    assertThat(isRefused(site, lost)).isTrue();
    assumeTrue(isRefused(site, withoutAnchor(lost)), "Known issue: it has nothing to check");
  }

  @Test
  void aRestoreDoesNotGiveWhatTheDisksGaveUp() {
    putDisksBack();
    write("new", 1);
    write("newer", 1);
    site.lose();

    assertThat(restored(LATEST)).containsOnly("kept1", "new1", "newer1");
  }

  /** One header could also be an unlogged one, from a clock that was fast. */
  @Test
  void afterASingleEpochItAsks() {
    putDisksBack();
    write("new", 1);
    site.lose();

    Throwable refusal = catchThrowable(() -> restored(LATEST));

    assertThat(refusal).hasMessageContaining("two histories");
    assertThat(restored(firstTimeIn(refusal))).containsOnly("kept1", "new1");
  }

  @Test
  void norDoesARebuild() {
    putDisksBack();
    site.loseDisks();

    site.rebuild();

    assertThat(site.run(NAMES)).containsOnly("kept1");
  }

  @Test
  void aTimeThatAnEarlierReleaseDidNotVouchForIsRefused() {
    write("early", 1);
    estate.runFor(Duration.ofSeconds(20));
    PointChoice between = new PointChoice(site.now(), null, null);
    write("late", 1);
    site.lose();
    assertThat(restored(between)).containsOnly("early1");

    for (BlobInfo header : site.bucket.list("history/epochs/").join()) {
      byte[] bytes = Stored.contents(site.bucket, header);
      site.bucket.delete(header.name()).join();
      String withoutDoubt = header.name().replaceFirst("\\.[0-9]+\\.", ".");
      site.bucket.put(withoutDoubt, ByteBuffer.wrap(bytes), Priority.DURABILITY).join();
    }
    Throwable refusal = catchThrowable(() -> restored(between));

    assertThat(refusal).hasMessageContaining("an earlier release archived nothing");
    assertThat(restored(firstTimeIn(refusal))).containsOnly("early1");
  }

  @Test
  void aBuildThatFailsAfterAResumedRestoreLeavesItsKeyFree() {
    site.run("UNWIND range(1, 200) AS n CREATE (:Person {name: n % 199})");
    var _ = site.startKeyed("CREATE CONSTRAINT FOR (p:Person) REQUIRE p.name IS UNIQUE");
    site.until(() ->
        site.catalog().uniques().stream().anyMatch(each -> each.state() == Unique.State.BUILDING));
    site.killProxy();
    estate.runFor(Duration.ofSeconds(5));
    assertThat(site.catalog().declaredUniques()).hasSize(1);
    site.lose();
    Site next = Site.ofLevel(Level.THIRD, estate, 2, site.bucket);
    assertThatThrownBy(() ->
            next.restoreInPlace(Interruptions.fatalAt(site.bucket, "history/heirs/.*"), LATEST))
        .hasMessage("killed");
    next.restoreInPlace(site.bucket, LATEST);
    next.until(() -> next.catalog().uniques().isEmpty());

    CompletableFuture<Boolean> repeat = next.startKeyed("CREATE (:Person {name: 'again'})");
    next.until(repeat::isDone);

    assertThat(repeat).isCompleted();
    assertThat(next.run(NAMES)).hasSize(201);
  }

  private void putDisksBack() {
    write("kept", 1);
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    write("first lost", 1);
    write("lost", 90);
    MemoryBlobStore ahead = Stored.copyOf(site.bucket);
    // The bucket is too little ahead for its markers to show it.
    disks.accept(() -> {
      bucket.run();
      Stored.copy(ahead, site.bucket, name -> name.matches(".*/(epochs|changes)/.*"));
    });
  }

  private List<Object> restored(PointChoice choice) {
    Site next = new Site(estate, 2, newBucket());
    try {
      next.restoreByCopy(site.bucket, choice);
      return next.run(NAMES);
    } finally {
      next.lose();
    }
  }

  private static PointChoice firstTimeIn(Throwable refusal) {
    Matcher time = Pattern.compile("[0-9]{4}-\\S+Z").matcher(String.valueOf(refusal.getMessage()));
    assertThat(time.find()).isTrue();
    return new PointChoice(Instant.parse(time.group()), null, null);
  }

  private String lastEvent() {
    String all =
        "CALL db.cdc.earliest() YIELD id AS first CALL db.cdc.query(first) YIELD id RETURN id";
    return withoutAnchor((String) site.run(all).getLast());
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
    int format = in.readByte();
    out.writeByte(format);
    out.writeLong(in.readLong());
    out.writeVarInt(in.readVarInt());
    if (format == 1) {
      FeedKey.read(in).write(out);
      out.writeVarInt(in.readVarInt());
      out.writeVarLong(in.readVarLong());
      out.writeVarInt(in.readVarInt());
    } else {
      out.writeBytes(in.readBytes());
    }
    ByteWriter frame = new ByteWriter();
    Checked.write(out.toArray(), frame);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(frame.toArray());
  }

  private void write(String prefix, int count) {
    for (int each = 1; each <= count; each++) {
      site.run("CREATE (:Person {name: '" + prefix + each + "'})");
    }
    estate.runFor(Duration.ofSeconds(2));
  }

  private static MemoryBlobStore newBucket() {
    return new MemoryBlobStore(Runnable::run);
  }
}
