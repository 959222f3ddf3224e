package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.node.primary.Primary;
import keystone.store.manifest.BucketLayout;
import keystone.wire.directory.SessionCensus;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the imported objects that {@link ImportSweeps} could not know of: those that arrived
 * after their session was swept, that an earlier release forgot, or that the copy of this cluster
 * which had the bucket before uploaded (C6). Call it on the node's loop only.
 */
final class OrphanedImports {
  private record Request(Primary primary, Consumer<Boolean> ended) {}

  private final NodeAgent agent;
  private final Garbage garbage;
  private List<Request> waiting = new ArrayList<>();
  private @Nullable SessionCensus census;
  private boolean listing;

  OrphanedImports(NodeAgent agent, Garbage garbage) {
    this.agent = agent;
    this.garbage = garbage;
  }

  /**
   * Sweeps a partition. One listing serves all that are asked for together.
   *
   * @param ended is told whether everything was found and has been deleted
   */
  void request(Primary primary, Consumer<Boolean> ended) {
    if (waiting.isEmpty()) {
      census = null;
    }
    waiting.add(new Request(primary, ended));
  }

  void heard(SessionCensus latest) {
    census = latest;
  }

  /** A primary that is in office by an image as late as the census has every import before it. */
  void tick() {
    SessionCensus known = census;
    if (waiting.isEmpty() || listing) {
      return;
    }
    if (known == null) {
      agent.askForCensus();
    } else if (agent.image().version() >= known.imageVersion()) {
      list(known);
    }
  }

  private void list(SessionCensus known) {
    List<Request> requests = waiting;
    waiting = new ArrayList<>();
    listing = true;
    BucketLayout layout = new BucketLayout(agent.image().clusterId(), known.ownerEpoch());
    Set<Long> unretired = Set.copyOf(known.unretired());
    // An import reads the owner epoch once it has its fence, and uploads only while it keeps that.
    Set<Long> fencing =
        agent.image().catalog().fences().stream()
            .map(Catalog.Fence::session)
            .collect(Collectors.toSet());
    garbage.list(
        requests.stream()
            .flatMap(request -> layout.importRoots(request.primary.partition()).stream())
            .distinct()
            .toList(),
        found -> {
          listing = false;
          Map<Long, List<String>> byPartition =
              found.stream()
                  .filter(name ->
                      isOfEarlierOwnerEpoch(name, known)
                          || !unretired.contains(BucketLayout.sessionOf(name)))
                  .filter(name -> isFromThePast(name, known))
                  .collect(Collectors.groupingBy(BucketLayout::leadingNumber));
          requests.forEach(request ->
              delete(
                  request,
                  byPartition.getOrDefault((long) request.primary.partition(), List.of()),
                  fencing));
        },
        () -> {
          listing = false;
          requests.forEach(request -> request.ended.accept(false));
        });
  }

  /**
   * A session that begins after the census uploads under the census's owner epoch, or a later one.
   */
  private static boolean isFromThePast(String name, SessionCensus census) {
    long session = BucketLayout.sessionOf(name);
    long madeIn = BucketLayout.ownerEpochOf(name);
    return session >= 0
        && madeIn >= 0
        && madeIn <= census.ownerEpoch()
        && (session <= census.lastId() || isOfEarlierOwnerEpoch(name, census));
  }

  /** The former holder's sessions had the same numbers as those here. */
  private static boolean isOfEarlierOwnerEpoch(String name, SessionCensus census) {
    return BucketLayout.ownerEpochOf(name) < census.ownerEpoch();
  }

  /** What may belong to an import that began before a hand-over is left for another try. */
  private void delete(Request request, List<String> candidates, Set<Long> fencing) {
    Primary primary = request.primary;
    if (!primary.isInOffice() || !primary.isEstablished() || primary.copy().hasUnsettledImport()) {
      request.ended.accept(false);
      return;
    }
    Set<String> needed = Garbage.namedBy(primary.copy());
    List<String> unnamed = candidates.stream().filter(name -> !needed.contains(name)).toList();
    List<String> doomed =
        unnamed.stream().filter(name -> !fencing.contains(BucketLayout.sessionOf(name))).toList();
    garbage.add(doomed, () -> request.ended.accept(doomed.size() == unnamed.size()));
  }
}
