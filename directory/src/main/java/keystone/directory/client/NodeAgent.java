package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Disk;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.BucketReport;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.Complaint;
import keystone.wire.directory.Heartbeat;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.Mark;
import keystone.wire.directory.NewLeader;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.NodeProfile;
import keystone.wire.directory.NodeUpdate;
import keystone.wire.directory.PartitionRequest;
import keystone.wire.directory.Placement;
import keystone.wire.directory.Refusal;
import keystone.wire.directory.Registration;
import keystone.wire.directory.SessionCensus;
import keystone.wire.directory.Slowness;
import keystone.wire.directory.Verdict;
import keystone.wire.directory.Witness;
import keystone.wire.directory.WrongLevel;
import keystone.wire.settings.SettingsOffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's link to the directory: it registers, sends heartbeats, follows the image and
 * batches requests. Call it only on its loop, which should be the one whose stall would stall
 * writes.
 *
 * <p>Requests are sent once, at the end of the turn. The node repeats one until it sees the effect.
 */
public final class NodeAgent {
  /** The time between heartbeats. */
  public static final long HEARTBEAT_NANOS = MILLISECONDS.toNanos(100);

  /** Followers hear one heartbeat in this many, so that one that wins can say so at once (T6). */
  private static final int BEATS_PER_BROADCAST = 20;

  private static final Logger LOG = LoggerFactory.getLogger(NodeAgent.class);

  /** How long a running snapshot can hold back flushes. */
  public static final long SNAPSHOT_AGE_LIMIT_NANOS = SECONDS.toNanos(60);

  /**
   * What the node does with the directory's news. Nothing but a failure comes before it is
   * registered.
   */
  public interface Listener {
    /**
     * The image has changed, perhaps by several steps at once. The first call means that this
     * process is registered, and lists every partition, or none if they have not been placed yet.
     *
     * @param changedPartitions those whose placement differs. After the first call, the placements
     *     of partitions that have not involved this node since may be out of date
     */
    void imageChanged(ClusterImage previous, ClusterImage image, int[] changedPartitions);

    /**
     * Comes with every heartbeat's answer. Neither value ever falls.
     *
     * @param horizon what a flush may reach: the oldest running snapshot, up to the age limit
     * @param version the newest committed version known
     */
    void horizonMoved(long horizon, long version);

    /** Tells what flushes must keep. It comes just before {@link #horizonMoved}. */
    default void pinsHeard(NodeUpdate update) {}

    void verdict(Verdict verdict);

    /** The leader wants a second opinion of a node (P10). */
    default void doubted(int node) {}

    /** The highest version in the node's data, which the directory must have reached (T8). */
    default long dataVersion() {
      return 0;
    }

    /** The id for a folder that has no identity yet. */
    default long newDiskId(RandomGenerator random) {
      return random.nextLong();
    }

    default BucketReport bucket() {
      return BucketReport.NONE;
    }

    /** For {@link Heartbeat#offer}. */
    default @Nullable SettingsOffer settingsOffer() {
      return null;
    }

    /** Answers {@link NodeAgent#askForCensus}. */
    default void census(SessionCensus census) {}

    /** Answers {@link NodeAgent#askForBarrier}. */
    default void barrierReply(BarrierReply reply) {}

    /** For {@link Heartbeat#runs}. */
    default List<LogPosition> logRuns() {
      return List.of();
    }

    /** For {@link Heartbeat#peers}. */
    default List<LogPosition> peerPositions() {
      return List.of();
    }

    /** This process must stop: another has taken its name, or its folder is not this node's. */
    void failed(String reason);
  }

  private record Sample(long atNanos, long version) {}

  private final Loop loop;
  private final Disk disk;
  private final NodeProfile profile;
  private final Listener listener;
  private final LeaderLink link;
  private final int addressCount;
  private final Set<Peer> refusers = new HashSet<>();
  private final MarkFile markFile;
  private final RetentionAges retentionAges;
  private final EndpointNews endpointNews;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private List<PartitionRequest> requests = new ArrayList<>();
  private List<Complaint> complaints = new ArrayList<>();
  private boolean heartbeatDue;
  private volatile ClusterImage image = ClusterImage.EMPTY;
  private @Nullable NodeIdentity identity;
  private long processNonce;
  private int node;
  private int incarnation;
  private long horizon;
  private long version;
  private Mark mark = Mark.NONE;
  private long dataVersion;
  private Heartbeat.Phase phase = Heartbeat.Phase.READY;
  private long heardAtNanos;
  private long beats;
  private boolean censusWanted;
  private boolean answered;
  private boolean closed;

