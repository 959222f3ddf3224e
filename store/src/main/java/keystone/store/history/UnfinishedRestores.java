package keystone.store.history;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.runtime.Fiber;
import keystone.store.manifest.BucketLayout;

/**
 * What restores into other clusters have uploaded to a bucket, without ever ending (K14). Once such
 * a cluster is discarded, nothing of its own deletes them.
 *
 * @param superseded the uploads of restores in place of a graph that the asker has taken instead
 * @param others the rest, which a restore may yet use
 */
public record UnfinishedRestores(List<String> superseded, List<String> others) {
  /**
   * Call it on a fiber.
   *
   * @param released the clusters whose objects the asker sweeps as its own
   */
  public static UnfinishedRestores find(BlobStore blobs, long own, Collection<Long> released) {
    Set<Long> clusters = clusters(blobs);
    clusters.removeAll(released);
    clusters.remove(own);
    if (clusters.isEmpty()) {
      return new UnfinishedRestores(List.of(), List.of());
    }
    List<String> uploads =
        names(blobs, "").stream()
            .filter(name ->
                BucketLayout.isOfGraph(name) && clusters.contains(BucketLayout.clusterOf(name)))
            .filter(name -> Replay.isRestored(name, BucketLayout.clusterOf(name)))
            .toList();
    // A restore in place records its cluster as an heir before it attaches anything.
    Set<Long> heirs = BucketLayout.clustersOf(names(blobs, HistoryLayout.HEIRS));
    List<String> tags = released.stream().map(UnfinishedRestores::inPlaceOf).toList();
    Map<Boolean, List<String>> bySuperseded =
        uploads.stream()
            .collect(
                Collectors.partitioningBy(name ->
                    !heirs.contains(BucketLayout.clusterOf(name))
                        && tags.stream().anyMatch(name::contains)));
    return new UnfinishedRestores(
        bySuperseded.getOrDefault(true, List.of()), bySuperseded.getOrDefault(false, List.of()));
  }

  /** Those into which a restore has begun, and none has ended. Call it on a fiber. */
  public static Set<Long> clusters(BlobStore blobs) {
    List<String> marks = names(blobs, HistoryLayout.RESTORES);
    Set<Long> clusters = BucketLayout.clustersOf(marks);
    clusters.removeAll(
        BucketLayout.clustersOf(
            marks.stream().filter(mark -> BucketLayout.leadingNumber(mark) > 0).toList()));
    return clusters;
  }

  /** A field in the names of what a restore in place replays from a cluster's history. */
  public static String inPlaceOf(long source) {
    return "heir%016x-".formatted(source);
  }

  private static List<String> names(BlobStore blobs, String prefix) {
    return Fiber.await(blobs.list(prefix)).stream().map(BlobInfo::name).toList();
  }
}
