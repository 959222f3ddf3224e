package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Registration;
import keystone.wire.directory.Slowness;
import org.jspecify.annotations.Nullable;

/** The storage nodes, their processes and their disks. */
public final class NodeTable {
  /** A data folder, and the first incarnation that ran on it. */
  private record Folder(long diskId, int sinceIncarnation) {}

  private final List<NodeInfo> nodes;
  private final List<Folder> folders;
  private final Holdings holdings = new Holdings();
  private int lastIncarnation;
  private @Nullable List<NodeInfo> published;

  NodeTable(List<NodeInfo> nodes) {
    this.nodes = new ArrayList<>(nodes);
    this.folders = new ArrayList<>();
    this.published = nodes;
    lastIncarnation = nodes.stream().mapToInt(NodeInfo::incarnation).max().orElse(0);
  }

  /** The highest that any process has been given. */
  public int lastIncarnation() {
    return lastIncarnation;
  }

  public Holdings holdings() {
    return holdings;
  }

  /** As they stand within the entry that is being applied. */
  List<NodeInfo> all() {
    return nodes;
  }

  boolean isAlive(CopyId copy) {
    return copy.node() >= 0 && copy.node() < nodes.size() && nodes.get(copy.node()).runs(copy);
  }

  boolean isBenched(int node) {
    return nodes.get(node).isBenched();
  }

  /** The copy that a node's process starts with. */
  CopyId firstCopyOn(int node) {
    return new CopyId(node, nodes.get(node).incarnation(), 0);
  }

  void register(Registration request, long version) {
    NodeInfo old =
        nodes.stream()
            .filter(node -> node.name().equals(request.profile().name()))
            .findFirst()
            .orElse(null);
    if (request.replaces() != (old == null ? 0 : old.incarnation())) {
      return;
    }
    int id = old == null ? nodes.size() : old.id();
    NodeInfo node =
        new NodeInfo(
            id,
            version,
            request.profile(),
            ++lastIncarnation,
            request.processNonce(),
            true,
            old != null && old.draining(),
            Slowness.NONE,
            request.levels(),
            old != null
                && old.inMaintenance()
                && old.profile().zone().equals(request.profile().zone()));
    Folder folder = new Folder(request.diskId(), lastIncarnation);
    if (old == null) {
      nodes.add(node);
      folders.add(folder);
    } else if (folders.get(id).diskId != folder.diskId) {
      folders.set(id, folder);
    }
    put(node);
  }

  void suspect(int incarnation, long version) {
    for (int id = 0; id < nodes.size(); id++) {
      if (nodes.get(id).incarnation() == incarnation) {
        update(id, false, nodes.get(id).draining(), Slowness.NONE, version);
      }
    }
  }

  void revive(int id, int incarnation, long version) {
    if (nodes.get(id).incarnation() == incarnation) {
      update(id, true, nodes.get(id).draining(), nodes.get(id).slowness(), version);
    }
  }

  void setDraining(int id, boolean draining, long version) {
    update(id, nodes.get(id).alive(), draining, nodes.get(id).slowness(), version);
  }

  /** Returns whether that process is alive, and is now benched. */
  boolean setSlowness(int id, int incarnation, Slowness slowness, long version) {
    NodeInfo node = nodes.get(id);
    if (!node.alive() || node.incarnation() != incarnation) {
      return false;
    }
    update(id, true, node.draining(), slowness, version);
    return slowness != Slowness.NONE;
  }

  private void update(int id, boolean alive, boolean draining, Slowness slowness, long version) {
    NodeInfo old = nodes.get(id);
    if (old.alive() != alive || old.draining() != draining || old.slowness() != slowness) {
      put(
          new NodeInfo(
              id,
              version,
              old.profile(),
              old.incarnation(),
              old.processNonce(),
              alive,
              draining,
              slowness,
              old.levels(),
              old.inMaintenance()));
    }
  }

  void maintain(@Nullable String zone, long version) {
    for (NodeInfo old : List.copyOf(nodes)) {
      if (old.inMaintenance() != old.failureDomain().equals(zone)) {
        put(
            new NodeInfo(
                old.id(),
                version,
                old.profile(),
                old.incarnation(),
                old.processNonce(),
                old.alive(),
                old.draining(),
                old.slowness(),
                old.levels(),
                !old.inMaintenance()));
      }
    }
  }

  private void put(NodeInfo node) {
    nodes.set(node.id(), node);
    published = null;
  }

  boolean changed() {
    return published == null;
  }

  List<NodeInfo> publish() {
    if (published == null) {
      published = List.copyOf(nodes);
    }
    return published;
  }

  /** Reads what the image does not hold. */
  void read(ByteReader in) {
    folders.addAll(in.readList(from -> new Folder(from.readLong(), from.readVarInt())));
  }

  void write(ByteWriter out) {
    out.writeList(
        folders,
        (folder, to) -> {
          to.writeLong(folder.diskId);
          to.writeVarInt(folder.sinceIncarnation);
        });
  }
}
