package keystone.proxy.read;

import java.util.function.Function;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Receiver;
import keystone.wire.directory.NodeInfo;
import keystone.wire.health.PeerHealth;

/**
 * One loop's two ways to one storage process, and what it knows of that node. Short reads take the
 * connection to the core address, and so share packets with writes. The rest go to the read address
 * (R13).
 */
final class ReadLink {
  /** With this much unsent, a large write is using the connection to the core address. */
  private static final long CROWDED_BYTES = 256 << 10;

  final NodeInfo node;
  final PeerHealth health;
  final Way core;
  final Way reads;

  /** Requests that have been sent and not yet answered or abandoned. */
  int outstanding;

  /** Requests that will leave together at the end of this turn. */
  int batched;

  boolean resident = true;

  /** The node has just started, and said with its last answer that its caches are still filling. */
  boolean warming;

  /** It said with its last answer that its core loop has no time for reads. */
  boolean busy;

  /** One connection. The node takes requests in order only within one. */
  final class Way {
    final Network.Link peer;

    // What the node has said since its last answer.
    boolean saidWarming;
    boolean saidBusy;

    private long lastSent;

    /** It owes no answer to a request with this number or a lower one. */
    private long settled;

    private Way(Network network, Address address, Function<Way, Receiver> receivers) {
      peer = network.connect(address, receivers.apply(this));
    }

    ReadLink link() {
      return ReadLink.this;
    }

    void sent(long requestId, long nowNanos) {
      settled = owesAnswer() ? settled : requestId - 1;
      lastSent = Math.max(lastSent, requestId);
      health.sent(requestId, nowNanos);
    }

    /** An answer settles no request that the other way still owes. */
    void answered(long requestId, long nowNanos) {
      settled = Math.max(settled, requestId);
      health.answered(Math.min(core.settledThrough(), reads.settledThrough()), nowNanos);
    }

    boolean owesAnswer() {
      return settled < lastSent;
    }

    private long settledThrough() {
      return owesAnswer() ? settled : Long.MAX_VALUE;
    }
  }

  ReadLink(NodeInfo node, Network network, PeerHealth health, Function<Way, Receiver> receivers) {
    this.node = node;
    this.health = health;
    core = new Way(network, node.coreAddress(), receivers);
    reads = new Way(network, node.readAddress(), receivers);
  }

  Way forShortReads() {
    return busy || core.peer.backlogBytes() >= CROWDED_BYTES ? reads : core;
  }

  /** The node no longer owes an answer to anything that has been sent. */
  void forgive() {
    core.settled = core.lastSent;
    reads.settled = reads.lastSent;
    health.forgive();
  }

  void close() {
    core.peer.close();
    reads.peer.close();
  }
}
