package keystone.node.bucket;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import keystone.blob.BlobException;
import keystone.blob.lease.PacedStore;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.BucketNews;

/**
 * Looks for the newest objects of the whole cluster, as the leader names them (B12). One that is
 * missing stays an objection until it is back, or until a list for which every live node has been
 * heard leaves it out. Call it on the node's loop only.
 */
final class OthersObjects {
  private final NodeParts node;
  private final NodeAgent agent;
  private final ToIntFunction<String> endpointOf;
  private final Predicate<String> counts;
  private final NavigableSet<String> missing = new TreeSet<>();

  /**
   * Makes one that has found nothing missing.
   *
   * @param counts whether a name is of the bucket's present owner epoch
   */
  OthersObjects(
      NodeParts node, NodeAgent agent, ToIntFunction<String> endpointOf, Predicate<String> counts) {
    this.node = node;
    this.agent = agent;
    this.endpointOf = endpointOf;
    this.counts = counts;
  }

  /** Starts a look for each, but for those that the caller looks for itself. */
  Stream<CompletableFuture<Void>> probeAllBut(List<String> own, int endpoint, PacedStore store) {
    forgetWithdrawn();
    own.forEach(missing::remove);
    return Stream.concat(
            missing.stream(), agent.endpointNews().of(endpoint).names().stream().filter(counts))
        .filter(name -> endpointOf.applyAsInt(name) == endpoint && !own.contains(name))
        .distinct()
        .toList()
        .stream()
        .map(name -> store.hasByte(name, 0).thenAccept(has -> note(name, has)));
  }

  Optional<String> firstMissing(int endpoint) {
    forgetWithdrawn();
    return missing.stream().filter(name -> endpointOf.applyAsInt(name) == endpoint).findFirst();
  }

  /** A list that is older than a lease may name what has since been replaced and deleted. */
  private void note(String name, boolean present) {
    if (present) {
      missing.remove(name);
    } else if (agent.endpointNews().ageNanos(endpointOf.applyAsInt(name))
        <= node.settings().bucketLease().toNanos()) {
      missing.add(name);
    } else if (!missing.contains(name)) {
      throw new BlobException(
          BlobException.Kind.UNAVAILABLE,
          name + " is gone, and only the directory can say whether rightly");
    }
  }

  private void forgetWithdrawn() {
    missing.removeIf(name -> {
      BucketNews news = agent.endpointNews().of(endpointOf.applyAsInt(name));
      return !counts.test(name) || (news.complete() && !news.names().contains(name));
    });
  }
}
