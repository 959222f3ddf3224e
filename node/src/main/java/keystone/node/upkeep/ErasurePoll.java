package keystone.node.upkeep;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.io.ByteReader;
import keystone.runtime.Fiber;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.BucketResidue;
import keystone.wire.storage.ErasureReport;
import org.jspecify.annotations.Nullable;

/**
 * Has every node erase what was deleted by a version, and waits until that is true (X3). It keeps
 * asking, so nodes may restart and partitions move meanwhile. It runs in an operator's process.
 */
public final class ErasurePoll {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(250);

  private final Network network;
  private final Supplier<ClusterImage> images;
  private final Set<String> skipped;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private final Map<Integer, ErasureReport> reports = new HashMap<>();
  private final BitSet scrubbed = new BitSet();
  private final BitSet swept = new BitSet();
  private final List<Expiry> cutoffs;
  private long version;
  private boolean allPurged;
  private boolean allErased;
  private @Nullable BucketResidue residue;

  /**
   * Makes a poll that has asked nothing yet.
   *
   * @param skipped the names of nodes that are gone for good
   */
  public ErasurePoll(
      Network network, Supplier<ClusterImage> images, long version, Set<String> skipped) {
    this.network = network;
    this.images = images;
    Catalog catalog = images.get().catalog();
    this.version = Math.max(version, catalog.version());
    this.cutoffs =
        catalog.timeProperties().stream()
            .flatMap(time -> Stream.ofNullable(catalog.expiry(time.type(), Long.MAX_VALUE)))
            .toList();
    this.skipped = skipped;
  }

  /**
   * Blocks the calling fiber until all is done.
   *
   * @param waiting is told, several times a second, one thing that remains. It may throw to give up
   */
  public void run(Consumer<String> waiting) {
    poll(waiting, this::remaining);
  }

  private void poll(
      Consumer<String> waiting,
      BiFunction<ClusterImage, List<NodeInfo>, Optional<String>> remaining) {
    try {
      while (true) {
        ClusterImage image = images.get();
        List<NodeInfo> nodes =
            image.nodes().stream().filter(node -> !skipped.contains(node.name())).toList();
        ask(image, nodes);
        Fiber.sleep(ROUND_NANOS);
        Optional<String> left = remaining.apply(image, nodes);
        if (left.isEmpty()) {
          return;
        }
        waiting.accept(left.get());
      }
    } finally {
      links.values().forEach(Network.Link::close);
    }
  }

  /**
   * As {@link #run}, but only until no partition's latest version holds anything deleted. A
   * checkpoint that is taken afterwards is clean (K9).
   */
  public void awaitRewrites(Consumer<String> waiting) {
    poll(waiting, (_, nodes) -> obstacle(nodes, Set.of("", Erasure.KEEPS_A_VERSION)));
  }

  /** How many deleted objects an upload that was never answered may yet bring back for a moment. */
  public int mayReturn() {
    return reports.values().stream().mapToInt(ErasureReport::mayReturn).sum();
  }

  /** In how many partitions an earlier primary may have left such an upload, unknown to all. */
  public int youngTerms() {
    return reports.values().stream().mapToInt(ErasureReport::youngTerms).sum();
  }

  /** What the store may keep of the deleted objects. Call it once {@link #run} has returned. */
  public BucketResidue residue() {
    return Objects.requireNonNull(residue);
  }

  private Optional<String> remaining(ClusterImage image, List<NodeInfo> nodes) {
    Optional<String> left = leftToErase(image, nodes);
    allErased = left.isEmpty();
    return allErased && residue == null ? Optional.of("asking the store what it keeps") : left;
  }

  private Optional<String> obstacle(List<NodeInfo> nodes, Set<String> ignored) {
    for (NodeInfo node : nodes) {
      ErasureReport report = reports.get(node.id());
      if (!scrubbed.get(node.id()) && (report == null || !node.alive())) {
        return Optional.of(node.name() + (node.alive() ? " has not answered" : " is down"));
      }
      if (!scrubbed.get(node.id()) && report != null && !ignored.contains(report.obstacle())) {
        return Optional.of(node.name() + " " + report.obstacle());
      }
    }
    return Optional.empty();
  }

  private Optional<String> leftToErase(ClusterImage image, List<NodeInfo> nodes) {
    Optional<String> obstacle = obstacle(nodes, Set.of(""));
    if (obstacle.isPresent()) {
      return obstacle;
    }
    allPurged = true;
    int unswept = image.partitionCount() - swept.cardinality();
    return nodes.stream()
        .filter(node -> !scrubbed.get(node.id()))
        .map(node -> node.name() + " is clearing its log and disk cache")
        .findFirst()
        .or(() ->
            unswept == 0
                ? Optional.empty()
                : Optional.of(unswept + " partitions have old objects to delete"));
  }

  private void ask(ClusterImage image, List<NodeInfo> nodes) {
    Map<Integer, List<Integer>> toSweep =
        IntStream.range(0, allPurged ? image.partitionCount() : 0)
            .filter(partition -> !swept.get(partition))
            .boxed()
            .collect(Collectors.groupingBy(each -> image.placement(each).primary().node()));
    // Only nodes have the bucket's credentials.
    int surveyor = allErased ? image.placement(0).primary().node() : -1;
    // One that is down may be running for the cluster of which this is a copy (W15).
    for (NodeInfo node : nodes.stream().filter(NodeInfo::alive).toList()) {
      int[] partitions =
          toSweep.getOrDefault(node.id(), List.of()).stream().mapToInt(Integer::intValue).toArray();
      links
          .computeIfAbsent(node.coreAddress(), at -> network.connect(at, this::receive))
          .send(
              new ErasureReport.Request(
                  node.process(), version, cutoffs, allPurged, partitions, node.id() == surveyor));
    }
  }

  private void receive(Peer from, int tag, ByteReader body) {
    ErasureReport report = ErasureReport.read(body);
    if (report.version() > version) {
      // Nodes work for the latest poll that they know of, and its outcome includes this one's.
      version = report.version();
      allPurged = false;
      allErased = false;
      residue = null;
      reports.clear();
      scrubbed.clear();
      swept.clear();
    }
    if (report.node() >= 0 && report.version() == version) {
      reports.put(report.node(), report);
      scrubbed.set(report.node(), scrubbed.get(report.node()) || report.scrubbed());
      IntStream.of(report.swept()).forEach(swept::set);
      if (report.residue() != null) {
        residue = report.residue();
      }
    }
  }
}
