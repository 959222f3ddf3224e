package keystone.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.ClusterImage;
import keystone.wire.flow.FlowControl;
import keystone.wire.storage.Relayed;
import keystone.wire.storage.StorageTags;

/**
 * Carries writes between a proxy and a primary that it cannot reach (R10). It also carries reads,
 * which only proxies of level 2 send this way. It keeps only the way back, and may drop anything:
 * the proxy sends again. For one loop.
 */
final class Relay {
  private static final long IDLE_NANOS = SECONDS.toNanos(10);
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private final Loop loop;
  private final Network network;
  private final Supplier<ClusterImage> image;
  private final Map<Ends, Route> routes = new HashMap<>();

  private record Ends(Peer proxy, Address node) {}

  Relay(Loop loop, Network network, Supplier<ClusterImage> image) {
    this.loop = loop;
    this.network = new FlowControl(loop, network).networkOf(loop);
    this.image = image;
  }

  /** Takes the body of a {@link Relayed}. */
  void forward(Peer from, ByteReader body) {
    int node = body.readVarInt();
    int tag = body.readByte();
    if (tag != StorageTags.READ
        && tag != StorageTags.CANCEL_READ
        && tag != StorageTags.PREPARE
        && tag != StorageTags.OUTCOME) {
      throw new FormatException("a message of the tag " + tag + " cannot be relayed");
    }
    if (node < 0 || node >= image.get().nodes().size()) {
      return;
    }
    Ends ends = new Ends(from, image.get().node(node).coreAddress());
    Route route = routes.computeIfAbsent(ends, Route::new);
    route.used = true;
    if (route.link.backlogBytes() < MAX_BACKLOG_BYTES) {
      route.link.send(Relayed.Encoded.of(tag, body));
    }
  }

  private final class Route implements Receiver {
    private final Ends ends;
    private final Network.Link link;
    private boolean used;

    Route(Ends ends) {
      this.ends = ends;
      this.link = network.connect(ends.node, this);
      loop.schedule(IDLE_NANOS, this::closeIfIdle);
    }

    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      ends.proxy.send(Relayed.Encoded.of(tag, body));
    }

    private void closeIfIdle() {
      if (used) {
        used = false;
        loop.schedule(IDLE_NANOS, this::closeIfIdle);
      } else {
        routes.remove(ends);
        link.close();
      }
    }
  }
}
