package keystone.proxy.locate;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.model.catalog.Index;
import keystone.model.io.ByteReader;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.NodeInfo;
import keystone.wire.locate.LocatorRing;
import keystone.wire.locate.Refresh;
import keystone.wire.storage.StorageTags;

/**
 * Has locators gather the values that this process does not know, or is about to forget (N3). No
 * answer depends on it. Call it on its loop only.
 */
public final class Refresher {
  /** With few writes, a generation ends after about the time in which they are flushed. */
  private static final int REVIEWS_PER_GENERATION = 600;

  private final Network network;
  private final DirectoryAccess directory;
  private final RecentValues recent;
  private final Map<Address, Network.Link> links = new HashMap<>();
  private final BitSet done = new BitSet();
  private LocatorRing ring = new LocatorRing(List.of());
  private Goal pursued = new Goal(List.of(), List.of());
  private Goal reviewed = pursued;
  private long serial;
  private long reviews;

  /** What these processes of the ring should have. */
  private record Goal(List<Refresh.Wish> wishes, List<Long> processes) {}

  public Refresher(Network network, DirectoryAccess directory, RecentValues recent) {
    this.network = network;
    this.directory = directory;
    this.recent = recent;
  }

  /**
   * To be called about twice a second, on one of the process's loops. While a bulk load keeps
   * moving the goal and nothing is looked up, locators are left alone.
   */
  public void review() {
    if (++reviews % REVIEWS_PER_GENERATION == 0) {
      recent.age();
    }
    Goal goal = goal();
    recent.sizeFor(goal.processes.size());
    if (recent.takeDemand() || goal.equals(reviewed)) {
      pursue(goal);
    }
    reviewed = goal;
  }

  /** Asks the locators that may be behind, and returns whether there are none. */
  public boolean refresh() {
    return pursue(goal());
  }

  private Goal goal() {
    ClusterImage image = directory.latestImage();
    ring = ring.at(image);
    return new Goal(
        image.catalog().indexes().stream()
            .filter(Index::selective)
            .map(index -> new Refresh.Wish(index.id(), recent.dueThrough(index.id())))
            .toList(),
        ring.members().stream().map(NodeInfo::process).toList());
  }

  private boolean pursue(Goal goal) {
    if (!goal.equals(pursued)) {
      pursued = goal;
      serial++;
      done.clear();
    }
    // In this order: the version has the goal's indexes, and the image is no older than it.
    long version = directory.latestVersion();
    long imageVersion = directory.latestImage().version();
    List<NodeInfo> behind =
        goal.wishes.isEmpty()
            ? List.of()
            : ring.members().stream().filter(node -> !done.get(node.id())).toList();
    for (NodeInfo node : behind) {
      links
          .computeIfAbsent(node.coreAddress(), address -> network.connect(address, this::receive))
          .send(new Refresh(serial, node.process(), version, imageVersion, goal.wishes));
    }
    return behind.isEmpty();
  }

  private void receive(Peer from, int tag, ByteReader body) {
    if (tag == StorageTags.REFRESH_DONE) {
      Refresh.Done reply = Refresh.Done.read(body);
      if (reply.serial() == serial) {
        done.set(reply.node());
      }
    }
  }
}
