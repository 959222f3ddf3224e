package keystone.proxy.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import keystone.model.io.ByteWriter;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Routing;
import keystone.proxy.commit.CoreLinks.CoreLink;
import keystone.wire.Message;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.CopyId;
import keystone.wire.directory.Placement;
import keystone.wire.health.HedgeBudget;
import keystone.wire.storage.ForPrimary;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.Relayed;
import org.jspecify.annotations.Nullable;

/**
 * Gets one loop's prepares and outcomes to whichever node is each partition's primary by now. They
 * are idempotent, so any doubt is settled by sending again. While the way to a primary is silent,
 * they go through one of its backups (R10).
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

  private final DirectoryAccess directory;
  private final CoreLinks links;
  private final HedgeBudget hedges = new HedgeBudget();

  // What the last sweep went by.
  private @Nullable Routing sweptRouting;
  private long sweptTroubles;

  /** Since then, a message has been refused, or could not take the usual way. */
  private boolean troubled = true;

  private long troubledAtNanos;

  Primaries(CoreLinks links, DirectoryAccess directory) {
    this.links = links;
    this.directory = directory;
  }

  void send(Participant participant, ForPrimary message, long nowNanos) {
    participant.message = message;
    participant.answered = false;
    participant.resendAfterNanos = FIRST_RESEND_NANOS;
    Routing routing = directory.routing();
    Placement placement = routing.image().placement(participant.partition);
    transmit(participant, routing, placement, link(routing, placement), nowNanos);
  }

  /** The primary will not take the message yet, or the node is not the primary. */
  void refused(Participant participant, long retryNanos) {
    participant.resendAfterNanos = retryNanos;
    troubled = true;
    directory.refresh();
  }

  /**
   * Returns the age below which no commit has a resend due. While nothing goes wrong, that spares a
   * sweep nearly all of them.
   */
  long beginSweep(long nowNanos) {
    Routing routing = directory.routing();
    boolean rerouted = !routing.equals(sweptRouting);
    if (troubled || links.troubles() != sweptTroubles) {
      troubledAtNanos = nowNanos;
    }
    sweptRouting = routing;
    sweptTroubles = links.troubles();
    troubled = false;
    return rerouted || nowNanos - troubledAtNanos <= STALE_ROUTING_NANOS ? 0 : STALE_ROUTING_NANOS;
  }

  void resendIfDue(Participant participant, long nowNanos) {
    Routing routing = directory.routing();
    Placement placement = routing.image().placement(participant.partition);
    CoreLink link = link(routing, placement);
    long ageNanos = nowNanos - participant.sentAtNanos;
    boolean broke = link.breaks != participant.linkBreaks;
    troubled |= broke;
    if (broke || ageNanos > STALE_ROUTING_NANOS) {
      directory.refresh();
    }
    if (placement.term() != participant.term
        || (broke && ageNanos > AFTER_BREAK_NANOS)
        || (participant.onlyRelayed && !link.health.isLate())) {
      transmit(participant, routing, placement, link, nowNanos);
    } else if (ageNanos > participant.resendAfterNanos
        && link.peer.backlogBytes() < BACKLOG_BYTES) {
      participant.resendAfterNanos =
          Math.clamp(2 * participant.resendAfterNanos, FIRST_RESEND_NANOS, LAST_RESEND_NANOS);
      transmit(participant, routing, placement, link, nowNanos);
    } else if (link.health.isLate()
        && !participant.relayed
        && (link.health.isSlow() || hedges.hasRoom())) {
      hedges.countHedge();
      relay(participant, routing, link);
    }
  }

  private void transmit(
      Participant participant, Routing routing, Placement placement, CoreLink link, long nowNanos) {
    participant.sentAtNanos = nowNanos;
    participant.term = placement.term();
    participant.linkBreaks = link.breaks;
    participant.relayed = false;
    participant.onlyRelayed = false;
    troubled |= link.health.isLate();
    Message message = addressed(participant, routing.image(), placement);
    if (message == null) {
      return;
    }
    hedges.countRequest();
    participant.onlyRelayed =
        link.health.isLate()
            && relay(participant, routing, link)
            && !link.health.isDueProbe(nowNanos);
    if (participant.onlyRelayed) {
      return;
    }
    if (link.peer.backlogBytes() >= MAX_BACKLOG_BYTES) {
      participant.resendAfterNanos = 0;
      troubled = true;
      return;
    }
    boolean routine = participant.resendAfterNanos == FIRST_RESEND_NANOS && !link.health.isLate();
    if (routine && message instanceof Outcome) {
      link.peer.sendLazily(message);
    } else {
      link.peer.send(message);
      link.expectAnswer(nowNanos);
    }
  }

  /** Sends the message through a backup of its partition, and returns whether one would do. */
  private boolean relay(Participant participant, Routing routing, CoreLink direct) {
    participant.relayed = true;
    ClusterImage image = routing.image();
    Message message = addressed(participant, image, image.placement(participant.partition));
    if (message == null) {
      return false;
    }
    int primary = routing.primaryNode(participant.partition);
    int[] copies = routing.copies(participant.partition);
    for (int at = 0; at < copies.length; at += 2) {
      CoreLink via = links.to(routing.node(copies[at]));
      // A large message may be the very reason why its primary is late.
      if (copies[at] != primary
          && !via.health.isLate()
          && via.peer.backlogBytes() < BACKLOG_BYTES
          && (direct.health.isBroken() || bytesOf(message) < BACKLOG_BYTES)) {
        via.peer.send(new Relayed(primary, message));
        return true;
      }
    }
    return false;
  }

  /**
   * The message for the primary's process, or null while that is down. It may then be running for
   * the cluster of which this one is a copy (W15).
   */
  private static @Nullable Message addressed(
      Participant participant, ClusterImage image, Placement placement) {
    CopyId primary = placement.primary();
    return image.isAlive(primary)
        ? requireNonNull(participant.message).addressedTo(image.process(primary))
        : null;
  }

  private static long bytesOf(Message message) {
    ByteWriter out = ByteWriter.forMeasuring();
    message.write(out);
    return out.size();
  }

  private CoreLink link(Routing routing, Placement placement) {
    return links.to(routing.node(placement.primary().node()));
  }
}
