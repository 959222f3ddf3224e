package keystone.directory.client;

import java.util.ArrayList;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Standstill;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the directory's leader. Only a leader answers nodes and operators, so there is no
 * redirect: a message goes to the member that last answered, or to all of them after a silence.
 */
final class LeaderLink implements Receiver {
  private final List<Network.Link> members = new ArrayList<>();
  private final Receiver receiver;
  private @Nullable Peer leader;

  LeaderLink(Network network, List<Address> addresses, Receiver receiver) {
    this.receiver = receiver;
    for (Address address : addresses) {
      members.add(network.connect(address, this));
    }
  }

  void send(Message message) {
    if (leader != null) {
      leader.send(message);
    } else {
      members.forEach(member -> member.send(message));
    }
  }

  /** Sends to every member until one answers. */
  void doubtLeader() {
    leader = null;
  }

  void close() {
    members.forEach(Network.Link::close);
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    if (tag != Standstill.TAG) {
      leader = from;
    }
    receiver.receive(from, tag, body);
  }

  @Override
  public void arriving(Peer from) {
    receiver.arriving(from);
  }

  @Override
  public void disconnected(Peer peer) {
    if (peer.equals(leader)) {
      leader = null;
      receiver.disconnected(peer);
    }
  }
}
