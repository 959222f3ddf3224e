package keystone.proxy.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import keystone.directory.client.HistoryClient;
import keystone.directory.client.ListingListener;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Editions;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.KnownProxy;
import org.jspecify.annotations.Nullable;

/**
 * The process's one session with the directory, shared by all its loops. It lives on one of them,
 * its home; each loop reaches it through a {@link DirectoryAccess}.
 */
public final class DirectoryHub {
  private static final long FIRST_SEQUENCE = 0;

  private final Loop home;
  private final @Nullable Address boltAddress;
  private final ProxySession session;
  private final HistoryClient history;
  private final RunningSnapshots running = new RunningSnapshots();
  private final RoutingUpdates updates = new RoutingUpdates();
  private final FailedBuilds failedBuilds = new FailedBuilds();
  private final Editions catalogs = Editions.withCutoffs();
  private final Editions schemas = Editions.withoutCutoffs();
  private final List<Snapshot> ofCheckpoints = new ArrayList<>();
  private List<Long> sentPins = List.of();
  private volatile Numbering numbering = new Numbering(0, new AtomicLong(FIRST_SEQUENCE));
  private volatile Routing routing = Routing.EMPTY;
  private volatile boolean leaving;

  /** The sequence numbers of one session's transactions. */
  private record Numbering(long session, AtomicLong sequences) {}

  /**
   * Starts to open the session. Call it on the home loop, or before that has work.
   *
   * @param boltAddress what to advertise to drivers, or null for a process that takes no clients
   */
  public DirectoryHub(
      Loop home,
      Network network,
      List<Address> members,
      @Nullable Address boltAddress,
      String socket,
      ListingListener outliers,
      ListingListener values) {
    this.home = home;
    this.boltAddress = boltAddress;
    this.session =
        new ProxySession(home, network, members, boltAddress, socket, this::oldestSnapshot);
    session.tellOfListings(outliers, values);
    history = new HistoryClient(home, network, members, () -> latestImage().clusterId());
  }

  /** At least as new as every snapshot and command result handed out. Any thread may call. */
  public Routing routing() {
    return routing;
  }

  /** Changes whenever the schema or rights in {@link #routing} do. Any thread may call. */
  public long schemaEdition() {
    return schemas.of(routing.image().catalog());
  }

  /** As of the latest tick, whether or not anyone asked for its version. Any thread may call. */
  public ClusterImage latestImage() {
    return session.latest().image();
  }

  /** Any thread may call. */
  ClusterTime time() {
    return session.time();
  }

  /** The session's id, or that of the last one while a new one opens. Any thread may call. */
  public long sessionId() {
    return session.latest().session();
  }

  /** How many proxies take clients, and at least 1. Any thread may call. */
  public int proxyCount() {
    return session.proxyCount();
  }

  /** Whether another proxy takes clients now. Any thread may call. */
  public boolean hasPeers() {
    return hasPeerAmong(routing.image().knownProxies());
  }

  public boolean hasPeerAmong(List<KnownProxy> proxies) {
    return KnownProxy.addresses(proxies, KnownProxy.Standing.SERVING).stream()
        .anyMatch(address -> !address.equals(boltAddress));
  }

  /** Whether the directory remembers one at another address. Any thread may call. */
  public boolean hasHadPeers() {
    return routing.image().knownProxies().stream()
        .anyMatch(proxy -> !proxy.address().equals(boltAddress));
  }

  /** Comes before it withdraws, after which nobody misses it (W18). Any thread may call. */
  public void noteLeaving() {
    leaving = true;
  }

  boolean isLeaving() {
    return leaving;
  }

  /** For when its last transaction has ended. Call it at home. */
  public void stopAdvertising() {
    session.stopAdvertising();
  }

  /** Whether it would be missed if it ended now (W18). Call it at home. */
  public boolean mayBeServing() {
    return session.mayBeServing();
  }

  /** Ends the session, so that the cluster need not wait for it to expire. Call it at home. */
  public void close() {
    session.close();
  }

  FailedBuilds failedBuilds() {
    return failedBuilds;
  }

  Loop home() {
    return home;
  }

  HistoryClient history() {
    return history;
  }

  ProxySession session() {
    return session;
  }

  void nextSnapshot(Consumer<Snapshot> done) {
    session.nextVersion(version -> done.accept(register(version)));
  }

  /**
   * None while ticks go unanswered: a short write would be prepared, and keep other proxies
   * waiting, with no hope of committing. Any thread may call.
   */
  @Nullable Snapshot newestKnown() {
    ReadVersion latest = session.latest();
    Numbering current = numbering;
    boolean usable =
        latest.session() == current.session()
            && session.isInTouch()
            && latest.image().partitionCount() > 0
            && latest.image().version() <= routing.image().version();
    return usable ? snapshotAt(latest, current) : null;
  }

  void followMovesDuring(Snapshot snapshot) {
    ofCheckpoints.add(snapshot);
  }

  void updateRouting() {
    routing = updates.at(session.latest().image());
  }

  private Snapshot register(ReadVersion version) {
    updateRouting();
    if (version.session() != numbering.session()) {
      numbering = new Numbering(version.session(), new AtomicLong(FIRST_SEQUENCE));
    }
    Snapshot snapshot = snapshotAt(version, numbering);
    running.add(snapshot, home.nowNanos());
    return snapshot;
  }

  private Snapshot snapshotAt(ReadVersion version, Numbering session) {
    Catalog catalog = version.image().catalog();
    return new Snapshot(version, catalogs.of(catalog), schemas.of(catalog), session.sequences());
  }

  /** Runs as each tick is made, so the tick that lets a snapshot go is one that carries its pin. */
  private long oldestSnapshot() {
    long nowNanos = home.nowNanos();
    List<Long> pins = running.review(nowNanos);
    // The first tick has none, and may be made before the constructor has returned the session.
    if (!pins.equals(sentPins)) {
      sentPins = List.copyOf(pins);
      session.setPins(pins);
    }
    ofCheckpoints.removeIf(Snapshot::isReleased);
    if (!pins.isEmpty() || !ofCheckpoints.isEmpty()) {
      // A long read may be the process's only work, and must still follow moves.
      updateRouting();
    }
    return running.oldestHeld(nowNanos);
  }
}