  /**
   * Makes an agent that keeps two small files, {@code identity} and {@code mark}, on the node's
   * disk.
   */
  public NodeAgent(
      Loop loop,
      Network network,
      Disk disk,
      Executor diskExecutor,
      List<Address> members,
      NodeProfile profile,
      Listener listener) {
    this.loop = loop;
    this.disk = disk;
    this.markFile = new MarkFile(loop, disk, diskExecutor);
    this.retentionAges = new RetentionAges(loop);
    this.endpointNews = new EndpointNews(loop);
    this.profile = profile;
    this.listener = listener;
    this.addressCount = members.size();
    this.link = new LeaderLink(network, members, new Replies());
  }

  /** Registers a new incarnation, which ends every copy id of the node's earlier processes. */
  public void start() {
    processNonce = loop.random().nextLong();
    heardAtNanos = loop.nowNanos();
    try {
      identity = NodeIdentity.load(disk);
      mark = identity == null ? Mark.NONE : markFile.load(identity.clusterId());
    } catch (IOException | FormatException e) {
      fail("cannot read the node's identity: " + e.getMessage());
    }
    if (identity != null && !identity.name().equals(profile.name())) {
      fail(
          "the data folder belongs to the node '"
              + identity.name()
              + "', not to '"
              + profile.name()
              + "'");
    }
    beat();
  }

  public ClusterImage image() {
    return image;
  }

  /** This node's id, once it is registered. */
  public int node() {
    return node;
  }

  /** This process's incarnation, or 0 before it is registered. */
  public int incarnation() {
    return incarnation;
  }

  /** How long it is since a leader last answered. */
  public long silenceNanos() {
    return loop.nowNanos() - heardAtNanos;
  }

  public EndpointNews endpointNews() {
    return endpointNews;
  }

  /** Sends it at once, and once. */
  public void askForBarrier(BarrierRequest request) {
    if (!closed) {
      link.send(request);
    }
  }

  /** Sets what heartbeats say from now on. There is no way back from leaving. */
  public void setPhase(Heartbeat.Phase next) {
    phase = phase == Heartbeat.Phase.LEAVING ? phase : next;
  }

  public void send(PartitionRequest request) {
    requests.add(request);
    beatSoon();
  }

  /** Asks until it is answered. */
  public void askForCensus() {
    censusWanted = true;
  }

  /** Reports a slow process, with the next heartbeat. */
  public void complain(NodeInfo about, Slowness slowness) {
    complain(about, slowness, 0);
  }

  /** The same, of one that has left a request unanswered for this long (P10f). */
  public void complain(NodeInfo about, Slowness slowness, long silentNanos) {
    int millis = Math.clamp(NANOSECONDS.toMillis(silentNanos), 0, Integer.MAX_VALUE);
    complaints.add(new Complaint(about.id(), about.incarnation(), slowness, millis));
  }

  /** Sends a heartbeat at the end of the turn. */
  public void beatSoon() {
    if (!heartbeatDue) {
      heartbeatDue = true;
      loop.atEndOfTurn(this::sendHeartbeat);
    }
  }

  public void close() {
    closed = true;
    link.close();
  }

  private void beat() {
    if (closed) {
      return;
    }
    if (++beats % BEATS_PER_BROADCAST == 0) {
      link.doubtLeader();
    }
    if (!answered) {
      link.doubtLeader();
      dataVersion = listener.dataVersion();
    }
    answered = false;
    sendHeartbeat();
    register();
    if (incarnation != 0) {
      markFile.save(image.clusterId(), mark);
    }
    loop.schedule(HEARTBEAT_NANOS, this::beat);
  }

  private void sendHeartbeat() {
    heartbeatDue = false;
    if (!closed) {
      link.send(
          new Heartbeat(
              new Witness(
                  identity == null ? 0 : identity.clusterId(),
                  profile.name(),
                  mark,
                  dataVersion,
                  loop.level().supported()),
              node,
              incarnation,
              phase,
              image.version(),
              MILLISECONDS.toSeconds(loop.epochMillis()),
              retentionAges.forHeartbeat(),
              listener.bucket(),
              censusWanted,
              listener.logRuns(),
              requests.isEmpty() ? List.of() : listener.peerPositions(),
              requests,
              complaints,
              listener.settingsOffer()));
    }
    requests = new ArrayList<>();
    complaints = new ArrayList<>();
  }

