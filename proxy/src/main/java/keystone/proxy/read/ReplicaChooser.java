package keystone.proxy.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import keystone.model.VertexHash;
import keystone.model.column.VertexColumn;
import keystone.proxy.cluster.Routing;
import keystone.wire.health.PeerHealth;
import org.jspecify.annotations.Nullable;

/**
 * Splits the targets of a read among in-sync replicas. For one loop.
 *
 * <p>A message costs more than the work in it. So while every node holds all its data in memory, a
 * target goes to a node that the hop is asking anyway, or else to one that other queries are asking
 * in this turn, or else to the least busy. With several nodes in a zone, a proxy asks one zone at a
 * time, since that is a third of the nodes and holds every partition. Otherwise, and for large
 * reads, each target goes to its partition's preferred replica, so that only one of three keeps its
 * lists and its recent segments in memory.
 */
final class ReplicaChooser {
  /** The most targets in one request. */
  private static final int MAX_TARGETS = 4096;

  /** A read with more targets than this gains more from parallel nodes than messages cost. */
  private static final int SPREAD_ABOVE_TARGETS = 1024;

  /** Beyond this many requests a batch saves little more, and only delays its last query. */
  private static final int FULL_BATCH = 16;

  /** With this many nodes in a zone, even a large read is spread widely enough within one. */
  private static final int WIDE_ZONE_NODES = 4;

  /** A node that owes this many answers is passed over, whatever its zone. */
  private static final int SWAMPED = 512;

  /** About a round trip, so that the batches in flight reach one zone. */
  private static final long ZONE_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int ALREADY_ASKED = 0;
  private static final int IN_THIS_TURN = 1;
  private static final int WARMING = 1 << 27;
  private static final int UNHEALTHY = 1 << 28;
  private static final int LATE = UNHEALTHY + 1;
  private static final int BROKEN = LATE + 1;
  private static final int EXCLUDED = Integer.MAX_VALUE;

  private final ReadLinks links;
  private final StandbyLimit standbys;

  // By node id. An entry counts only if its stamp is the current choice's.
  private long[] stamps = new long[0];
  private int[] costs = new int[0];
  private @Nullable Share[] filling = new Share[0];
  private long stamp;
  private boolean ignoresLateness;

  /** What to do about nodes that are late or slow. */
  enum Unhealthy {
    LAST_RESORT,
    /** But for one that is answering in time, if a node that was asked is slow and is not. */
    NEVER,
    /** Ask them like any other, unless their connection is broken. */
    AS_USUAL
  }

  /** The targets that one request asks of one node, with the serial of each one's copy. */
  static final class Share {
    final ReadLink link;
    int[] targets;
    int[] serials;

    /** How many of the targets are here in place of an unhealthy primary, and may be cold. */
    int detoured;

    /** One of those primaries, if there is any. */
    @Nullable ReadLink passedOver;

    private int size;

    Share(ReadLink link, int[] targets, int[] serials) {
      this.link = link;
      this.targets = targets;
      this.serials = serials;
    }

    /** The same targets from a position on. */
    Share from(int position) {
      return new Share(
          link,
          Arrays.copyOfRange(targets, position, targets.length),
          Arrays.copyOfRange(serials, position, serials.length));
    }

    private void add(int target, int serial) {
      if (size == targets.length) {
        resize(2 * size);
      }
      targets[size] = target;
      serials[size++] = serial;
    }

    private void resize(int capacity) {
      if (capacity != targets.length) {
        targets = Arrays.copyOf(targets, capacity);
        serials = Arrays.copyOf(serials, capacity);
      }
    }
  }

  ReplicaChooser(ReadLinks links, StandbyLimit standbys) {
    this.standbys = standbys;
    this.links = links;
  }

  /**
   * Returns shares that keep the targets' order, or null if some target has no replica left.
   *
   * @param excludedNodes have been asked already
   */
  @Nullable List<Share> choose(
      Hop hop,
      int[] targets,
      Routing routing,
      int[] excludedNodes,
      Unhealthy unhealthy,
      long nowNanos) {
    begin(routing, excludedNodes);
    ignoresLateness = unhealthy == Unhealthy.AS_USUAL;
    boolean wideZones =
        routing.zoneCount() > 1 && routing.nodeLimit() >= WIDE_ZONE_NODES * routing.zoneCount();
    boolean spread =
        hop.isScan()
            || (targets.length > SPREAD_ABOVE_TARGETS && !wideZones)
            || !links.allResident();
    Share whole = spread ? null : allOnOneNode(hop, targets, routing, nowNanos);
    if (whole != null) {
      return List.of(whole);
    }
    int capacity = Math.min(targets.length, spread || routing.nodeLimit() > 8 ? 16 : MAX_TARGETS);
    int barredCost = unhealthy == Unhealthy.NEVER ? barredCost(excludedNodes, routing) : EXCLUDED;
    List<Share> shares = new ArrayList<>(3);
    for (int target : targets) {
      int partition = hop.partition(target, hop.hash(target));
      int[] copies = routing.copies(partition);
      int at = spread ? preferred(copies, routing, nowNanos) : cheapest(copies, routing, nowNanos);
      if (at < 0 || costs[copies[at]] >= barredCost) {
        return null;
      }
      boolean detour =
          at > 0 && !links.allResident() && links.isAvoided(primary(copies, routing), nowNanos);
      if (detour
          && excludedNodes.length == 0
          && !standbys.mayPassOver(primary(copies, routing), nowNanos)) {
        detour = false;
        at = 0;
      }
      int node = copies[at];
      Share share = filling[node];
      if (share == null || share.size == MAX_TARGETS) {
        share = new Share(links.to(routing.node(node)), new int[capacity], new int[capacity]);
        shares.add(share);
        filling[node] = share;
        costs[node] = rank(costs[node]);
      }
      share.add(target, copies[at + 1]);
      if (detour) {
        share.detoured++;
        share.passedOver = primary(copies, routing);
      }
    }
    for (Share share : shares) {
      share.resize(share.size);
    }
    return shares;
  }

