package keystone.directory.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogDifference;
import keystone.model.catalog.CatalogTrail;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.io.Level;
import keystone.runtime.Loop;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Encodes image deltas, once for all the clients that are at the same version.
 *
 * <p>It keeps the latest placements in order, so that a client just behind costs no pass over every
 * partition, and gives the whole image to any that is further back. Large deltas are paced: a
 * thousand nodes that needed one at once would stall the leader for seconds, and it would then
 * suspect them all.
 */
final class Deltas {
  static final byte[] NONE = new byte[0];
  private static final int REMEMBERED = 8_192;
  private static final int FEW_CHANGES = 128;
  private static final long NANOS_PER_BYTE = 10;
  private static final long BURST_NANOS = MILLISECONDS.toNanos(10);

  private final Loop loop;
  private final Map<Long, byte[]> byBase = new HashMap<>();
  private final CatalogTrail catalogs = new CatalogTrail();
  private final ArrayDeque<Placement> recent = new ArrayDeque<>();

  /** Every node, by its id, in the order of their latest changes. */
  private final SequencedMap<Integer, NodeInfo> nodes = new LinkedHashMap<>();

  private ClusterImage image;

  /** Every placement that changed after this version is in {@link #recent}. */
  private long recentSince;

  private long proxiesChangedAt;
  private long namesChangedAt;
  private long busyUntilNanos;

  Deltas(Loop loop, ClusterImage image) {
    this.loop = loop;
    this.image = image;
    proxiesChangedAt = image.version();
    namesChangedAt = image.version();
    busyUntilNanos = loop.nowNanos();
    rememberNodesChangedAfter(-1);
    remember(
        image.placements().stream()
            .sorted(Comparator.comparingLong(Placement::changedAt))
            .toList());
  }

  /** Follows one entry. */
  void advance(ClusterImage next, List<Placement> changed) {
    if (next.version() != image.version()) {
      proxiesChangedAt =
          next.knownProxies().equals(image.knownProxies()) ? proxiesChangedAt : next.version();
      followCatalog(next);
      ClusterImage last = image;
      image = next;
      if (!next.nodes().equals(last.nodes())) {
        rememberNodesChangedAfter(last.version());
      }
      byBase.clear();
      remember(changed);
    }
  }

  private void followCatalog(ClusterImage next) {
    Catalog last = image.catalog();
    if (next.catalog().version() != last.version()) {
      namesChangedAt = next.catalog().hasNamesOf(last) ? namesChangedAt : next.version();
      if (next.has(Level.FOURTH)) {
        catalogs.add(CatalogDifference.between(last, next.catalog()));
      }
    }
  }

  private @Nullable CatalogUpdate catalogSince(long baseVersion) {
    CatalogUpdate update = catalogs.between(baseVersion, image.catalog());
    return update instanceof CatalogUpdate.Whole(Catalog whole) && namesChangedAt <= baseVersion
        ? new CatalogUpdate.WithoutNames(whole.withNamesOf(Catalog.EMPTY))
        : update;
  }

  private void rememberNodesChangedAfter(long version) {
    image.nodes().stream()
        .filter(node -> node.changedAt() > version)
        .sorted(Comparator.comparingLong(NodeInfo::changedAt))
        .forEach(node -> nodes.putLast(node.id(), node));
  }

  private void remember(List<Placement> changed) {
    recent.addAll(changed);
    while (recent.size() > REMEMBERED) {
      recentSince = recent.remove().changedAt();
    }
  }

  /** Whether a client that needs the whole image has to ask again later. */
  boolean mustWait(long baseVersion) {
    return (baseVersion == 0 || baseVersion < recentSince) && isBusy();
  }

  /** As {@link #since}, but none for now if it is large and the leader has sent much lately. */
  byte[] pacedSince(long baseVersion) {
    return isBusy() && isLarge(baseVersion) ? NONE : since(baseVersion);
  }

  /** The same, with only some partitions' placements. */
  byte[] pacedSince(long baseVersion, Collection<Integer> partitions) {
    if (baseVersion >= image.version() || (isBusy() && manyNodesChanged(baseVersion))) {
      return NONE;
    }
    return charge(encode(baseVersion, partitions.stream().map(image::placement).toList()));
  }

  /** The version that the deltas lead to. */
  long version() {
    return image.version();
  }

  /** The encoded {@link ImageDelta} that a client at this version lacks, or {@link #NONE}. */
  byte[] since(long baseVersion) {
    if (baseVersion >= image.version()) {
      return NONE;
    }
    return charge(
        byBase.computeIfAbsent(baseVersion < recentSince ? 0 : baseVersion, this::encode));
  }

  private byte[] charge(byte[] delta) {
    long now = loop.nowNanos();
    busyUntilNanos = now + Math.max(0, busyUntilNanos - now) + delta.length * NANOS_PER_BYTE;
    return delta;
  }

  private boolean isBusy() {
    return busyUntilNanos - loop.nowNanos() > BURST_NANOS;
  }

  private boolean isLarge(long baseVersion) {
    return changedAfter(baseVersion).limit(FEW_CHANGES).count() == FEW_CHANGES
        || baseVersion < recentSince
        || manyNodesChanged(baseVersion);
  }

  private boolean manyNodesChanged(long baseVersion) {
    return nodesChangedAfter(baseVersion).size() >= FEW_CHANGES;
  }

  private List<NodeInfo> nodesChangedAfter(long baseVersion) {
    List<NodeInfo> changed = new ArrayList<>();
    for (NodeInfo node : nodes.sequencedValues().reversed()) {
      if (node.changedAt() <= baseVersion) {
        break;
      }
      changed.add(node);
    }
    return changed;
  }

  /** The latest first. */
  private Stream<Placement> changedAfter(long baseVersion) {
    return recent.reversed().stream().takeWhile(placement -> placement.changedAt() > baseVersion);
  }

  private byte[] encode(long baseVersion) {
    Collection<Placement> candidates =
        baseVersion < recentSince
            ? image.placements()
            : changedAfter(baseVersion)
                .mapToInt(Placement::partition)
                .sorted()
                .distinct()
                .mapToObj(image::placement)
                .toList();
    return encode(baseVersion, candidates);
  }

  private byte[] encode(long baseVersion, Collection<Placement> candidates) {
    List<NodeInfo> changed = nodesChangedAfter(baseVersion);
    changed.sort(Comparator.comparingInt(NodeInfo::id));
    return image
        .since(
            baseVersion,
            changed,
            candidates,
            proxiesChangedAt > baseVersion,
            catalogSince(baseVersion))
        .encode();
  }
}
