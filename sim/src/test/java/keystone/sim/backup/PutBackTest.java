package keystone.sim.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import keystone.blob.BlobStore;
import keystone.blob.MemoryBlobStore;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.backup.Follower;
import keystone.bulk.backup.PointChoice;
import keystone.model.KeystoneException;
import keystone.model.io.Level;
import keystone.wire.directory.AdminCommand;
import keystone.wire.directory.FollowerStatus;
import keystone.wire.settings.SettingsChoice;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An operator takes a seeded sequence of steps, which put the cluster or its copy back to snapshots
 * too, while a follower, backups and a reader of the feed go on. Each restore and each feed is a
 * graph that once was, or is refused. A promised time is never refused, and the status is true
 * (K20). Even seeds run at the third format level.
 */
@ParameterizedClass
@MethodSource("seeds")
@Timeout(900)
@Execution(ExecutionMode.CONCURRENT)
final class PutBackTest {
  private static final int STEPS = 30;
  private static final Duration SETTLING = Duration.ofSeconds(3);

  /** Within the shortest setting, for as long as a restore takes. */
  private static final Duration PROMISED = Duration.ofSeconds(40);

  private final long seed;
  private final Estate estate = new Estate();
  private final Random random = new Random();
  private final List<String> story = new ArrayList<>();
  private final Set<Set<Object>> graphs = new HashSet<>();

  /** Those of today's history. No name is used twice, so a graph tells its history. */
  private final List<Moment> moments = new ArrayList<>();

  private final Set<Object> names = new HashSet<>();
  private final Set<Object> fed = new HashSet<>();
  private final Site site;
  private MemoryBlobStore copy = newBucket();
  private MemoryBlobStore backups = newBucket();
  private Set<Object> backedUp = Set.of();
  private @Nullable Follower follower;
  private Runnable clusterSnapshot = () -> {};
  private Runnable copySnapshot = () -> {};
  private Object cursor = "";
  private boolean mayRefuseCursor;
  private boolean mayRefuseFollower;
  private Instant promisedFrom = Instant.MIN;
  private int lastNumber;

