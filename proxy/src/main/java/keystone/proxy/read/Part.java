package keystone.proxy.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keystone.wire.storage.Read;
import org.jspecify.annotations.Nullable;

/**
 * One request to one node, for some of a read's targets.
 *
 * <p>A part that is slow is hedged by child parts, which between them cover the same targets. The
 * first answer in such a tree cancels its own ancestors and descendants, which are exactly the
 * parts that overlap it. That is what keeps a target from being answered twice.
 */
final class Part {
  /**
   * A read with more targets, or more items in its filters' lists, is worth a packet and a thread
   * of its own.
   */
  private static final int MAX_SHORT_ITEMS = 256;

  static final byte[] FROM_THE_START = {};
  static final int[] NO_NODES = {};

  final HopRead read;
  final ReplicaChooser.Share share;

  /** Where the first target's rows go on, if an earlier chunk held some of them. */
  final byte[] within;

  /** The nodes that have already refused or failed these targets. */
  final int[] failedNodes;

  final @Nullable Part parent;

  /** Its replica was chosen before the statement's version had come, so it may not read at that. */
  boolean early;

  /** 0 unless the part is in flight. */
  long requestId;

  long sentAtNanos;

  /** It asks for what did not fit into an earlier reply. */
  boolean continues;

  /** The way that its request took. */
  ReadLink.Way way;

  /** How long it may take on a node that is alive, before it is hedged. */
  long patienceNanos;

  /** The nodes that have refused its hedges since it was last overdue. */
  int[] refusers = NO_NODES;

  /** Its node has said that it must wait. */
  boolean setAside;

  /** It has waited so for long enough to count as a cold read. */
  boolean knownCold;

  /** It went back to an unhealthy primary from a standby that was cold. */
  boolean fromStandby;

  private @Nullable List<Part> hedges;

  Part(
      HopRead read,
      ReplicaChooser.Share share,
      byte[] within,
      int[] failedNodes,
      @Nullable Part parent,
      long patienceNanos) {
    this.read = read;
    this.share = share;
    this.way = share.link.reads;
    this.within = within;
    this.failedNodes = failedNodes;
    this.parent = parent;
    this.patienceNanos = patienceNanos;
    if (parent != null) {
      if (parent.hedges == null) {
        parent.hedges = new ArrayList<>();
      }
      parent.hedges.add(this);
    }
  }

  /** Whether its request may take the connection of the writes (R13). */
  boolean isShort(Read request) {
    return !continues
        && within.length == 0
        && !request.background()
        && !request.spec().isScan()
        && request.ownChanges().isEmpty()
        && request.serials().length + request.spec().comparedItems() <= MAX_SHORT_ITEMS;
  }

  /** Whether these targets have been asked of no other node. */
  boolean isOriginal() {
    return parent == null && hedges == null && failedNodes.length == 0 && refusers.length == 0;
  }

  /** Whether no other node is worth asking, since the standby still has the request. */
  boolean isLastResort() {
    return fromStandby && parent != null && parent.requestId != 0;
  }

  boolean isHedged() {
    return hedges != null;
  }

  /** A hedge was refused, so it starts to wait out its patience again. */
  void forgetHedges(int refuser, long nowNanos) {
    hedges = null;
    refusers = with(refusers, refuser);
    sentAtNanos = nowNanos;
  }

  List<Part> hedges() {
    return hedges == null ? List.of() : hedges;
  }

  int[] failedNodesAndOwn() {
    return with(failedNodes, share.link.node.id());
  }

  /** The nodes that are not worth a hedge. */
  int[] triedNodes() {
    return with(failedNodesAndOwn(), refusers);
  }

  private static int[] with(int[] nodes, int... more) {
    int[] all = Arrays.copyOf(nodes, nodes.length + more.length);
    System.arraycopy(more, 0, all, nodes.length, more.length);
    return all;
  }
}
