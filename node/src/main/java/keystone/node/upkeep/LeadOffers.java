package keystone.node.upkeep;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.replica.WarmthWait;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;

/**
 * Tells the directory when this node is warm for a partition that it ought to lead, and does not
 * (P8c). Reads follow the primary, and a traversal meets so many partitions that a few cold ones
 * would set its p99. Call it on the node's loop only.
 */
public final class LeadOffers {
  private static final int REPEAT_TICKS = 5;

  private final NodeParts node;
  private final NodeAgent agent;
  private final BooleanSupplier bucketOutOfReach;
  private final BitSet led = new BitSet();

  /** For each partition that this process has led and is to lead again, what it served last. */
  private final Map<Integer, Manifest> lastServed = new HashMap<>();

  private Map<Integer, Offer> offers = Map.of();
  private List<Placement> reviewedPlacements = List.of();
  private List<Replica> reviewedCopies = List.of();

  private static final class Offer {
    final WarmthWait wait;
    int warmTicks;

    Offer(WarmthWait wait) {
      this.wait = wait;
    }
  }

  public LeadOffers(NodeParts node, NodeAgent agent, BooleanSupplier bucketOutOfReach) {
    this.bucketOutOfReach = bucketOutOfReach;
    this.node = node;
    this.agent = agent;
  }

  /**
   * Makes and repeats the offers that are due.
   *
   * @param warming whether proxies are being told to pass this whole node over
   */
  public void tick(boolean warming) {
    if (offers.isEmpty() && !hasNews()) {
      return;
    }
    Map<Integer, Offer> standing = new HashMap<>();
    for (Replica replica : node.replicas().all()) {
      Placement placement = agent.image().placement(replica.partition());
      noteRole(replica, placement);
      if (replica.copy() != null && isNextToLead(placement)) {
        Offer offer = offers.get(replica.partition());
        offer = offer == null ? new Offer(new WarmthWait(node, replica, bucketOutOfReach)) : offer;
        standing.put(replica.partition(), offer);
        if (!warming && isDue(offer, replica) && offer.warmTicks++ % REPEAT_TICKS == 0) {
          agent.send(new PartitionRequest.OfferToLead(placement.partition(), placement.epoch()));
        }
      }
    }
    offers = standing;
    reviewedPlacements = agent.image().placements();
    reviewedCopies = node.replicas().all();
  }

  /**
   * No cache fills during an outage of the bucket, so only a node that has served the partition can
   * be warmer than its primary then, and it is unless it lacks newer objects.
   */
  private boolean isDue(Offer offer, Replica replica) {
    boolean hasWaited = offer.wait.isOver();
    if (!bucketOutOfReach.getAsBoolean()) {
      return hasWaited;
    }
    Manifest served = lastServed.get(replica.partition());
    Partition data = replica.heldCopy().data();
    return served != null && (served.equals(data.manifest()) || node.store().isWarm(data));
  }

  private void noteRole(Replica replica, Placement placement) {
    int partition = replica.partition();
    boolean leads = placement.primary().incarnation() == agent.incarnation();
    if (leads || replica.copy() == null || placement.targets().getFirst() != agent.node()) {
      lastServed.remove(partition);
    } else if (led.get(partition)) {
      lastServed.put(partition, replica.heldCopy().data().manifest());
    }
    led.set(partition, leads);
  }

  @SuppressWarnings("ReferenceEquality") // Each list is replaced when it changes.
  private boolean hasNews() {
    return reviewedPlacements != agent.image().placements()
        || reviewedCopies != node.replicas().all();
  }

  private boolean isNextToLead(Placement placement) {
    if (placement.targets().getFirst() != agent.node()
        || placement.primary().node() == agent.node()) {
      return false;
    }
    CopyId mine = placement.copyOn(agent.node());
    return mine != null && mine.incarnation() == agent.incarnation();
  }
}