  private record Moment(Instant time, Set<Object> names) {}

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("putback.seeds", 4));
  }

  PutBackTest(long seed) {
    this.seed = seed;
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    site = Site.ofLevel(seed % 2 == 0 ? Level.THIRD : Level.FOURTH, estate, seed, newBucket());
  }

  @Test
  void nothingJoinsTwoHistories() {
    site.run("ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'");
    startFeed();
    write(1);
    takeSnapshot();
    try {
      for (int step = 0; step < STEPS; step++) {
        takeStep();
        estate.runFor(SETTLING);
        moments.add(new Moment(site.now(), Set.copyOf(names)));
        estate.runFor(Duration.ofSeconds(1));
        write(1);
        switch (random.nextInt(4)) {
          case 0 -> readFeed();
          case 1 -> restoreATime();
          default -> followAndCheck();
        }
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed after " + story, e);
    }
  }

  private void takeStep() {
    switch (random.nextInt(14)) {
      case 0 -> step("snapshot", this::takeSnapshot);
      case 1, 2, 3 -> step("put back", this::putBack);
      case 4 -> step("snapshot of the copy", () -> copySnapshot = Stored.snapshot(copy));
      case 5 -> step("copy put back", this::putCopyBack);
      case 6 -> step("follower killed", () -> follower = null);
      case 7 -> step("checkpoint", this::takeCheckpoint);
      case 8 -> step("backup", this::backUp);
      case 9 -> step("history renewed", () -> giveUpHistory(site::renewHistory));
      case 10 -> step("rebuild", () -> giveUpHistory(this::rebuild));
      case 11 -> step("settings", this::changeSettings);
      default -> step("writes", () -> write(1 + random.nextInt(40)));
    }
  }

  private void step(String what, Runnable work) {
    story.add(what);
    work.run();
  }

  private void write(int count) {
    for (int each = 0; each < count; each++) {
      names.addAll(site.run("CREATE (p:Person {name: 'p" + ++lastNumber + "'}) RETURN p.name"));
      graphs.add(Set.copyOf(names));
    }
    estate.runFor(SETTLING);
  }

  private void takeSnapshot() {
    Consumer<Runnable> disks = site.snapshot();
    Runnable bucket = Stored.snapshot(site.bucket);
    Set<Object> saved = Set.copyOf(names);
    clusterSnapshot =
        () -> {
          disks.accept(bucket);
          names.retainAll(saved);
        };
  }

  /** Half the time, the cluster then passes the versions that it had. */
  private void putBack() {
    int before = names.size();
    clusterSnapshot.run();
    moments.removeIf(moment -> !names.containsAll(moment.names));
    promisedFrom = site.now();
    mayRefuseCursor = true;
    mayRefuseFollower = true;
    write(random.nextBoolean() ? 1 : 3 * (before - names.size()) + 40);
  }

  private void putCopyBack() {
    copySnapshot.run();
    mayRefuseFollower = true;
  }

  private void takeCheckpoint() {
    if (!site.history().isFull()) {
      site.run("CALL keystone.checkpoint('c" + story.size() + "')");
    }
  }

  private void rebuild() {
    site.loseDisks();
    site.rebuild();
  }

  private void giveUpHistory(Runnable how) {
    how.run();
    promisedFrom = site.now();
    mayRefuseCursor = true;
  }

  private void changeSettings() {
    Duration history = Duration.ofMinutes(random.nextBoolean() ? 1 : 60);
    site.order(new AdminCommand.Configure(new SettingsChoice(null, history)));
    mayRefuseCursor = true;
  }

  private void backUp() {
    String name = "b" + story.size();
    try {
      site.backUp(backups, name, 1, 1);
      assertThat(names).containsAll(backedUp);
    } catch (BulkException e) {
      assertThat(e).hasMessageMatching(".*(gone another way|before its backup).*");
      backups = newBucket();
      site.backUp(backups, name, 1, 1);
    }
    backedUp = Set.copyOf(names);
  }

  private void startFeed() {
    cursor = site.run("CALL db.cdc.current()").getFirst();
    fed.clear();
    fed.addAll(names);
    mayRefuseCursor = false;
  }

  /** It goes on from its last event, or from the end of a version. */
  private void readFeed() {
    story.add("feed read");
    String query = "CALL db.cdc.query('" + cursor + "') YIELD id, event RETURN ";
    try {
      fed.addAll(site.run(query + "event.state.after.properties.name"));
      assertThat(fed).isEqualTo(names);
      cursor = site.run(random.nextBoolean() ? query + "id" : "CALL db.cdc.current()").getLast();
    } catch (RuntimeException e) {
      assertThat(e).hasMessageContaining("The change identifier");
      assertThat(mayRefuseCursor).as("%s", e).isTrue();
      startFeed();
    }
  }

  private void followAndCheck() {
    story.add("follower runs");
    try {
      catchUp();
    } catch (BulkException e) {
      assertThat(mayRefuseFollower).as("%s", e).isTrue();
      assertThat(site.followers()).noneMatch(FollowerStatus::restorable);
      assertThatThrownBy(this::catchUp).isInstanceOf(BulkException.class);
      restore(copy, Instant.MAX).ifPresent(graph -> assertThat(graphs).contains(graph));
      copy = newBucket();
      copySnapshot = () -> {};
      catchUp();
    }
    mayRefuseFollower = false;
    assertThat(site.followers().getFirst().lagMillis()).isZero();
    if (random.nextBoolean()) {
      assertThat(restore(copy, Instant.MAX)).contains(names);
    }
  }

  private void catchUp() {
    boolean isNew = follower == null;
    Follower running =
        follower != null ? follower : site.newFollower(site.bucket, copy, Progress.SILENT);
    follower = null;
    estate.command(() -> {
      if (isNew) {
        running.start();
      }
      // The cluster may drop a checkpoint during a step. A follower that runs takes another.
      for (int tries = 1; ; tries++) {
        try {
          running.catchUp();
          return true;
        } catch (BulkException e) {
          if (tries == 3
              || !String.valueOf(e.getMessage()).contains("no longer has the checkpoint")) {
            throw e;
          }
        }
      }
    });
    follower = running;
  }

  private void restoreATime() {
    Moment moment = moments.get(Math.max(0, moments.size() - 1 - random.nextInt(6)));
    boolean isOwn = random.nextBoolean();
    story.add("restore of " + moment.time + (isOwn ? "" : " from the copy"));
    Optional<Set<Object>> graph = restore(isOwn ? site.bucket : copy, moment.time);
    graph.ifPresent(found -> assertThat(found).isEqualTo(moment.names));
    if (isOwn
        && moment.time.isAfter(promisedFrom)
        && moment.time.plus(PROMISED).isAfter(site.now())) {
      assertThat(graph).isPresent();
    }
  }

  /** Empty if it is refused. */
  private Optional<Set<Object>> restore(BlobStore bucket, Instant time) {
    // The cluster would go on deleting what has left its history.
    MemoryBlobStore still = Stored.copyOf(bucket);
    Site next = new Site(estate, random.nextLong(), newBucket());
    try {
      next.restoreByCopy(still, new PointChoice(time, null, null));
      return Optional.of(Set.copyOf(next.run("MATCH (p:Person) RETURN p.name")));
    } catch (BulkException | KeystoneException e) {
      assertThat(e).hasMessageMatching("(?s).*(holds no|does not show|held up).*");
      return Optional.empty();
    } finally {
      next.lose();
    }
  }

  private static MemoryBlobStore newBucket() {
    return new MemoryBlobStore(Runnable::run);
  }
}
