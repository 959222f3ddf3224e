package keystone.node.read;

import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.wire.Receiver;

/** A node's {@link ReadService}s, one on each loop, and which of them helps which (R13). */
public final class ReadServices {
  final NodeParts node;
  final WarmUp warmUp;
  final CoreLoad load;
  final Refusals refusals = new Refusals();
  private final ReadService core;

  public ReadServices(NodeParts node, WarmUp warmUp, CoreLoad load) {
    this.node = node;
    this.warmUp = warmUp;
    this.load = load;
    core = new ReadService(node.loop(), this, true);
  }

  public Refusals refusals() {
    return refusals;
  }

  /** Takes the reads that come to the core address. */
  public Receiver core() {
    return core;
  }

  /**
   * Returns what takes reads at the read address, on one more loop. That loop helps the core loop,
   * and leaves long scans to the other. Call it before the core loop is given any read.
   */
  public Receiver add(Loop readLoop, Loop scanLoop) {
    ReadService reads = new ReadService(readLoop, this, false);
    reads.addHelper(new ReadService(scanLoop, this, false));
    core.addHelper(reads);
    return reads;
  }
}
