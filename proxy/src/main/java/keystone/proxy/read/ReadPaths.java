package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Supplier;
import keystone.proxy.cluster.Routing;
import keystone.runtime.Loop;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.health.HealthMonitor;
import keystone.wire.storage.Read;
import keystone.wire.storage.Relayed;
import org.jspecify.annotations.Nullable;

/**
 * Sends each of one loop's reads to one of its node's addresses (R13), or through a relay (R12).
 */
final class ReadPaths {
  /**
   * A read with more targets, or more items in its filters' lists, is worth a packet and a thread
   * of its own.
   */
  private static final int MAX_SHORT_ITEMS = 256;

  /** A node that was late behind a relay is judged without one for this long. */
  static final long DIRECT_NANOS = SECONDS.toNanos(5);

  private final Supplier<Routing> routing;
  private final HealthMonitor nodes;
  private final RelayChoice choice;
  private final Relays relays;
  private long reportedAtNanos;

  /**
   * @param nodes judges the nodes, whichever way their reads went
   * @param onRelayFailure is told that some relay is late or broken
   */
  ReadPaths(
      Loop loop,
      Network network,
      Supplier<Routing> routing,
      HealthMonitor nodes,
      RelayChoice choice,
      Runnable onRelayFailure) {
    this.routing = routing;
    this.nodes = nodes;
    this.choice = choice;
    relays = new Relays(loop, network, onRelayFailure);
    reportedAtNanos = loop.nowNanos();
  }

  /** Sends a part's request, perhaps for the second time, by the way that is best now. */
  void send(Part part, Read request, long nowNanos) {
    if (nowNanos - reportedAtNanos >= RelayChoice.PERIOD_NANOS) {
      int groups = relays.groupCount(routing.get().image().nodes());
      choice.report(nodes.usualDelayNanos(), nodes.owing() - groups, nowNanos);
      reportedAtNanos = nowNanos;
    }
    ReadLink link = part.share.link;
    part.way = isShort(part, request) ? link.forShortReads() : link.reads;
    part.relay = part.way.equals(link.core) ? relayFor(link, nowNanos) : null;
    part.relayedRequest = part.relay == null ? null : request;
    follow(part, request);
    part.way.sent(request.requestId(), nowNanos);
  }

  /** Sends a message the way that the part's request went. */
  static void follow(Part part, Message message) {
    ReadLink link = part.share.link;
    if (part.relay == null) {
      part.way.peer.send(message);
    } else {
      part.relay.wayFor(part.way.receiver).send(new Relayed(link.node.id(), message));
    }
  }

  /**
   * The fault may lie between the relay and the node, so the node is asked directly for a while.
   */
  static void noteLate(Part part, long nowNanos) {
    if (part.relay != null) {
      part.share.link.directUntilNanos = nowNanos + DIRECT_NANOS;
      part.relay.noteLateBehind(part.share.link.node, part.sentAtNanos, nowNanos);
    }
  }

  boolean isRelayed() {
    return choice.isRelayed();
  }

  /** Null if the node is to be asked directly. */
  Relays.@Nullable Relay relayFor(ReadLink link, long nowNanos) {
    if (!isRelayed() || !link.health.isHealthy() || nowNanos - link.directUntilNanos < 0) {
      return null;
    }
    Relays.Relay relay = relays.of(link.node, routing.get().image(), choice.session(), nowNanos);
    return relay == null || relay.isBypassed() || relay.node.id() == link.node.id() ? null : relay;
  }

  private static boolean isShort(Part part, Read request) {
    return !part.continues
        && part.within.length == 0
        && !request.background()
        && !request.spec().isScan()
        && request.ownChanges().isEmpty()
        && request.serials().length + request.spec().comparedItems() <= MAX_SHORT_ITEMS;
  }
}
