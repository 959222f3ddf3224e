package keystone.store.history;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.lease.Markers;
import keystone.runtime.Fiber;
import keystone.store.manifest.BucketLayout;

/**
 * Finds the objects that no cluster would ever delete, in the bucket of one that was restored in
 * place (K8). They are in folders that nobody has claimed. Call it on a fiber.
 */
public final class Strays {
  private final BlobStore blobs;
  private final long own;
  private final List<String> names;
  private final List<String> unclaimed;
  private final StoredHistory history;

  public Strays(BlobStore blobs, long own) {
    this.blobs = blobs;
    this.own = own;
    names = Fiber.await(blobs.list("")).stream().map(BlobInfo::name).toList();
    Set<Long> claimed = clustersOf(Markers::isMarkerOrVote);
    unclaimed =
        names.stream()
            .filter(name ->
                BucketLayout.isOfGraph(name) && !claimed.contains(BucketLayout.clusterOf(name)))
            .toList();
    history = new StoredHistory(blobs);
  }

  /** Those that no checkpoint and no backup names, finished or not. */
  public SortedSet<String> unnamed() {
    SortedSet<String> left = new TreeSet<>(unclaimed);
    if (!left.isEmpty()) {
      history.forEachReadable(
          (_, description) -> description.objectSizes().keySet().forEach(left::remove));
      Fiber.await(blobs.list(HistoryLayout.NOTICES)).stream()
          .filter(object -> !HistoryLayout.isRemoval(object.name()))
          .forEach(object ->
              history
                  .ifReadable(object, Notice::decode)
                  .ifPresent(plan -> left.removeAll(plan.objects())));
    }
    return left;
  }

  /**
   * The clusters of those folders, unless something other than this cluster's family may use one.
   */
  public Set<Long> abandonedClusters() {
    Set<Long> found = BucketLayout.clustersOf(unclaimed);
    found.removeAll(
        clustersOf(
            name -> HistoryLayout.isDescription(name) || name.startsWith(HistoryLayout.NOTICES)));
    Set<Long> family = history.family(own);
    found.removeAll(family);
    if (found.isEmpty() || !family.containsAll(clustersOf(HistoryLayout::isHeir))) {
      return Set.of();
    }
    history.forEachReadable((cluster, description) -> {
      if (!family.contains(cluster)) {
        found.removeAll(BucketLayout.clustersOf(description.objectSizes().keySet()));
      }
    });
    return found;
  }

  private Set<Long> clustersOf(Predicate<String> isOfKind) {
    return BucketLayout.clustersOf(names.stream().filter(isOfKind).toList());
  }
}
