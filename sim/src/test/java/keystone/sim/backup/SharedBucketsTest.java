package keystone.sim.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.backup.BucketBackup;
import keystone.bulk.backup.HistoryRestore;
import keystone.bulk.backup.PointChoice;
import keystone.store.manifest.BucketLayout;
import keystone.wire.storage.BucketResidue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clusters that descend from each other back up to the same buckets, and are restored there. After
 * each step of a seeded sequence, every live graph and every backup that should be kept is whole.
 * Each cluster also has a follower, which is often killed, and whose copy is some graph that it has
 * had.
 */
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
final class SharedBucketsTest {
  private static final int STEPS = 50;
  private static final int MAX_LIVE = 3;
  private static final String NAMES = "MATCH (p:Person) RETURN p.name";

  private static final PointChoice LATEST = new PointChoice(Instant.MAX, null, null);

  /** Longer than it takes to archive a write, and to delete garbage. */
  private static final Duration SETTLING = Duration.ofSeconds(3);

  private final Estate estate = new Estate();
  private final List<MemoryBlobStore> buckets = new ArrayList<>();
  private final List<Live> live = new ArrayList<>();
  private final List<Kept> kept = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private final Random random = new Random();
  private final Map<Site, Copy> copies = new HashMap<>();

  /** For followers and imports, so that the seed's own draws are left to the steps. */
  private final Random aside = new Random();

  @TempDir private Path folder;
  private int lastNumber;

  /**
   * A follower's bucket.
   *
   * @param graphs those that its cluster has had since the follower last caught up
   */
  private record Copy(MemoryBlobStore bucket, int ownerEpoch, List<Set<Object>> graphs) {}

  /**
   * A running cluster.
   *
   * @param line the clusters that restores in place have joined it to, which all share this list
   */
  private record Live(Site site, List<Site> line, Set<Object> names, Set<Object> deleted) {}

