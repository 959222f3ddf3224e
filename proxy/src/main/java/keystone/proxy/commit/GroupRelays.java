package keystone.proxy.commit;

import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.NodeInfo;
import org.jspecify.annotations.Nullable;

/** The relays that a loop's reads have chosen, whose packets its writes share (R12). */
public interface GroupRelays {
  /** Null if the node is to be reached directly. */
  @Nullable Peer relayTo(NodeInfo node, Receiver answers);
}
