package keystone.node.bucket;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.BucketClaim;
import keystone.wire.directory.NewObject;
import keystone.wire.directory.Placement;

/**
 * A copy of the bucket that was made within the last two renewals has a good marker, and nobody
 * renews it while the nodes are stopped. It shows only by lacking the newest objects, which this
 * looks for on one endpoint: those of this node, and those of the whole cluster (B2). Call it on
 * the node's loop only.
 */
final class NewestObjects {
  /** A copy that lacks an object which was known so many renewals ago shows by its marker. */
  private static final int RENEWALS = 2;

  private static final class Witness {
    final int partition;
    final long knownSinceSerial;
    boolean missing;

    Witness(int partition, long knownSinceSerial) {
      this.partition = partition;
      this.knownSinceSerial = knownSinceSerial;
    }
  }

  private record Held(int partition, SegmentRef segment) {}

  private final NodeParts node;
  private final NodeAgent agent;
  private final ObjectAudit audit;
  private final Predicate<String> isOnEndpoint;
  private final OthersObjects others;
  private final Map<String, Witness> byName = new TreeMap<>();
  private String ownNewest = "";
  private long reviewedImage = -1;
  private long reviewedManifests;

  NewestObjects(
      NodeParts node, NodeAgent agent, ObjectAudit audit, Predicate<String> isOnEndpoint) {
    this.node = node;
    this.agent = agent;
    this.audit = audit;
    this.isOnEndpoint = isOnEndpoint;
    others = new OthersObjects(node, agent, audit, isOnEndpoint.and(this::isOfThisTenure));
  }

  /** Notes an object that a manifest is about to name. */
  void uploaded(int partition, String name) {
    byName.computeIfPresent(ownNewest, (_, old) -> old.missing ? old : null);
    ownNewest = name;
    add(partition, name);
  }

  /**
   * Takes the newest of all that this node holds, whoever uploaded them and when. A flush that
   * absorbs a segment keeps its time, and a merge its version, so it goes by each.
   */
  void review() {
    reviewedImage = agent.image().version();
    reviewedManifests = node.replicas().manifestChanges();
    List<Held> held = new ArrayList<>();
    for (Replica replica : node.replicas().all()) {
      int partition = replica.partition();
      segmentsOf(partition).stream()
          .filter(segment -> isOnEndpoint.test(segment.name()))
          .forEach(segment -> held.add(new Held(partition, segment)));
    }
    Set<String> kept = new HashSet<>(Set.of(ownNewest));
    Stream.concat(
            held.stream().max(Comparator.comparingLong(at -> at.segment.version())).stream(),
            held.stream()
                .max(Comparator.comparingLong(at -> at.segment.contents().writtenMillis()))
                .stream())
        .forEach(newest -> {
          kept.add(newest.segment.name());
          add(newest.partition, newest.segment.name());
        });
    byName.keySet().removeIf(name -> !kept.contains(name) && !isMissing(name));
  }

  /** Completes, on the loop, with one that the bucket lacks. It fails if that does not answer. */
  CompletableFuture<Optional<String>> firstMissing() {
    if (reviewedImage != agent.image().version()) {
      review();
    }
    Set<String> own = new TreeSet<>(byName.keySet());
    own.removeIf(name -> !isEvidence(name) || !isCurrent(name));
    return CompletableFuture.allOf(
            Stream.concat(own.stream().map(this::probe), others.probeAllBut(own))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            byName.keySet().stream().filter(this::isMissing).findFirst().or(others::firstMissing));
  }

  /**
   * What the other nodes are to look for, if it is among the cluster's newest. A backup must name a
   * flush as soon as its primary does, since the leader goes by it once that has died.
   */
  Stream<NewObject> report(int endpoint) {
    if (reviewedManifests != node.replicas().manifestChanges()) {
      review();
    }
    return byName.keySet().stream()
        .filter(this::isEvidence)
        .flatMap(name ->
            segmentWith(name).stream()
                .map(segment ->
                    new NewObject(
                        endpoint,
                        requireNonNull(byName.get(name)).partition,
                        name,
                        namedProcess(name),
                        segment.version(),
                        segment.contents().writtenMillis(),
                        isMissing(name))));
  }

  private CompletableFuture<Void> probe(String name) {
    Witness witness = requireNonNull(byName.get(name));
    return audit
        .hasByte(name, 0)
        .thenAcceptAsync(
            has -> {
              witness.missing = !has;
              byName.compute(name, (_, known) -> has ? known : witness);
            },
            node.loop());
  }

  private void add(int partition, String name) {
    byName.putIfAbsent(name, new Witness(partition, agent.image().claim().serial()));
  }

  private boolean isMissing(String name) {
    Witness witness = byName.get(name);
    return witness != null && witness.missing && isEvidence(name);
  }

  private boolean isEvidence(String name) {
    Witness witness = requireNonNull(byName.get(name));
    BucketClaim claim = agent.image().claim();
    return isOfThisTenure(name)
        && (witness.missing || claim.serial() <= witness.knownSinceSerial + RENEWALS)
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
  private boolean isOfThisTenure(String name) {
    return BucketLayout.tenureOf(name) == agent.image().claim().tenure();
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
