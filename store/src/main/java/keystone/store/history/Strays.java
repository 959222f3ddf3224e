package keystone.store.history;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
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
  public NavigableSet<String> unnamed() {
    NavigableSet<String> left = new TreeSet<>(unclaimed);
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
   * The clusters of those folders that the graph is known to have used, unless another may use them
   * too.
   *
   * @param inUse some objects of the graph, beside those that its family's descriptions name
   */
  public Set<Long> forgottenClusters(Collection<String> inUse) {
    Set<Long> found = BucketLayout.clustersOf(unclaimed);
    found.removeAll(
        clustersOf(
            name -> HistoryLayout.isDescription(name) || name.startsWith(HistoryLayout.NOTICES)));
    Set<Long> family = history.family(own);
    if (found.isEmpty() || !family.containsAll(clustersOf(HistoryLayout::isHeir))) {
      return Set.of();
    }
    Set<Long> used = BucketLayout.clustersOf(inUse);
    history.forEachReadable((cluster, description) -> {
      Set<Long> named = BucketLayout.clustersOf(description.objectSizes().keySet());
      if (family.contains(cluster)) {
        used.addAll(named);
      } else {
        found.removeAll(named);
      }
    });
    found.retainAll(used);
    found.remove(own);
    return found;
  }

  private Set<Long> clustersOf(Predicate<String> isOfKind) {
    return BucketLayout.clustersOf(names.stream().filter(isOfKind).toList());
  }
}
