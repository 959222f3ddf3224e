package keystone.proxy.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.BiConsumer;
import keystone.model.io.ByteReader;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Routing;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.NodeInfo;
import keystone.wire.storage.Outcome;

/**
 * Gets one loop's prepares and outcomes to whichever node is each partition's primary by now. They
 * are idempotent, so any doubt is settled by sending again.
 */
final class Primaries {
  private static final long FIRST_RESEND_NANOS = MILLISECONDS.toNanos(250);
  private static final long LAST_RESEND_NANOS = SECONDS.toNanos(2);
  private static final long AFTER_BREAK_NANOS = MILLISECONDS.toNanos(20);

  /** A wait this long may be for a failover, which only a tick would reveal. */
  private static final long STALE_ROUTING_NANOS = MILLISECONDS.toNanos(100);

  /** With this much still unsent, a message that seems lost may only be queued. */
  private static final long BACKLOG_BYTES = 1 << 20;

  /** With this much unsent, a message waits here, since an overfull connection is dropped. */
  private static final long MAX_BACKLOG_BYTES = 16 << 20;

  private final Network network;
  private final DirectoryAccess directory;
  private final BiConsumer<Integer, ByteReader> replies;
  private final Int2ObjectOpenHashMap<CoreLink> links = new Int2ObjectOpenHashMap<>();

  Primaries(Network network, DirectoryAccess directory, BiConsumer<Integer, ByteReader> replies) {
    this.network = network;
    this.directory = directory;
    this.replies = replies;
  }

  void send(Participant participant, long nowNanos) {
    participant.answered = false;
    participant.resendAfterNanos = FIRST_RESEND_NANOS;
    Routing routing = directory.routing();
    transmit(participant, routing, link(routing, participant.partition), nowNanos);
  }

  /** The primary will not take the message yet, or the node is not the primary. */
  void refused(Participant participant, long retryNanos) {
    participant.resendAfterNanos = retryNanos;
    directory.refresh();
  }

  boolean hasNewPrimary(Participant participant) {
    return directory.routing().term(participant.partition) != participant.term;
  }

  void resendIfDue(Participant participant, long nowNanos) {
    Routing routing = directory.routing();
    CoreLink link = link(routing, participant.partition);
    long ageNanos = nowNanos - participant.sentAtNanos;
    boolean broke = link.breaks != participant.linkBreaks;
    if (broke || ageNanos > STALE_ROUTING_NANOS) {
      directory.refresh();
    }
    if (routing.term(participant.partition) != participant.term
        || (broke && ageNanos > AFTER_BREAK_NANOS)) {
      transmit(participant, routing, link, nowNanos);
    } else if (ageNanos > participant.resendAfterNanos
        && link.peer.backlogBytes() < BACKLOG_BYTES) {
      participant.resendAfterNanos =
          Math.clamp(2 * participant.resendAfterNanos, FIRST_RESEND_NANOS, LAST_RESEND_NANOS);
      transmit(participant, routing, link, nowNanos);
    }
  }

  private static void transmit(
      Participant participant, Routing routing, CoreLink link, long nowNanos) {
    participant.sentAtNanos = nowNanos;
    participant.term = routing.term(participant.partition);
    participant.linkBreaks = link.breaks;
    if (link.peer.backlogBytes() >= MAX_BACKLOG_BYTES) {
      participant.resendAfterNanos = 0;
      return;
    }
    try {
      if (participant.message instanceof Outcome) {
        link.peer.sendLazily(participant.message);
      } else {
        link.peer.send(participant.message);
      }
    } catch (IllegalArgumentException _) {
      participant.tooLarge = true;
    }
  }

  private CoreLink link(Routing routing, int partition) {
    NodeInfo node = routing.node(routing.primaryNode(partition));
    CoreLink link = links.get(node.id());
    if (link == null || link.incarnation != node.incarnation()) {
      if (link != null) {
        link.peer.close();
      }
      link = new CoreLink(node);
      links.put(node.id(), link);
    }
    return link;
  }

  private final class CoreLink implements Receiver {
    final int incarnation;
    final Network.Link peer;
    int breaks;

    CoreLink(NodeInfo node) {
      incarnation = node.incarnation();
      peer = network.connect(node.coreAddress(), this);
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      replies.accept(tag, body);
    }

    @Override
    public void disconnected(Peer broken) {
      breaks++;
    }
  }
}
