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
import keystone.blob.Priority;
import keystone.blob.Retries;
import keystone.blob.Urgency;
import keystone.blob.claim.Markers;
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
 * from the bucket itself, one object a tick. Call it on the node's loop only.
 */
public final class ObjectAudit {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectAudit.class);
  private static final Urgency PROMPT = new Urgency(Priority.BACKGROUND, 5000);
  private static final int SAMPLE_OBJECTS = 32;
  private static final int MAX_SUSPECTS = 64;

  private record Stored(int partition, String name, long sizeBytes) {}

  private final NodeParts node;
  private final NodeAgent agent;
  private final BlobStore origin;
  private final long roundNanos;
  private final Set<String> suspects = new HashSet<>();
  private final ArrayDeque<Stored> queue = new ArrayDeque<>();
  private final SortedMap<String, Stored> missing = new TreeMap<>();
  private int nextPartition = Integer.MAX_VALUE;
  private boolean begun;
  private long roundStartNanos;
  private boolean probing;

  public ObjectAudit(NodeParts node, NodeAgent agent, BlobStore blobs) {
    this.node = node;
    this.agent = agent;
    this.origin = blobs.origin();
    roundNanos = 2 * node.settings().deletionGrace().toNanos();
    roundStartNanos = node.loop().nowNanos();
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

  public void tick() {
    if (probing) {
      return;
    }
    if (!suspects.isEmpty() && queue.size() < MAX_SUSPECTS) {
      everything().filter(object -> suspects.contains(object.name)).forEach(queue::addFirst);
      suspects.clear();
    }
    if (queue.isEmpty()) {
      takeNextPartition();
    }
    Stored next = queue.poll();
    if (next != null) {
      probing = true;
      exists(next)
          .whenCompleteAsync(
              (found, failure) -> {
                probing = false;
                if (failure == null) {
                  record(next, found);
                }
              },
              node.loop());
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

  private void takeNextPartition() {
    long now = node.loop().nowNanos();
    int count = agent.image().partitionCount();
    boolean early = begun ? !missing.isEmpty() : holdsAllItsPartitions();
    if (nextPartition >= count && (early || now - roundStartNanos >= roundNanos)) {
      begun = true;
      nextPartition = 0;
      roundStartNanos = now;
    }
    for (; queue.isEmpty() && nextPartition < count; nextPartition++) {
      boolean led = agent.image().placement(nextPartition).primary().node() == agent.node();
      if (led || !missing.isEmpty()) {
        objectsOf(nextPartition)
            .filter(object -> led || missing.containsKey(object.name))
            .forEach(queue::add);
      }
    }
  }

  private void record(Stored object, boolean found) {
    if (found || !isNeeded(object)) {
      missing.remove(object.name);
    } else if (missing.put(object.name, object) == null) {
      LOG.error(
          "The bucket lacks all or part of {}, which partition {} needs",
          object.name,
          object.partition);
    }
  }

  private CompletableFuture<Boolean> exists(Stored object) {
    return hasByte(object.name, object.sizeBytes - 1);
  }

  /** Asks the bucket itself. The future fails if that does not answer. */
  CompletableFuture<Boolean> hasByte(String name, long offset) {
    return Markers.found(
            Retries.ifThrottled(node.loop(), () -> origin.get(name, offset, 1, PROMPT)))
        .thenApply(Optional::isPresent);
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
