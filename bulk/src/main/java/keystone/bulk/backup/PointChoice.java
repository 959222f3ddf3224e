package keystone.bulk.backup;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import keystone.bulk.BulkException;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import org.jspecify.annotations.Nullable;

/**
 * What an operator wants restored from a bucket's history.
 *
 * @param time the last point at or before it is meant, unless a checkpoint is named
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
            .sorted(Comparator.comparingLong(RestorePoint::timeMillis))
            .toList();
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
    if (!history.family(owners.getLast()).containsAll(owners)) {
      throw new BulkException(
          "the bucket holds the history of several clusters. Choose one with --source-cluster:"
              + describe(history, owners));
    }
    return found.getLast();
  }

  private static String describe(StoredHistory history, List<Long> clusters) {
    return clusters.stream()
        .map(history::span)
        .map(span ->
            "%n  cluster %016x, from %s to %s".formatted(span.clusterId(), span.from(), span.to()))
        .collect(Collectors.joining());
  }
}
