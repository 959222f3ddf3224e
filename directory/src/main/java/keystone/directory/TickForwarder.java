package keystone.directory;

import java.util.HashMap;
import java.util.Map;
import keystone.model.io.ByteReader;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.directory.ForwardedReply;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.WrongLevel;

/**
 * A follower's way to carry the ticks of proxies that are cut off from the leader (T9). Each has a
 * connection of its own, so the leader sees a proxy like any other. Anything may be dropped.
 */
final class TickForwarder {
  private static final long MAX_BACKLOG_BYTES = 256 << 10;

  private final Network network;
  private final Map<Peer, Network.Link> byProxy = new HashMap<>();

  TickForwarder(Network network) {
    this.network = network;
  }

  void forward(Peer proxy, Tick tick, Address leader) {
    Network.Link link = byProxy.get(proxy);
    if (link == null || !link.address().equals(leader)) {
      forget(proxy);
      link = network.connect(leader, (_, tag, body) -> passBack(proxy, tag, body));
      byProxy.put(proxy, link);
    }
    if (link.backlogBytes() < MAX_BACKLOG_BYTES) {
      link.send(tick);
    }
  }

  void forget(Peer proxy) {
    Network.Link link = byProxy.remove(proxy);
    if (link != null) {
      link.close();
    }
  }

  private static void passBack(Peer proxy, int tag, ByteReader body) {
    if (tag == TickReply.TAG && proxy.backlogBytes() < MAX_BACKLOG_BYTES) {
      proxy.send(new ForwardedReply(TickReply.read(body)));
    } else if (tag == WrongLevel.TAG) {
      proxy.send(WrongLevel.read(body));
    }
  }
}
