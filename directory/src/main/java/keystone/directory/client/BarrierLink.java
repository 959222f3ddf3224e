package keystone.directory.client;

import java.util.List;
import java.util.function.Consumer;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;

/**
 * Carries a command's requests for upload barriers to the leader (B8). Call it on the network's
 * loop.
 */
public final class BarrierLink {
  private final LeaderLink link;

  public BarrierLink(Network network, List<Address> members, Consumer<BarrierReply> listener) {
    link =
        new LeaderLink(
            network,
            members,
            (_, tag, body) -> {
              if (tag == BarrierReply.TAG) {
                listener.accept(BarrierReply.read(body));
              }
            });
  }

  /** They are few, so each goes to every member. */
  public void send(BarrierRequest request) {
    link.doubtLeader();
    link.send(request);
  }

  public void close() {
    link.close();
  }
}
