package keystone.sim.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.io.ByteWriter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.model.value.ElementIds;
import keystone.node.replica.HistorySettings;
import keystone.proxy.records.NeedlessEndings;
import keystone.query.graph.Read;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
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

  /** A restore in place may keep them past the deadline, so they must tell nothing by then. */
  @Test
  void theBucketDoesNotTellWhoseLastLabelsItHolds() {
    first.run("CREATE CONSTRAINT FOR (f:File) REQUIRE f.n IS KEY");
    first.run("CREATE (:File:Sealed {n: 1})");
    first.run("CALL keystone.checkpoint('before')");
    Site copy = new Site(estate, 2, new MemoryBlobStore(Runnable::run), HISTORY);
    copy.restoreByCopy(bucket, latestOf(first));
    copy.run("CALL keystone.checkpoint('before')");
    VertexId file = VertexId.of(first.catalog().labels().token("File"), 1);
    byte[] digest = bytesOf(ElementIds.hashedId(file, first.catalog().idSecret()));

    List<Long> halves = new ArrayList<>(halvesOf(file));
    for (Site site : List.of(first, copy)) {
      site.run("MATCH (f:File) DELETE f");
      Rows records = lastLabelsOf(site);
      halves.addAll(halvesOf(records.vertices().get(0)));
      PropertyMap row = records.wholeRows().getFirst();
      ByteWriter stored = new ByteWriter();
      row.write(stored);
      assertThat(contains(stored.toArray(), digest)).isFalse();
    }

    assertThat(halves).doesNotHaveDuplicates();
    first.run("CALL keystone.checkpoint('after')");
    byte[] secret = bytesOf(first.command(session -> session.call(own -> own.image().secret())));
    assertThat(bucket.list("").join())
        .isNotEmpty()
        .noneMatch(object ->
            contains(
                bucket.get(object.name(), 0, (int) object.sizeBytes(), Replay.PATIENT).join(),
                secret));
  }

  private static Rows lastLabelsOf(Site site) {
    ReadSpec scan =
        new ReadSpec.Scan(
            Catalog.FIRST_INTERNAL_LABEL + 2,
            List.of(),
            Limit.NONE,
            new Projection(true, false, new int[0], true, false));
    return site.command(session ->
        session.call(own ->
            own.read(reader -> {
              try (Read read = reader.open(scan, ReadInput.NONE)) {
                return requireNonNull(read.next());
              }
            })));
  }

  private static List<Long> halvesOf(VertexId vertex) {
    return List.of(vertex.hash() >>> Integer.SIZE, Integer.toUnsignedLong((int) vertex.hash()));
  }

  private static byte[] bytesOf(long number) {
    ByteWriter out = new ByteWriter();
    out.writeLong(number);
    return out.toArray();
  }

  private static boolean contains(byte[] whole, byte[] part) {
    return new String(whole, ISO_8859_1).contains(new String(part, ISO_8859_1));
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