  /** A node stays slow for seconds after its last lapse, and is still better than a silent one. */
  private int barredCost(int[] askedNodes, Routing routing) {
    for (int node : askedNodes) {
      PeerHealth health = links.to(routing.node(node)).health;
      if (health.isSlow() && health.isLate()) {
        return LATE;
      }
    }
    return UNHEALTHY;
  }

  private ReadLink primary(int[] copies, Routing routing) {
    return links.to(routing.node(copies[0]));
  }

  /** The short way in a small cluster, where the cheapest node for one target has them all. */
  private @Nullable Share allOnOneNode(Hop hop, int[] targets, Routing routing, long nowNanos) {
    int[] copies = routing.copies(0);
    if (copies.length == 0 || routing.completeSerials(copies[0]) == null) {
      return null;
    }
    int at = cheapest(copies, routing, nowNanos);
    int[] serials = at < 0 ? null : routing.completeSerials(copies[at]);
    if (serials == null || costs[copies[at]] >= UNHEALTHY) {
      return null;
    }
    Share share = new Share(links.to(routing.node(copies[at])), targets, new int[targets.length]);
    VertexColumn vertices = hop.input().vertices();
    for (int i = 0; i < targets.length; i++) {
      share.serials[i] = serials[VertexHash.partition(vertices.hash(targets[i]), serials.length)];
    }
    return share;
  }

  private void begin(Routing routing, int[] excludedNodes) {
    if (stamps.length < routing.nodeLimit()) {
      stamps = new long[routing.nodeLimit()];
      costs = new int[stamps.length];
      filling = new Share[stamps.length];
    }
    stamp++;
    for (int node : excludedNodes) {
      stamps[node] = stamp;
      costs[node] = EXCLUDED;
    }
  }

  private int cheapest(int[] copies, Routing routing, long nowNanos) {
    int best = -1;
    int bestCost = EXCLUDED;
    for (int at = 0; at < copies.length && bestCost != ALREADY_ASKED; at += 2) {
      int cost = cost(copies[at], routing, nowNanos);
      if (cost < bestCost) {
        best = at;
        bestCost = cost;
      }
    }
    return best;
  }

  /**
   * The first healthy copy, which is usually the primary. That one flushes and merges, so it has
   * its segments at hand, and a move replaces it only with a copy that has been warmed.
   */
  private int preferred(int[] copies, Routing routing, long nowNanos) {
    int best = -1;
    int bestRank = EXCLUDED;
    for (int at = 0; at < copies.length && bestRank != ALREADY_ASKED; at += 2) {
      int rank = rank(cost(copies[at], routing, nowNanos));
      if (rank < bestRank) {
        best = at;
        bestRank = rank;
      }
    }
    return best;
  }

  /** What is left of a cost without the node's load. */
  private static int rank(int cost) {
    return cost >= UNHEALTHY ? cost : cost >= WARMING ? WARMING : ALREADY_ASKED;
  }

  private int cost(int node, Routing routing, long nowNanos) {
    if (stamps[node] != stamp) {
      stamps[node] = stamp;
      filling[node] = null;
      costs[node] = firstCost(node, routing, nowNanos);
    }
    return costs[node];
  }

  private int firstCost(int node, Routing routing, long nowNanos) {
    ReadLink link = links.to(routing.node(node));
    PeerHealth health = link.health;
    if (health.isBroken() || (!ignoresLateness && links.isAvoided(link, nowNanos))) {
      links.probeIfDue(link, nowNanos);
      return health.isBroken() ? BROKEN : health.isLate() ? LATE : UNHEALTHY;
    }
    if (link.warming) {
      links.probeIfDue(link, nowNanos);
      return WARMING + link.outstanding;
    }
    int zones = routing.zoneCount();
    if (zones > 1 && routing.nodeLimit() >= 2 * zones) {
      long first = nowNanos / ZONE_TURN_NANOS;
      return IN_THIS_TURN
          + (link.outstanding < SWAMPED
              ? Math.floorMod(routing.zone(node) - first, zones)
              : zones + link.outstanding);
    }
    return link.batched > 0 && link.batched < FULL_BATCH
        ? IN_THIS_TURN
        : IN_THIS_TURN + 1 + link.outstanding;
  }
}
