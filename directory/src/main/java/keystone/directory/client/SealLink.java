package keystone.directory.client;

import java.util.List;
import java.util.function.Consumer;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.SealReply;
import keystone.wire.directory.SealRequest;

/** Carries a command's requests for seals to the leader (B8). Call it on the network's loop. */
public final class SealLink {
  private final LeaderLink link;

  public SealLink(Network network, List<Address> members, Consumer<SealReply> listener) {
    link =
        new LeaderLink(
            network,
            members,
            (_, tag, body) -> {
              if (tag == SealReply.TAG) {
                listener.accept(SealReply.read(body));
              }
            });
  }

  /** They are few, so each goes to every member. */
  public void send(SealRequest request) {
    link.doubtLeader();
    link.send(request);
  }

  public void close() {
    link.close();
  }
}
