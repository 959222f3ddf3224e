package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keystone.directory.client.NodeAgent;
import keystone.model.io.ByteWriter;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.replica.Replicas;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.ClusterImage;
import keystone.wire.storage.PinnedManifests;

/**
 * Tells backups and checkpoints which objects make up this node's copies at a pinned version. Any
 * copy may, since it switches only to manifests that are replicated (F2). Call it on the node's
 * loop only.
 */
public final class PinnedManifestService {
  private static final int MAX_REPLY_BYTES = 1 << 20;

  private final Replicas replicas;
  private final Network network;
  private final NodeAgent agent;
  private final Pins pins;
  private final Map<Address, Network.Link> primaries = new HashMap<>();

  public PinnedManifestService(NodeParts node, Network network, NodeAgent agent, Pins pins) {
    this.replicas = node.replicas();
    this.network = network;
    this.agent = agent;
    this.pins = pins;
  }

  /** Gives the manifests that are ready, and has the others made. */
  public PinnedManifests answer(PinnedManifests.Request request) {
    long version = request.version();
    ClusterImage image = agent.image();
    List<PinnedManifests.Entry> found = new ArrayList<>();
    if (request.clusterId() != image.clusterId() || agent.incarnation() == 0) {
      return new PinnedManifests(version, found, false);
    }
    pins.await(version);
    Set<Integer> toPrompt = new TreeSet<>();
    boolean lost = false;
    int sizeBytes = 0;
    for (int partition : request.partitions()) {
      Replica replica = replicas.find(partition);
      Partition data = replica == null ? null : replica.inSync(image.placement(partition), agent);
      if (data == null) {
        continue;
      }
      Manifest pinned = data.manifest().pinnedAt(version);
      if (pinned == null) {
        lost |= data.manifest().version() > version;
        toPrompt.add(image.placement(partition).primary().node());
      } else if (sizeBytes < MAX_REPLY_BYTES) {
        ByteWriter out = new ByteWriter();
        pinned.write(out);
        found.add(new PinnedManifests.Entry(partition, out.toArray()));
        sizeBytes += out.size();
      }
    }
    toPrompt.remove(agent.node());
    toPrompt.forEach(node -> prompt(image.node(node).coreAddress(), request));
    return new PinnedManifests(version, found, lost);
  }

  /** The asker may be cut off from the primary, which alone can flush (A13). */
  private void prompt(Address primary, PinnedManifests.Request request) {
    primaries
        .computeIfAbsent(primary, _ -> network.connect(primary, (_, _, _) -> {}))
        .send(new PinnedManifests.Request(request.clusterId(), request.version(), new int[0]));
  }
}
