package keystone.node.upkeep;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.directory.client.NodeAgent;
import keystone.node.replica.Agenda;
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

  private final Agenda agenda;
  private Map<Integer, Offer> offers = Map.of();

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
    this.agenda = node.replicas().agendas().addIgnoringWrites("offers to lead", this::dueAt);
  }

  /**
   * Makes and repeats the offers that are due.
   *
   * @param warming whether proxies are being told to pass this whole node over
   */
  public void tick(boolean warming) {

    Map<Integer, Offer> standing = new HashMap<>();
    for (int partition : agenda.due()) {
      Replica replica = node.replicas().get(partition);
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
    if (!mayLeadAgain(replica, placement)) {
      lastServed.remove(partition);
    } else if (led.get(partition)) {
      lastServed.put(partition, replica.heldCopy().data().manifest());
    }
    led.set(partition, leads(placement));
  }

  private long dueAt(int partition) {
    Replica replica = node.replicas().get(partition);
    Placement placement = agent.image().placement(partition);
    return Agenda.nowIf(
        led.get(partition) != leads(placement)
            || (lastServed.containsKey(partition) && !mayLeadAgain(replica, placement))
            || (replica.copy() != null && isNextToLead(placement)));
  }

  private boolean leads(Placement placement) {
    return placement.primary().incarnation() == agent.incarnation();
  }

  private boolean mayLeadAgain(Replica replica, Placement placement) {
    return !leads(placement)
        && replica.copy() != null
        && placement.targets().getFirst() == agent.node();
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
