package keystone.proxy.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import keystone.model.change.Change;
import keystone.model.io.ByteReader;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.search.Search;
import keystone.proxy.cluster.Routing;
import keystone.proxy.locate.RecentValues;
import keystone.proxy.waiting.Sweeper;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.health.HedgeBudget;
import keystone.wire.locate.Locate;
import keystone.wire.storage.CancelRead;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * All the reads of one loop: it sends their requests, matches the replies, and hedges.
 *
 * <p>It routes by the newest placement that the proxy knows, which is never older than a snapshot.
 * A copy that was in sync at or after a version holds every write of that version.
 */
public final class ReadRouter {
  /** A read that waits less than this, as most do for the disk cache, does not count as cold. */
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(6);

  private final Loop loop;
  private final Supplier<Routing> routing;
  private final ReadLinks links;
  private final ReplicaChooser chooser;
  private final Locators locators;
  private final Sweeper sweeper;
  private final Long2ObjectOpenHashMap<Part> inFlight = new Long2ObjectOpenHashMap<>();
  private final ReadCounts counts = new ReadCounts();
  private final StandbyLimit standbys = new StandbyLimit();
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final ShedReads shedReads;
  private boolean hedgingPlanned;

  public ReadRouter(Loop loop, Network network, Supplier<Routing> routing, RecentValues recent) {
    this.loop = loop;
    this.routing = routing;
    this.links = new ReadLinks(loop, network, new Replies());
    this.chooser = new ReplicaChooser(links, standbys);
    this.locators = new Locators(loop, links, routing, recent);
    this.shedReads = new ShedReads(loop);
    this.sweeper = new Sweeper(loop, SWEEP_NANOS, this::sweep);
  }

  /** Starts a read at the view's snapshot, with the transaction's own changes laid over it. */
  public keystone.query.graph.Read open(
      ReadView view, ReadSpec spec, ReadInput input, List<Change> ownChanges) {
    counts.hops++;
    Hop hop = new Hop(spec, input, ownChanges, routing.get().partitionCount(), spec.isScan());
    if (hop.isScan()) {
      return startScan(view, hop);
    }
    if (view.speculation != null) {
      view.speculation.admit(hop);
    }
    return start(view, hop);
  }

  /** Starts a scan of a range of the partitions, in a view that did not start early. */
  public keystone.query.graph.Read scan(ReadView view, ReadSpec scan, int from, int to) {
    counts.hops++;
    HopRead read =
        new HopRead(
            this,
            view,
            new Hop(scan, ReadInput.NONE, List.of(), routing.get().partitionCount(), true));
    read.start(from, to);
    return read;
  }

  public ReadCounts counts() {
    return counts;
  }

  /** The names of the nodes that this loop is passing over as slow. */
  public List<String> slowNodes() {
    return links.slowNodes();
  }

  HopRead start(ReadView view, Hop hop) {
    HopRead read = new HopRead(this, view, hop);
    read.start(0, hop.targetCount());
    return read;
  }

  /** A scan cannot tell what has changed, so it waits for the version (T7). */
  private HopRead startScan(ReadView view, Hop scan) {
    Locators.Search search =
        locators
        .new Search(
            scan,
            view.lifeline,
            () -> {
              view.awaitVersion();
              // If no partition is asked, no answer makes a speculation check its early reads.
              return view.oldestVersion();
            });
    int[] partitions = search.partitions(view.snapshot().catalog());
    counts.requests += search.requests();
    view.awaitVersion();
    HopRead read = new HopRead(this, view, scan);
    read.startLocated(partitions, search.requests());
    return read;
  }

  long nowNanos() {
    return loop.nowNanos();
  }

  Loop.Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  ShedReads shedReads() {
    return shedReads;
  }

  long newRequestId() {
    return links.newRequestId();
  }

  @Nullable List<ReplicaChooser.Share> choose(
      Hop hop, int[] targets, int[] excludedNodes, ReplicaChooser.Unhealthy unhealthy) {
    return chooser.choose(hop, targets, routing.get(), excludedNodes, unhealthy, loop.nowNanos());
  }

  void send(Part part, Read request, long nowNanos) {
    counts.requests++;
    counts.early += part.early ? 1 : 0;
    hedgeBudget.countRequest();
    part.requestId = request.requestId();
    part.sentAtNanos = nowNanos;
    inFlight.put(part.requestId, part);
    standbys.sent(part.share.detoured);
    links.countRequest(part.share.link);
    part.way = part.isShort(request) ? part.share.link.forShortReads() : part.share.link.reads;
    part.way.peer.send(request);
    part.way.sent(part.requestId, nowNanos);
    sweeper.ensureRunning();
  }

