package keystone.node.bucket;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import keystone.blob.lease.PacedStore;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.NewObject;
import keystone.wire.directory.Placement;

/**
 * A copy of the bucket that was made within the last two renewals has a good marker, and nobody
 * renews it while the nodes are stopped. It shows only by lacking the newest objects, which this
 * looks for on each endpoint: those of this node, and those of the whole cluster (B2). Call it on
 * the node's loop only.
 */
final class NewestObjects {
  /** A copy that lacks an object which was known so many renewals ago shows by its marker. */
  private static final int RENEWALS = 2;

  private static final class Witness {
    final int endpoint;
    final int partition;
    final long knownSinceSerial;
    boolean missing;

    Witness(int endpoint, int partition, long knownSinceSerial) {
      this.endpoint = endpoint;
      this.partition = partition;
      this.knownSinceSerial = knownSinceSerial;
    }
  }

  private record Held(int partition, SegmentRef segment) {}

  private static final List<Comparator<Held>> ORDERS =
      List.of(
          Comparator.comparingLong(at -> at.segment.version()),
          Comparator.comparingLong(at -> at.segment.contents().writtenMillis()));

  private final NodeParts node;
  private final NodeAgent agent;
  private final ToIntFunction<String> endpointOf;
  private final OthersObjects others;
  private final Map<String, Witness> byName = new TreeMap<>();
  private final Map<Integer, String> ownNewest = new TreeMap<>();
  private long reviewedImage = -1;
  private long reviewedManifests;

  NewestObjects(NodeParts node, NodeAgent agent, ToIntFunction<String> endpointOf) {
    this.node = node;
    this.agent = agent;
    this.endpointOf = endpointOf;
    others = new OthersObjects(node, agent, endpointOf, this::isOfThisOwnerEpoch);
  }

  /** Notes an object that a manifest is about to name. */
  void uploaded(int partition, String name) {
    String replaced = ownNewest.put(endpointOf.applyAsInt(name), name);
    if (replaced != null) {
      byName.computeIfPresent(replaced, (_, old) -> old.missing ? old : null);
    }
    add(partition, name);
  }

  /**
   * Takes the newest of all that this node holds, whoever uploaded them and when. A flush that
   * absorbs a segment keeps its time, and a merge its version, so it goes by each.
   */
  private void review() {
    if (reviewedImage == agent.image().version()
        && reviewedManifests == node.replicas().manifestChanges()) {
      return;
    }
    reviewedImage = agent.image().version();
    reviewedManifests = node.replicas().manifestChanges();
    Map<Integer, List<Held>> byEndpoint = new TreeMap<>();
    for (Replica replica : node.replicas().all()) {
      for (SegmentRef segment : segmentsOf(replica.partition())) {
        byEndpoint
            .computeIfAbsent(endpointOf.applyAsInt(segment.name()), _ -> new ArrayList<>())
            .add(new Held(replica.partition(), segment));
      }
    }
    Set<String> kept = new HashSet<>(ownNewest.values());
    byEndpoint.values().stream()
        .flatMap(held -> ORDERS.stream().map(order -> Collections.max(held, order)))
        .forEach(newest -> {
          kept.add(newest.segment.name());
          add(newest.partition, newest.segment.name());
        });
    byName.keySet().removeIf(name -> !kept.contains(name) && !isMissing(name));
  }

  /** Completes, on the loop, with one that an endpoint lacks. It fails if that does not answer. */
  CompletableFuture<Optional<String>> firstMissing(int endpoint, PacedStore store) {
    review();
    List<String> own =
        namesAt(endpoint).filter(name -> isEvidence(name) && isCurrent(name)).toList();
    return CompletableFuture.allOf(
            Stream.concat(
                    own.stream().map(name -> probe(name, store)),
                    others.probeAllBut(own, endpoint, store))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            namesAt(endpoint)
                .filter(this::isMissing)
                .findFirst()
                .or(() -> others.firstMissing(endpoint)));
  }

  /**
   * What the other nodes are to look for, if it is among the cluster's newest. A backup must name a
   * flush as soon as its primary does, since the leader goes by it once that has died.
   */
  List<NewObject> report() {
    review();
    return byName.entrySet().stream()
        .filter(entry -> isEvidence(entry.getKey()))
        .map(entry -> describe(entry.getKey(), entry.getValue()))
        .toList();
  }

  private NewObject describe(String name, Witness witness) {
    SegmentRef segment = segmentWith(name).orElseThrow();
    return new NewObject(
        witness.endpoint,
        witness.partition,
        name,
        namedProcess(name),
        segment.version(),
        segment.contents().writtenMillis(),
        witness.missing);
  }

  private Stream<String> namesAt(int endpoint) {
    return byName.entrySet().stream()
        .filter(entry -> entry.getValue().endpoint == endpoint)
        .map(Map.Entry::getKey);
  }

  private CompletableFuture<Void> probe(String name, PacedStore store) {
    Witness witness = requireNonNull(byName.get(name));
    return store
        .hasByte(name, 0)
        .thenAccept(has -> {
          witness.missing = !has;
          byName.compute(name, (_, known) -> has ? known : witness);
        });
  }

  private void add(int partition, String name) {
    byName.putIfAbsent(
        name,
        new Witness(endpointOf.applyAsInt(name), partition, agent.image().ownerRecord().serial()));
  }

  private boolean isMissing(String name) {
    Witness witness = byName.get(name);
    return witness != null && witness.missing && isEvidence(name);
  }

  private boolean isEvidence(String name) {
    Witness witness = requireNonNull(byName.get(name));
    return (witness.missing
            || agent.image().ownerRecord().serial() <= witness.knownSinceSerial + RENEWALS)
        && isOfThisOwnerEpoch(name)
        && segmentWith(name).isPresent();
  }

  /** An earlier process's copy may be an old folder's, as only the leader can tell (P7). */
  private boolean isCurrent(String name) {
    return namedProcess(name) == agent.incarnation();
  }

  private int namedProcess(String name) {
    Placement placement = agent.image().placement(requireNonNull(byName.get(name)).partition);
    return requireNonNull(placement.copyOn(agent.node())).incarnation();
  }

  /** A hand-over accepts the bucket as it is. */
  private boolean isOfThisOwnerEpoch(String name) {
    return BucketLayout.ownerEpochOf(name) == agent.image().ownerRecord().ownerEpoch();
  }

  private Optional<SegmentRef> segmentWith(String name) {
    return segmentsOf(requireNonNull(byName.get(name)).partition).stream()
        .filter(segment -> segment.objectNames().contains(name))
        .findAny();
  }

  /** Nothing is deleted behind a member's back, even while the set names an earlier process. */
  private List<SegmentRef> segmentsOf(int partition) {
    Copy copy = node.replicas().get(partition).copy();
    return copy == null || agent.image().placement(partition).copyOn(agent.node()) == null
        ? List.of()
        : copy.latestManifest().segments();
  }
}
