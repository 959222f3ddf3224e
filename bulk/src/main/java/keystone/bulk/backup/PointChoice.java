package keystone.bulk.backup;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.bulk.BulkException;
import keystone.model.catalog.RestoreFence;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import org.jspecify.annotations.Nullable;

/**
 * What an operator wants restored from a bucket's history.
 *
 * @param time the state at it is meant, unless a checkpoint is named
 * @param cluster null if the bucket should have only one that fits
 */
public record PointChoice(Instant time, @Nullable String checkpoint, @Nullable Long cluster) {
  /**
   * Call it on a fiber.
   *
   * @param target the cluster that is restored into, whose own history is passed over
   */
  RestorePoint find(StoredHistory history, long target) {
    List<Long> clusters = history.clusters().stream().filter(each -> each != target).toList();
    // A cluster that was made for a restore has history from before it held anything.
    List<RestorePoint> found =
        clusters.stream()
            .filter(each -> cluster == null || cluster.equals(each))
            .flatMap(each ->
                (checkpoint == null ? history.at(each, time) : history.named(each, checkpoint))
                    .stream())
            .filter(point -> point.catalog().hasNames())
            .filter(point ->
                !RestoreFence.standsIn(point.catalog())
                    || !isUnfinished(history, point.layout().clusterId()))
            .filter(point ->
                point.version() >= history.restoredAt(point.layout().clusterId()).orElse(0))
            .sorted(Comparator.comparingLong(RestorePoint::timeMillis))
            .toList();
    if (clusters.isEmpty() && history.hasPlannedBackup()) {
      throw new BulkException(
          "the bucket holds only an unfinished backup. Run 'keystone backup' again with its name, as each of its workers.");
    }
    if (found.isEmpty()) {
      throw new BulkException(
          clusters.isEmpty()
              ? "the bucket holds no other cluster's history. Check its name, and the list and order of its endpoints."
              : "the bucket holds no "
                  + (checkpoint == null
                      ? "graph of that time"
                      : "checkpoint named '" + checkpoint + "'")
                  + ". It has:"
                  + describe(history, clusters));
    }
    List<Long> owners = found.stream().map(point -> point.layout().clusterId()).toList();
    // Only an operator knows whether such a cluster was given up, or has been in use since.
    if (cluster == null && isUnfinished(history, owners.getLast())) {
      throw new BulkException(
          "the latest history is of a cluster whose own restore did not finish, so it may lack the graph. Choose one with --source-cluster:"
              + describe(history, clusters));
    }
    RestorePoint latest = found.getLast();
    // The cluster that is meant may no longer have that time, or that name.
    List<Long> candidates =
        cluster != null
            ? owners
            : clusters.stream()
                .filter(each ->
                    owners.contains(each)
                        || (!isUnfinished(history, each) && history.hasGraph(each)))
                .toList();
    Set<Long> family = history.family(owners.getLast());
    if (!family.containsAll(candidates)
        && !(checkpoint != null
            && family.containsAll(owners)
            && history.sharers(owners.getLast()).containsAll(candidates))) {
      throw new BulkException(
          "the bucket holds the history of several clusters. Choose one with --source-cluster:"
              + describe(history, candidates));
    }
    // Nothing in a backup tells a copy that has replaced its original from one that runs beside it.
    List<Instant> sides = history.latestOfEachOwnerEpoch(owners.getLast());
    if (isLatest()
        && sides.size() > 1
        && latest.checkpoint().isBackup()
        && !history.hasRunHere(owners.getLast())) {
      throw new BulkException(
          "the bucket may hold backups of several copies of the cluster. Choose one with --to-checkpoint, or by its time. The latest of each are of "
              + sides
              + ".");
    }
    if (checkpoint == null) {
      history.requireOneHistory(owners.getLast(), time);
    }
    if (checkpoint == null && !isLatest()) {
      history.requireStateAt(time, latest);
    }
    return latest;
  }

  boolean isLatest() {
    return checkpoint == null && time.equals(Instant.MAX);
  }

  private static boolean isUnfinished(StoredHistory history, long cluster) {
    return history.restoredAt(cluster).equals(OptionalLong.of(0));
  }

  private static String describe(StoredHistory history, List<Long> clusters) {
    return clusters.stream()
        .map(history::span)
        .map(span ->
            "%n  cluster %016x, from %s to %s".formatted(span.clusterId(), span.from(), span.to())
                + (isUnfinished(history, span.clusterId()) ? " (unfinished)" : ""))
        .collect(Collectors.joining());
  }
}
