package keystone.node.bucket;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.blob.lease.LeaseTerms;
import keystone.blob.lease.PacedStore;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.wire.directory.CopyId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the objects that a current manifest names and the bucket lacks (B6). Caches would hide such
 * a loss until the last copy was gone, so it reads the last byte of each of its primaries' objects
 * from the bucket itself. A round takes an hour, or a minute after a start or a suspicion, but
 * reads at most one object a tick. Call it on the node's loop only.
 */
public final class ObjectAudit {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectAudit.class);

  /** How many times as long as a hurried round an ordinary one takes. */
  private static final int SLOWDOWN = 60;

  /** A node with fewer objects than this ends its round sooner. */
  private static final int MIN_READS_A_ROUND = 120;

  private static final int SAMPLE_OBJECTS = 32;
  private static final int MAX_SUSPECTS = 64;

  private record Stored(int partition, String name, long sizeBytes) {}

  private final NodeParts node;
  private final NodeAgent agent;
  private final PacedStore origin;
  private final long hurriedRoundNanos;
  private final Set<String> suspects = new HashSet<>();
  private final ArrayDeque<Stored> urgent = new ArrayDeque<>();
  private final SortedMap<String, Stored> missing = new TreeMap<>();
  private AuditRound<Stored> round = new AuditRound<>(0, _ -> false, _ -> List.of());
  private boolean begun;
  private int ownerEpoch;
  private boolean isNextHurried = true;
  private boolean isHurried;
  private long gapNanos;
  private long readAtNanos;
  private long roundStartNanos;
  private boolean probing;

  public ObjectAudit(NodeParts node, NodeAgent agent, BlobStore blobs) {
    this.node = node;
    this.agent = agent;
    origin =
        new PacedStore(
            blobs.origin(), node.loop(), LeaseTerms.ofNode(node.settings().bucketLease()));
    hurriedRoundNanos = 2 * node.settings().deletionGrace().toNanos();
    roundStartNanos = node.loop().nowNanos();
    readAtNanos = roundStartNanos;
  }

  /** The names of the missing objects, in order. */
  public List<String> missing() {
    missing.values().removeIf(object -> !isNeeded(object));
    return List.copyOf(missing.keySet());
  }

  /** A read did not find this object. It goes first, if a current manifest names it. */
  public void suspect(String name) {
    if (suspects.size() < MAX_SUSPECTS && !missing.containsKey(name)) {
      suspects.add(name);
    }
  }

  /** The bucket may have been replaced, so all objects are to be read soon. */
  void hurry() {
    isNextHurried = true;
  }

  public void tick() {
    if (probing) {
      return;
    }
    if (ownerEpoch != agent.image().ownerRecord().ownerEpoch()) {
      ownerEpoch = agent.image().ownerRecord().ownerEpoch();
      hurry();
    }
    if (!suspects.isEmpty() && urgent.size() < MAX_SUSPECTS) {
      everything().filter(object -> suspects.contains(object.name)).forEach(urgent::add);
      suspects.clear();
    }
    Stored next = urgent.isEmpty() ? nextInRound() : urgent.poll();
    if (next != null) {
      probing = true;
      readAtNanos = node.loop().nowNanos();
      exists(next)
          .whenComplete((found, failure) -> {
            probing = false;
            if (failure == null) {
              record(next, found);
            }
          });
    }
  }

  /** Whether this node knows of objects, or else knows that none of its partitions has any. */
  boolean canSample() {
    return everything().findAny().isPresent() || holdsAllItsPartitions();
  }

  private boolean holdsAllItsPartitions() {
    return agent.image().placements().stream()
        .filter(placement -> placement.targets().contains(agent.node()))
        .allMatch(placement -> currentCopy(placement.partition()) != null);
  }

  CompletableFuture<Optional<String>> firstMissingOfSample() {
    List<Stored> sample = everything().limit(SAMPLE_OBJECTS).toList();
    List<CompletableFuture<Boolean>> probes = sample.stream().map(this::exists).toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            IntStream.range(0, sample.size())
                .filter(at -> !probes.get(at).join())
                .mapToObj(at -> sample.get(at).name)
                .findFirst());
  }

  /** While any object is missing, rounds go at full speed, to find all and to see them return. */
  private @Nullable Stored nextInRound() {
    long now = node.loop().nowNanos();
    boolean early = begun ? !missing.isEmpty() : holdsAllItsPartitions();
    if ((round.hasEnded() && (early || now - roundStartNanos >= hurriedRoundNanos))
        || (begun && isNextHurried && !isHurried)) {
      begun = true;
      isHurried = isNextHurried;
      isNextHurried = false;
      round = new AuditRound<>(agent.image().partitionCount(), this::leads, this::toProbeOf);
      roundStartNanos = now;
    }
    if (missing.isEmpty() && now - readAtNanos < gapNanos && !(isHurried && round.isAtStart())) {
      return null;
    }
    Stored next = round.next();
    long reads = Math.max(MIN_READS_A_ROUND, round.expectedObjects());
    gapNanos = hurriedRoundNanos * (isHurried ? 1 : SLOWDOWN) / reads;
    return next;
  }

  private List<Stored> toProbeOf(int partition) {
    boolean led = leads(partition);
    return led || !missing.isEmpty()
        ? objectsOf(partition).filter(object -> led || missing.containsKey(object.name)).toList()
        : List.of();
  }

  private boolean leads(int partition) {
    return agent.image().placement(partition).primary().node() == agent.node();
  }

  private void record(Stored object, boolean found) {
    if (found || !isNeeded(object)) {
      missing.remove(object.name);
    } else if (missing.put(object.name, object) == null) {
      hurry();
      LOG.error(
          "The bucket lacks all or part of {}, which partition {} needs",
          object.name,
          object.partition);
    }
  }

  private CompletableFuture<Boolean> exists(Stored object) {
    return origin.hasByte(object.name, object.sizeBytes - 1);
  }

  private boolean isNeeded(Stored object) {
    return objectsOf(object.partition).anyMatch(object::equals);
  }

  private Stream<Stored> everything() {
    return IntStream.range(0, agent.image().partitionCount()).boxed().flatMap(this::objectsOf);
  }

  private Stream<Stored> objectsOf(int partition) {
    Copy copy = currentCopy(partition);
    return copy == null
        ? Stream.empty()
        : copy.latestManifest().objectSizes().entrySet().stream()
            .map(object -> new Stored(partition, object.getKey(), object.getValue()));
  }

  /** A copy that has fallen out of sync may name objects that were rightly deleted since. */
  private @Nullable Copy currentCopy(int partition) {
    CopyId own = agent.image().placement(partition).copyOn(agent.node());
    return own != null && own.incarnation() == agent.incarnation()
        ? node.replicas().get(partition).copy()
        : null;
  }
}
