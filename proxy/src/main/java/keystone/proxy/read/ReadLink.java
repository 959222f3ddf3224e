package keystone.proxy.read;

import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.PeerHealth;

/** One loop's connection to one storage process's read address, and what it knows of that node. */
final class ReadLink {
  final NodeInfo node;
  final Network.Link peer;
  final PeerHealth health;
  final Receiver receiver;

  /** Requests that have been sent and not yet answered or abandoned. */
  int outstanding;

  /** Requests that will leave together at the end of this turn. */
  int batched;

  /** Until then it is asked through no relay. */
  long directUntilNanos;

  boolean resident = true;

  /** The node has just started, and said with its last answer that its caches are still filling. */
  boolean warming;

  /** It has said so since its last answer. */
  boolean saidWarming;

  ReadLink(NodeInfo node, Network.Link peer, PeerHealth health, Receiver receiver) {
    this.node = node;
    this.peer = peer;
    this.health = health;
    this.receiver = receiver;
  }
}
