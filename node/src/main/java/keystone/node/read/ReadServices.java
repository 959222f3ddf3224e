package keystone.node.read;

import keystone.node.replica.NodeParts;
import keystone.runtime.Loop;
import keystone.wire.Receiver;

/** A node's {@link ReadService}s, one on each loop (R13). */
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
   * Returns what takes reads at the read address, on one more loop, which also helps the core loop.
   * Call it before the core loop is given any read.
   */
  public Receiver add(Loop readLoop) {
    ReadService reads = new ReadService(readLoop, this, false);
    core.addHelper(reads);
    return reads;
  }
}
