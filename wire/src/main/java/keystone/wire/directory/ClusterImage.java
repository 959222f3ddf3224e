package keystone.wire.directory;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.CatalogUpdate;
import keystone.model.io.Level;
import keystone.wire.Address;
import org.jspecify.annotations.Nullable;

/**
 * Routing and schema as of one version. Immutable, so any thread may read it. A new one is made
 * only when something in it changes, and shares the placements that did not.
 *
 * @param version the version of its latest change
 * @param clusterId random, and 0 before the first contact with the directory
 * @param nodes at their ids
 * @param placements at their partitions, and empty until the expected nodes have registered
 * @param knownProxies the live ones, and enough of those that are gone to show that there were any
 * @param expiredSessions those whose pending transactions are still being cleaned up
 * @param level the active format level (V2), or 0 before the cluster is founded
 * @param secret random, and never written to the bucket, so no restored cluster has it (K13). It is
 *     0 until a leader has logged it, at the third level
 */
public record ClusterImage(
    long version,
    long clusterId,
    List<NodeInfo> nodes,
    List<Placement> placements,
    Catalog catalog,
    List<KnownProxy> knownProxies,
    List<Long> expiredSessions,
    OwnerRecord ownerRecord,
    int level,
    long secret) {

  public static final ClusterImage EMPTY =
      new ClusterImage(
          0, 0, List.of(), List.of(), Catalog.EMPTY, List.of(), List.of(), OwnerRecord.NONE, 0, 0);

  /** Whether what a level brought is in force at this version. */
  public boolean has(Level gate) {
    return gate.isIn(level);
  }

  /** The Bolt addresses of the proxies that take clients. */
  public List<Address> proxies() {
    return KnownProxy.addresses(knownProxies, KnownProxy.Standing.SERVING);
  }

  /** How many those are. Every statement and tick asks, so it makes no list. */
  public int proxyCount() {
    int count = 0;
    for (KnownProxy proxy : knownProxies) {
      count += proxy.standing() == KnownProxy.Standing.SERVING ? 1 : 0;
    }
    return count;
  }

  public int partitionCount() {
    return placements.size();
  }

  public Placement placement(int partition) {
    return placements.get(partition);
  }

  public NodeInfo node(int id) {
    return nodes.get(id);
  }

  public @Nullable NodeInfo nodeNamed(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst().orElse(null);
  }

  /** Whether the copy's process is its node's latest, and is not suspected. */
  public boolean isAlive(CopyId copy) {
    return nodes.get(copy.node()).runs(copy);
  }

  /** Whether the copy is alive, on a node that is benched. */
  public boolean isBenched(CopyId copy) {
    return isAlive(copy) && nodes.get(copy.node()).isBenched();
  }

  /**
   * Names the copy's process in messages to it. No other process answers to this number: not a
   * later one of the node, nor one of another node or cluster that has taken over the address.
   */
  public long process(CopyId copy) {
    return nodes.get(copy.node()).processNonce() + copy.incarnation();
  }

  /** How many of the in-sync copies are alive. */
  public int liveCopies(Placement placement) {
    int count = 0;
    for (CopyId copy : placement.inSync()) {
      count += isAlive(copy) ? 1 : 0;
    }
    return count;
  }

  /** Whether any in-sync set names a copy of the node's latest process, suspected or not. */
  public boolean isInSync(NodeInfo node) {
    return placements.stream()
        .map(placement -> placement.copyOn(node.id()))
        .anyMatch(copy -> copy != null && copy.incarnation() == node.incarnation());
  }

  /** Whether every target has a live copy, and no other node has one. */
  public boolean isSettled(Placement placement) {
    for (CopyId copy : placement.inSync()) {
      if (!isAlive(copy) || !placement.targets().contains(copy.node())) {
        return false;
      }
    }
    return placement.inSync().size() == placement.targets().size();
  }

  /** Whether every target has a live copy. */
  public boolean hasArrived(Placement placement) {
    return placement.inSync().stream()
            .filter(copy -> isAlive(copy) && placement.targets().contains(copy.node()))
            .count()
        == placement.targets().size();
  }

  /** Whether a live copy is on a node that is to give it up. */
  public boolean isMoving(Placement placement) {
    for (CopyId copy : placement.inSync()) {
      if (!placement.targets().contains(copy.node()) && isAlive(copy)) {
        return true;
      }
    }
    return false;
  }

  /** What takes the image of any version from the given one on to this one. */
  public ImageDelta since(long baseVersion) {
    CatalogUpdate whole = catalog.version() > baseVersion ? new CatalogUpdate.Whole(catalog) : null;
    return since(baseVersion, nodes, placements, true, whole);
  }

  /**
   * The same, for a caller that knows which nodes and placements can have changed, whether the
   * proxies have, and how the catalog has.
   */
  public ImageDelta since(
      long baseVersion,
      Collection<NodeInfo> someNodes,
      Collection<Placement> somePlacements,
      boolean withProxies,
      @Nullable CatalogUpdate update) {
    return new ImageDelta(
        baseVersion,
        version,
        clusterId,
        someNodes.stream().filter(node -> node.changedAt() > baseVersion).toList(),
        somePlacements.stream().filter(placement -> placement.changedAt() > baseVersion).toList(),
        update,
        withProxies ? knownProxies : null,
        expiredSessions,
        ownerRecord,
        level,
        secret);
  }

  public ClusterImage withCatalog(Catalog other) {
    return new ClusterImage(
        version,
        clusterId,
        nodes,
        placements,
        other,
        knownProxies,
        expiredSessions,
        ownerRecord,
        level,
        secret);
  }

  /** Applies a delta, or returns this same image if the delta is no newer or leaves a gap. */
  public ClusterImage with(@Nullable ImageDelta delta) {
    if (delta == null || delta.version() <= version || delta.baseVersion() > version) {
      return this;
    }
    Catalog changed = delta.catalog() == null ? catalog : delta.catalog().applyTo(catalog);
    return new ClusterImage(
        delta.version(),
        delta.clusterId(),
        ChunkedList.overlay(nodes, delta.nodes(), NodeInfo::id),
        ChunkedList.overlay(placements, delta.placements(), Placement::partition),
        changed.version() == catalog.version() ? catalog : changed,
        Objects.requireNonNullElse(delta.proxies(), knownProxies),
        delta.expiredSessions(),
        delta.ownerRecord(),
        delta.level(),
        delta.secret());
  }
}