  private void register() {
    if (incarnation != 0 || image.clusterId() == 0) {
      return;
    }
    if (identity == null) {
      NodeIdentity made =
          new NodeIdentity(
              image.clusterId(), listener.newDiskId(loop.random()), profile.name(), true);
      try {
        made.store(disk);
      } catch (IOException e) {
        fail("cannot write the node's identity: " + e.getMessage());
        return;
      }
      identity = made;
    }
    NodeInfo known = image.nodeNamed(profile.name());
    link.send(
        new Registration(
            identity.clusterId(),
            profile,
            identity.diskId(),
            processNonce,
            known == null ? 0 : known.incarnation(),
            loop.level().supported()));
  }

  private void take(Peer from, int tag, ByteReader body) {
    if (closed) {
      return;
    }
    if (tag == WrongLevel.TAG) {
      fail(loop.level().refuse(WrongLevel.read(body).active()));
      return;
    }
    if (tag == Refusal.TAG) {
      refused(from, Refusal.read(body));
      return;
    }
    if (tag == BarrierReply.TAG) {
      BarrierReply reply = BarrierReply.read(body);
      endpointNews.heard(reply.news());
      listener.barrierReply(reply);
      return;
    }
    answered = true;
    heardAtNanos = loop.nowNanos();
    if (tag == SessionCensus.TAG) {
      censusWanted = false;
      listener.census(SessionCensus.read(body));
    } else if (tag == NewLeader.TAG) {
      beatSoon();
    } else if (tag == NodeUpdate.TAG) {
      NodeUpdate update = NodeUpdate.read(body);
      follow(ImageDelta.decode(update.delta()));
      if (incarnation != 0 && !closed) {
        mark = mark.orLater(update.mark());
        endpointNews.answered(update.bucket());
        update.doubted().forEach(listener::doubted);
        update.verdicts().forEach(listener::verdict);
        moveHorizon(update);
      }
    }
  }

  /**
   * Another cluster's directory may have taken some of the addresses while the node's own is down.
   * So it stops only if it is refused at all of them, and has never been answered.
   */
  private void refused(Peer by, Refusal refusal) {
    link.doubtLeader();
    if (refusers.isEmpty()) {
      LOG.warn(
          "A directory of another cluster than this node's folder answers at an address in --directory");
    }
    refusers.add(by);
    if (image.clusterId() == 0 && refusers.size() >= addressCount) {
      fail(refusal.reason());
    }
  }

  private void follow(@Nullable ImageDelta delta) {
    if (delta == null || (image.clusterId() != 0 && delta.clusterId() != image.clusterId())) {
      return;
    }
    ClusterImage previous = image;
    image = image.with(delta);
    if (image.version() == previous.version()) {
      return;
    }
    loop.level().hear(image.level());
    retentionAges.follow(image.catalog());
    if (incarnation == 0) {
      awaitRegistration(previous);
    } else if (image.node(node).incarnation() != incarnation) {
      fail("another process has registered as the node '" + profile.name() + "'");
    } else {
      announce(previous, delta.placements());
    }
  }

  private void awaitRegistration(ClusterImage previous) {
    NodeInfo known = image.nodeNamed(profile.name());
    if (known != null && known.processNonce() == processNonce) {
      node = known.id();
      incarnation = known.incarnation();
      announce(ClusterImage.EMPTY, image.placements());
    } else if (previous.version() == 0) {
      register();
    }
  }

  private void announce(ClusterImage previous, List<Placement> candidates) {
    listener.imageChanged(
        previous,
        image,
        candidates.stream()
            .filter(placement -> placement.changedAt() > previous.version())
            .mapToInt(Placement::partition)
            .toArray());
  }

  private void moveHorizon(NodeUpdate update) {
    long now = loop.nowNanos();
    version = Math.max(version, update.mark().version());
    horizon = Math.max(horizon, update.oldestSnapshot());
    if (samples.isEmpty() || now - samples.getLast().atNanos >= SECONDS.toNanos(1)) {
      samples.add(new Sample(now, version));
    }
    while (now - samples.getFirst().atNanos > SNAPSHOT_AGE_LIMIT_NANOS) {
      horizon = Math.max(horizon, samples.remove().version);
    }
    listener.pinsHeard(update);
    listener.horizonMoved(horizon, version);
  }

  private final class Replies implements Receiver {
    @Override
    public void receive(Peer from, int tag, ByteReader body) {
      take(from, tag, body);
    }

    /** The leader takes a broken connection for a death, unless it hears otherwise at once. */
    @Override
    public void disconnected(Peer peer) {
      sendHeartbeat();
    }
  }

  private void fail(String reason) {
    if (!closed) {
      close();
      listener.failed(reason);
    }
  }
}