  void cancel(Part part) {
    if (!part.share.link.health.isBroken()) {
      part.way.peer.send(new CancelRead(part.requestId));
    }
    forget(part, false);
  }

  private void forget(Part part, boolean answered) {
    inFlight.remove(part.requestId);
    part.requestId = 0;
    part.share.link.outstanding--;
    if (part.share.passedOver != null) {
      standbys.ended(
          part.share.passedOver, part.share.detoured, answered, part.sentAtNanos, loop.nowNanos());
    }
  }

  /** A standby has answered, which makes room for what waits at an unhealthy primary. */
  private void hedgeAtEndOfTurn() {
    if (!hedgingPlanned) {
      hedgingPlanned = true;
      loop.atEndOfTurn(() -> {
        hedgingPlanned = false;
        hedgeOldestFirst(loop.nowNanos());
      });
    }
  }

  private boolean sweep() {
    long nowNanos = loop.nowNanos();
    hedgeOldestFirst(nowNanos);
    List<Part> cold = new ArrayList<>();
    for (Part part : inFlight.values()) {
      if (part.setAside && !part.knownCold && nowNanos - part.sentAtNanos >= SWEEP_NANOS) {
        part.knownCold = true;
        cold.add(part);
      }
    }
    for (Part part : cold) {
      if (part.share.detoured > 0 && part.requestId != 0 && part.isOriginal()) {
        part.read.hedgeAtPrimary(part);
      }
    }
    // Last, since it may let other statements run.
    cold.forEach(part -> part.read.noteCold());
    return !inFlight.isEmpty();
  }

  private void hedgeOldestFirst(long nowNanos) {
    List<Part> due = new ArrayList<>();
    for (Part part : inFlight.values()) {
      boolean stuck = isHeldUp(part.share.link) && !part.isLastResort();
      if (!part.isHedged() && (stuck || isOverdue(part, nowNanos))) {
        due.add(part);
      }
    }
    due.sort(Comparator.comparingLong(part -> part.requestId));
    boolean anyWaiting = false;
    for (Part part : due) {
      ReadLink link = part.share.link;
      boolean overdue = isOverdue(part, nowNanos);
      boolean free = overdue || link.health.isSlow() || link.health.isBroken();
      if (!overdue && !links.allResident() && !standbys.mayHedge(link, nowNanos)) {
        anyWaiting = true;
      } else if (part.requestId != 0 && (free || hedgeBudget.hasRoom())) {
        part.read.hedge(part, overdue);
        counts.hedged += part.isHedged() ? 1 : 0;
        if (part.isHedged() && !free) {
          hedgeBudget.countHedge();
        }
      }
    }
    standbys.setAnyWaiting(anyWaiting);
  }

  /** A node that has caught up with its answers usually beats a hedge, however late it has been. */
  private static boolean isHeldUp(ReadLink link) {
    return link.health.isBroken() || (link.health.isLate() && link.health.isOverdue());
  }

  private static boolean isOverdue(Part part, long nowNanos) {
    return nowNanos - part.sentAtNanos > part.patienceNanos;
  }

  private final class Replies implements ReadLinks.Listener {
    @Override
    public void replied(long requestId, ByteReader rest) {
      Part part = inFlight.get(requestId);
      if (part != null) {
        ReadReply reply = ReadReply.read(requestId, rest);
        forget(part, reply.refused().isEmpty());
        links.setResident(part.share.link, reply.resident());
        if (part.share.detoured > 0 && standbys.isAnyWaiting()) {
          hedgeAtEndOfTurn();
        }
        part.read.answered(part, reply);
      }
    }

    @Override
    public void setAside(long requestId) {
      Part part = inFlight.get(requestId);
      if (part != null) {
        part.setAside = true;
      }
    }

    @Override
    public void located(Locate.Reply reply) {
      locators.answered(reply);
    }

    @Override
    public void overdue() {
      hedgeOldestFirst(loop.nowNanos());
      locators.reviewHealth();
    }

    @Override
    public void broke(ReadLink link) {
      for (Part part : inFlight.values().stream().filter(p -> p.share.link == link).toList()) {
        // Losing one part may have ended the read that another belongs to.
        if (part.requestId != 0) {
          part.read.lost(part);
        }
      }
      locators.reviewHealth();
    }
  }
}
