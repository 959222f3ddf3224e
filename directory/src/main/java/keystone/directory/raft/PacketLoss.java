package keystone.directory.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.wire.Packets;
import keystone.wire.Peer;

/** The share of its latest packets that this member has lost on the way to the others. */
final class PacketLoss {
  /** Half a second of a busy leader's, of which a loss of 2% takes five. */
  private static final double REMEMBERED_PACKETS = 256;

  private static final class Link {
    private Packets last;
    private long sent;
    private double lost;

    Link(Packets first) {
      last = first;
    }

    /** Returns false if the connection is a new one. */
    boolean advance(Packets now) {
      long more = now.sent() - last.sent();
      double fading = Math.exp((double) -more / REMEMBERED_PACKETS);
      lost = lost * fading + (double) (now.lost() - last.lost());
      sent += more;
      last = now;
      return more >= 0;
    }
  }

  private final Map<Peer, Link> links = new HashMap<>();

  /**
   * Looks again at the connections that are in use. One bad link is the other end's fault, so this
   * is the lower median. It is NaN until enough has been sent to tell.
   */
  double share(List<? extends Peer> peers) {
    links.keySet().retainAll(peers);
    for (Peer peer : peers) {
      Packets now = peer.packets();
      links.compute(peer, (_, link) -> link != null && link.advance(now) ? link : new Link(now));
    }
    double[] lost =
        links.values().stream()
            .filter(link -> link.sent >= REMEMBERED_PACKETS)
            .mapToDouble(link -> link.lost)
            .sorted()
            .toArray();
    return 2 * lost.length <= peers.size()
        ? Double.NaN
        : lost[(lost.length - 1) / 2] / REMEMBERED_PACKETS;
  }
}
