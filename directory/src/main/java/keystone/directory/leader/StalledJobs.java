package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import keystone.directory.balance.Balancer;
import keystone.directory.client.FailedJobs;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogLock;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;

/**
 * Finds the background work that an operator should know of: what proxies report as failed, and
 * whatever has stood still for long, since a job that waits for ever reports nothing.
 */
final class StalledJobs {
  private static final long STALLED_NANOS = MINUTES.toNanos(10);
  private static final long LOOK_NANOS = SECONDS.toNanos(5);

  /** A report or two may be lost. */
  private static final long REPORT_LIFE_NANOS = 4 * FailedJobs.REPORT_NANOS;

  /**
   * A job at one stage of its work.
   *
   * @param stage differs as soon as the job has advanced, and between jobs of one name
   */
  private record Stage(String job, long stage) {}

  private final Loop loop;
  private final DirectoryState state;
  private final Balancer balancer;
  private final Map<String, Long> reportedAtNanos = new TreeMap<>();
  private Map<Stage, Long> reachedAtNanos = Map.of();
  private long lookedAtNanos;

  StalledJobs(Loop loop, DirectoryState state, Balancer balancer) {
    this.loop = loop;
    this.state = state;
    this.balancer = balancer;
    lookedAtNanos = loop.nowNanos();
  }

  void hear(List<String> failedJobs) {
    for (String job : failedJobs) {
      reportedAtNanos.put(job, loop.nowNanos());
    }
  }

  void check() {
    long nowNanos = loop.nowNanos();
    reportedAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > REPORT_LIFE_NANOS);
    if (nowNanos - lookedAtNanos >= LOOK_NANOS) {
      lookedAtNanos = nowNanos;
      Map<Stage, Long> next = new HashMap<>();
      stages(state.image())
          .forEach(stage -> next.put(stage, reachedAtNanos.getOrDefault(stage, nowNanos)));
      reachedAtNanos = next;
    }
  }

  /** A sentence for each. */
  Stream<String> describe() {
    Set<String> still = new TreeSet<>();
    reachedAtNanos.forEach((stage, atNanos) -> {
      if (loop.nowNanos() - atNanos > STALLED_NANOS) {
        still.add(stage.job);
      }
    });
    if (balancer.oldestMoveMillis() > NANOSECONDS.toMillis(STALLED_NANOS)) {
      still.add("A partition has been moving");
    }
    return Stream.concat(
        reportedAtNanos.keySet().stream(),
        still.stream()
            .map(job -> job + " for over " + NANOSECONDS.toMinutes(STALLED_NANOS) + " minutes"));
  }

  private static Stream<Stage> stages(ClusterImage image) {
    Catalog catalog = image.catalog();
    return Stream.of(
            catalog.indexes().stream().filter(index -> !index.ready()).map(StalledJobs::stage),
            catalog.uniques().stream().filter(unique -> !unique.isReady()).map(StalledJobs::stage),
            catalog.locks().stream()
                .filter(lock -> !lock.reservation())
                .flatMap(StalledJobs::stages),
            image.expiredSessions().stream()
                .map(session ->
                    new Stage("The clean-up after a proxy or an import has waited", session)))
        .flatMap(stages -> stages);
  }

  private static Stage stage(Index index) {
    return new Stage(
        "The build of the index %s has stood at %d%%"
            .formatted(index.name(), index.populationPercent()),
        index.id());
  }

  private static Stage stage(Unique unique) {
    return new Stage("%s has stood at %d%%".formatted(unique.job(), unique.percent()), unique.id());
  }

  /** Its ticket changes with each try, and the directory does not see how many edges are left. */
  private static Stream<Stage> stages(CatalogLock lock) {
    return lock.digests().stream()
        .map(digest -> new Stage("The delete of a vertex has been under way", digest));
  }
}