  private record Kept(
      MemoryBlobStore bucket,
      Live of,
      int ownerEpoch,
      String checkpoint,
      long version,
      Set<Object> names) {
    PointChoice choice() {
      return new PointChoice(Instant.MAX, checkpoint, of.site.id());
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("buckets.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingThatIsNeededIsEverDeleted(long seed) {
    random.setSeed(seed);
    aside.setSeed(-seed);
    Site first = new Site(estate, random.nextLong(), newBucket());
    first.run("CREATE INDEX FOR (p:Person) ON (p.name)");
    live.add(new Live(first, new ArrayList<>(List.of(first)), new HashSet<>(), new HashSet<>()));
    newBucket();
    write(live.getFirst());
    estate.runFor(SETTLING);
    try {
      for (int step = 0; step < STEPS; step++) {
        takeStep(any(live));
        estate.runFor(SETTLING);
        live.forEach(this::followForAWhile);
        checkAll();
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed after " + String.join("\n", story), e);
    }
  }

  private void takeStep(Live cluster) {
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> {
        if (!kept.isEmpty()) {
          restoreBackup(any(kept));
        }
      }
      case 3 ->
          restore(
              cluster,
              cluster.site.bucket,
              new PointChoice(Instant.MAX, null, cluster.site.id()),
              cluster.names,
              random.nextBoolean());
      case 4 -> {
        tell(cluster, "takes its bucket over");
        cluster.site.takeBucket();
      }
      case 5 -> {
        tell(cluster, "is rebuilt");
        cluster.site.loseDisks();
        cluster.site.rebuild();
      }
      case 6, 7 -> {
        write(cluster);
        erase(cluster);
      }
      case 8 -> write(cluster);
      case 9 -> backUp(cluster, any(buckets), 2);
      case 10 -> backUp(cluster, any(buckets), 1);
      default -> backUp(cluster, buckets.getLast(), 1);
    }
  }

  private void checkAll() {
    for (Live cluster : live) {
      assertThat(cluster.site.run(NAMES)).containsExactlyInAnyOrderElementsOf(cluster.names);
      assertThat(cluster.site.missingObjects()).isEmpty();
    }
    for (Kept backup : kept) {
      try (HistoryRestore restore =
          new HistoryRestore(backup.bucket, backup.choice(), Progress.SILENT)) {
        assertThat(restore.check().version()).isEqualTo(backup.version);
      }
    }
  }

  private void write(Live cluster) {
    tell(cluster, "is written to");
    List<Object> gone =
        cluster.site.run(
            "MATCH (p:Person) WHERE p.n %% 3 = %d WITH p, p.name AS name DELETE p RETURN name"
                .formatted(random.nextInt(3)));
    gone.forEach(cluster.names::remove);
    cluster.deleted.addAll(gone);
    noteGraph(cluster);
    cluster.names.addAll(
        cluster.site.run(
            "UNWIND range(%d, %d) AS n CREATE (p:Person {n: n, name: '<person ' + n + '>'}) RETURN p.name"
                .formatted(lastNumber + 1, lastNumber + 9)));
    lastNumber += 9;
    noteGraph(cluster);
    if (aside.nextInt(3) == 0) {
      String name = "<imported " + lastNumber + ">";
      cluster.site.importPeople(folder, List.of(name));
      cluster.names.add(name);
      noteGraph(cluster);
    }
  }

  private void noteGraph(Live cluster) {
    copyOf(cluster).graphs.add(Set.copyOf(cluster.names));
  }

  /** A take-bucket calls for a new one. */
  private Copy copyOf(Live cluster) {
    int ownerEpoch = cluster.site.ownerEpoch();
    return copies.compute(
        cluster.site,
        (_, copy) ->
            copy != null && copy.ownerEpoch == ownerEpoch
                ? copy
                : new Copy(
                    new MemoryBlobStore(Runnable::run),
                    ownerEpoch,
                    new ArrayList<>(List.of(Set.copyOf(cluster.names)))));
  }

  private void followForAWhile(Live cluster) {
    if (aside.nextInt(5) > 0) {
      return;
    }
    Copy copy = copyOf(cluster);
    boolean hadGraph = isRestorable(copy);
    try {
      cluster.site.follow(Interruptions.fatalAfterChanges(copy.bucket, 1 + aside.nextInt(30)));
      copy.graphs.clear();
      noteGraph(cluster);
      hadGraph = true;
    } catch (IllegalStateException e) {
      assertThat(e).hasMessage("killed");
    }
    if (hadGraph) {
      assertThat(isRestorable(copy)).as("the copy of %016x", cluster.site.id()).isTrue();
    }
    if (hadGraph && aside.nextInt(4) == 0) {
      Site far = new Site(estate, aside.nextLong(), new MemoryBlobStore(Runnable::run));
      far.restoreByCopy(copy.bucket, LATEST);
      assertThat(copy.graphs).contains(Set.copyOf(far.run(NAMES)));
      far.lose();
    }
  }

  private static boolean isRestorable(Copy copy) {
    try (HistoryRestore restore = new HistoryRestore(copy.bucket, LATEST, Progress.SILENT)) {
      return restore.check().version() > 0;
    } catch (BulkException e) {
      assertThat(e).hasMessageContaining("the bucket holds no");
      return false;
    }
  }

  /** Of several workers only one runs, so the backup may stay unfinished. */
  private void backUp(Live cluster, MemoryBlobStore target, int workers) {
    int keep = 1 + random.nextInt(2);
    tell(
        cluster,
        "backs up to bucket %d with 1 of %d workers, and keeps %d"
            .formatted(buckets.indexOf(target), workers, keep));
    dropCheckpoints(cluster);
    String name = "step-" + story.size();
    BucketBackup.Result result;
    try {
      result = cluster.site.backUp(target, name, workers, keep);
    } catch (BulkException e) {
      assertThat(e).hasMessageContaining("shares objects");
      assertThat(cluster.line).anyMatch(site -> site.bucket.equals(target));
      return;
    }
    if (result.missing() == 0) {
      assertThatThrownBy(() -> cluster.site.backUp(target, name, workers, keep))
          .hasMessageContaining("already has");
      int ownerEpoch = cluster.site.ownerEpoch();
      kept.add(
          new Kept(
              target,
              cluster,
              ownerEpoch,
              result.checkpoint(),
              result.version(),
              Set.copyOf(cluster.names)));
      kept.removeAll(
          kept.reversed().stream()
              .filter(each ->
                  each.bucket.equals(target)
                      && each.of.site.equals(cluster.site)
                      && each.ownerEpoch == ownerEpoch)
              .skip(keep)
              .toList());
    }
  }

  private void restoreBackup(Kept backup) {
    restore(backup.of, backup.bucket, backup.choice(), backup.names, random.nextInt(4) > 0);
  }

  private void restore(
      Live source, MemoryBlobStore bucket, PointChoice choice, Set<Object> names, boolean inPlace) {
    Site site = new Site(estate, random.nextLong(), inPlace ? bucket : any(buckets));
    tell(
        source,
        "is restored %s from %s in bucket %d, as %016x"
            .formatted(
                inPlace ? "in place" : "by copy",
                choice.checkpoint(),
                buckets.indexOf(bucket),
                site.id()));
    if (!inPlace) {
      // Every second one, so that the seed's draws are left to the steps.
      if (story.size() % 2 == 0) {
        BlobStore fatal = Interruptions.fatalAt(site.bucket, "history/restores/.*/[1-9][0-9]*");
        assertThatThrownBy(() -> site.restoreByCopy(bucket, fatal, choice)).hasMessage("killed");
        assertThatThrownBy(() -> site.run(NAMES)).hasMessageContaining("restore has not finished");
      }
      site.restoreByCopy(bucket, choice);
    } else if (!takesOver(site, source, choice)) {
      site.lose();
      return;
    }
    Live restored =
        new Live(
            site, inPlace ? source.line : new ArrayList<>(), new HashSet<>(names), new HashSet<>());
    restored.line.add(site);
    live.add(restored);
    if (live.size() > MAX_LIVE) {
      live.removeFirst().site.lose();
    }
    backUp(
        restored, inPlace && bucket.equals(buckets.getLast()) ? newBucket() : buckets.getLast(), 1);
  }

  /** Only clusters of the source's line may lose their backups, or the bucket. */
  private boolean takesOver(Site heir, Live source, PointChoice choice) {
    try {
      heir.restoreInPlace(heir.bucket, choice);
    } catch (BulkException e) {
      assertThat(e).hasMessageContaining("has run on this bucket");
      assertThat(source.line)
          .anyMatch(site -> site.bucket.equals(heir.bucket) && !site.equals(source.site));
      return false;
    }
    List<Long> retired = heir.history().inheritance().clusters();
    assertThat(retired)
        .contains(source.site.id())
        .isSubsetOf(source.line.stream().map(Site::id).toList());
    kept.removeIf(
        backup -> backup.bucket.equals(heir.bucket) && retired.contains(backup.of.site.id()));
    List<Live> stopped =
        live.stream()
            .filter(
                each -> each.site.bucket.equals(heir.bucket) && retired.contains(each.site.id()))
            .toList();
    for (Live each : stopped) {
      assertThatThrownBy(each.site::takeBucket).hasMessageContaining("%016x".formatted(heir.id()));
    }
    // They run on for a while, and must do no harm.
    estate.runFor(SETTLING);
    stopped.forEach(each -> each.site.lose());
    live.removeAll(stopped);
    return true;
  }

  private void erase(Live cluster) {
    tell(cluster, "is erased");
    dropCheckpoints(cluster);
    MemoryBlobStore bucket = cluster.site.bucket;
    Set<Long> folders = BucketLayout.clustersOf(cluster.site.objectsInUse());
    folders.add(cluster.site.id());

    MemoryBlobStore copy = copyOf(cluster).bucket;
    cluster.site.follow(copy);

    assertThat(cluster.site.erase(() -> cluster.site.follow(copy))).isEqualTo(BucketResidue.NONE);

    cluster.deleted.forEach(name -> assertThat(Stored.holdersOf(copy, name.toString())).isEmpty());

    for (BlobInfo object : bucket.list("").join()) {
      if (folders.contains(BucketLayout.clusterOf(object.name()))) {
        String bytes = new String(Stored.contents(bucket, object), ISO_8859_1);
        assertThat(cluster.deleted)
            .as(object.name())
            .noneMatch(name -> bytes.contains(name.toString()));
      }
    }
  }

  private static void dropCheckpoints(Live cluster) {
    cluster.site.history().listed().stream()
        .filter(each -> !each.isScheduled())
        .forEach(each -> cluster.site.run("CALL keystone.dropCheckpoint('" + each.name() + "')"));
  }

  private MemoryBlobStore newBucket() {
    buckets.add(new MemoryBlobStore(Runnable::run));
    return buckets.getLast();
  }

  private void tell(Live cluster, String what) {
    story.add("%016x %s".formatted(cluster.site.id(), what));
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
