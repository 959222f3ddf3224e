package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import keystone.model.TransactionId;
import keystone.model.catalog.FenceHistory;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.Listing;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.Mark;
import keystone.wire.directory.PinRequest;
import keystone.wire.directory.ProxyMail;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionNonce;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.Witness;
import keystone.wire.directory.WorkDeadline;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A proxy's session with the directory: versions to read at, commits and catalog commands. Call it
 * only on its loop, where callbacks run too, never from within the call that gave them.
 *
 * <p>Ticks go in two lanes. One asks only for versions, which takes no disk. The other carries the
 * session's work, and waits for the log to be synced. Nothing times out here: a tick is resent
 * until a leader answers. When the session expires, a new one opens by itself.
 */
public final class ProxySession {
  private static final Logger LOG = LoggerFactory.getLogger(ProxySession.class);
  private static final long UPKEEP_NANOS = MILLISECONDS.toNanos(30);
  private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(200);

  /** Several keep-alives, and less than the silence after which a session expires. */
  private static final long IN_TOUCH_NANOS = SECONDS.toNanos(1);

  private static final TickLane.Pace VERSIONS =
      new TickLane.Pace(MILLISECONDS.toNanos(1), 2, MILLISECONDS.toNanos(3), 0);

  /** A tick takes two round trips and a sync. */
  private static final TickLane.Pace WORK =
      new TickLane.Pace(MILLISECONDS.toNanos(2), 3, MILLISECONDS.toNanos(8), 1);

  private record Reader(long tick, Consumer<ReadVersion> done) {}

  private final Loop loop;
  private final TickLink link;
  private final ProxyPost post;
  private final @Nullable Address boltAddress;
  private final String socket;
  private final LongSupplier oldestSnapshot;
  private final FailedJobs failedJobs;
  private final TickPace pace;
  private final TickLane versions;
  private final TickLane work;
  private final ArrayDeque<Reader> readers = new ArrayDeque<>();
  private volatile ReadVersion latest =
      new ReadVersion(0, 0, ClusterImage.EMPTY, KnownDecisions.NONE);
  private volatile ClusterTime time = ClusterTime.UNKNOWN;
  private volatile FenceHistory fenceHistory = FenceHistory.NONE;
  private volatile long answeredAtNanos;
  private Outbox outbox = new Outbox();
  private Mark mark = Mark.NONE;
  private WorkDeadline deadline = WorkDeadline.NONE;
  private @Nullable ListingListener outliers;
  private @Nullable ListingListener values;
  private ObjLongConsumer<ReadVersion> watcher = (_, _) -> {};
  private long session;
  private long nonce;
  private List<Long> pins = List.of();
  private long ticksSent;
  private long tripMicros;

  /**
   * It is 0 once the leader has answered that one, and so the last piece has arrived or is lost.
   */
  private long versionTickBehindPiece;

  private volatile int proxies = 1;
  private boolean followedWork;
  private boolean refused;
  private boolean closed;
  private boolean advertises = true;

  /**
   * Starts to open a session.
   *
   * @param boltAddress what to advertise to drivers, or null for a process that takes no clients
   * @param oldestSnapshot the lowest version that was handed out and is still in use, or {@link
   *     Long#MAX_VALUE}. It holds back flushes; no answer's correctness depends on it
   */
  public ProxySession(
      Loop loop,
      Network network,
      List<Address> members,
      @Nullable Address boltAddress,
      LongSupplier oldestSnapshot) {
    this(loop, network, members, boltAddress, "", oldestSnapshot);
  }

  /**
   * As above, for a server.
   *
   * @param socket tells it from others that advertise the same, as {@link SessionNonce} says
   */
  public ProxySession(
      Loop loop,
      Network network,
      List<Address> members,
      @Nullable Address boltAddress,
      String socket,
      LongSupplier oldestSnapshot) {
    this.socket = socket;
    this.loop = loop;
    this.link = new TickLink(loop, network, members, new Replies());
    this.post = new ProxyPost(loop, link::post, () -> session);
    this.boltAddress = boltAddress;
    this.oldestSnapshot = oldestSnapshot;
    failedJobs = new FailedJobs(loop);
    pace = new TickPace(loop.pacer(), this::proxyCount, loop.nowNanos());
    versions =
        new TickLane(
            loop,
            0,
            VERSIONS,
            link::roundTripNanos,
            pace::sharedGapNanos,
            pace::versionAfter,
            this::askVersion);
    work =
        new TickLane(
            loop,
            1,
            WORK,
            link::roundTripNanos,
            pace::sharedGapNanos,
            pace::workAfter,
            this::sendWork);
    loop.execute(() -> {
      nonce = newNonce();
      sendWork();
      upkeep();
    });
  }

  /**
   * The newest version seen, with an empty image before the first. Any thread may call. It may lack
   * acknowledged writes, so use it to route and plan, and {@link #nextVersion} to read.
   */
  public ReadVersion latest() {
    return latest;
  }

  /** How many proxies take clients, and at least 1. Any thread may call. */
  public int proxyCount() {
    return proxies;
  }

  /** As the latest reply gave it. Any thread may call. */
  public ClusterTime time() {
    return time;
  }

  /**
   * Longer than a catalog's, and at least as new as that of {@link #latest} (C5). Any thread may
   * call.
   */
  public FenceHistory fenceHistory() {
    return fenceHistory;
  }

  /** Whether a tick was answered so lately that the session should be live. Any thread may call. */
  public boolean isInTouch() {
    return loop.nowNanos() - answeredAtNanos < IN_TOUCH_NANOS;
  }

  /** Gets a version that holds every write acknowledged, by any proxy, before this call. */
  public void nextVersion(Consumer<ReadVersion> done) {
    readers.add(new Reader(versions.next(), done));
    versions.plan();
  }

  /**
   * Passes on what primaries have answered. Call it before the commit, or the report that it is
   * finished, which relies on those answers. It rides with them, or with earlier work (P7).
   */
  public void replicated(List<LogPosition> positions) {
    outbox.addReplicated(work.next(), positions);
  }

  /**
   * Commits a transaction that all of its participants have prepared. From here on only the outcome
   * decides: a caller that tires of waiting must neither abort it nor report it finished, but
   * {@link #abandon} it.
   */
  public void commit(TransactionId id, long fenceVersion, Consumer<CommitOutcome> done) {
    commit(id, fenceVersion, null, done);
  }

  /** The same, with a certificate if it is serializable. */
  public void commit(
      TransactionId id,
      long fenceVersion,
      @Nullable Certificate certificate,
      Consumer<CommitOutcome> done) {
    if (id.session() != session) {
      loop.execute(() -> done.accept(CommitOutcome.Aborted.SESSION_EXPIRED));
      return;
    }
    outbox.addCommit(work.next(), id, fenceVersion, certificate, done);
    work.plan();
  }

  /** Lists the values of a transaction that is prepared. Call it before its commit (N5). */
  public void listValues(Listing written) {
    outbox.addValues(written);
  }

  /** Has a commit aborted unless it has got through. Its outcome still comes (W4). */
  public void abandon(TransactionId id) {
    outbox.abandonCommit(work.next(), id);
    work.plan();
  }

  /**
   * Reports that a transaction's commit is replicated in every participant, or that it will never
   * commit. Every sequence number that was taken must end here. It rides with later work, or goes
   * by itself within 30 ms.
   */
  public void finished(TransactionId id) {
    if (id.session() == session) {
      outbox.addFinished(work.next(), id.sequence());
    }
  }

  /**
   * Applies a command. When the result comes, {@link #latest} already shows its effect.
   *
   * @return what a caller that tires of waiting runs, so that the command is not sent again
   */
  public Runnable submit(SessionCommand command, Consumer<CommandResult> done) {
    return submit(command, done, () -> {});
  }

  /** The same, and tells of each piece of a large command that has arrived. */
  public Runnable submit(
      SessionCommand command, Consumer<CommandResult> done, Runnable progressed) {
    Outbox.Submitted submitted = new Outbox.Submitted(command, done, progressed);
    outbox.addCommand(submitted);
    work.plan();
    return submitted::abandon;
  }

  public ProxyPost post() {
    return post;
  }

  /** Has the cluster's status show it. */
  public void report(FailedJobs.Failure failure) {
    failedJobs.add(failure);
  }

  /** Call it before any version is asked for. */
  public void tellOfListings(ListingListener ofOutliers, ListingListener ofValues) {
    outliers = ofOutliers;
    values = ofValues;
  }

  /**
   * Tells of each version before it is published, and of when its tick was sent. The session was
   * live after that time, however long the reply has waited.
   */
  public void tellOfVersions(ObjLongConsumer<ReadVersion> listener) {
    watcher = listener;
  }

  /** Sets the versions that are pinned (F5), from the next tick on. */
  public void setPins(List<Long> versions) {
    pins = versions;
  }

  /** Has later sessions open as those of a process that takes no clients. */
  public void stopAdvertising() {
    advertises = false;
  }

  /** Whether the directory lists this as serving, or may be about to. */
  public boolean mayBeServing() {
    return session == 0
        || latest.image().knownProxies().stream()
            .anyMatch(proxy ->
                proxy.session() == session && proxy.standing() == KnownProxy.Standing.SERVING);
  }

  /** Asks, once, that the session expire now, and stops. Waiting callers are never answered. */
  public void close() {
    closed = true;
    if (session != 0) {
      link.send(tick(work, outbox.work()));
    }
  }

  private long newNonce() {
    long random = loop.random().nextLong();
    return boltAddress == null ? random : SessionNonce.of(socket, random);
  }

  private void askVersion() {
    if (!closed && session != 0) {
      link.send(tick(versions, SessionWork.NONE));
      if (pace.joinsLanes()) {
        work.joinPacket();
      }
    }
  }

  private void sendWork() {
    if (!closed) {
      // Its deadline may be past, or another leader's, and any reply brings a new one.
      if (work.isLate() && !versions.inFlight()) {
        versions.plan();
      }
      // The leader answers an opening tick without taking any work, or piece, that it carries.
      if (session == 0) {
        link.send(tick(work, SessionWork.NONE));
        return;
      }
      SessionCommand.Piece piece = outbox.piece(work.next(), versionTickBehindPiece != 0, loop);
      if (piece == null) {
        link.send(tick(work, outbox.work()));
        if (pace.joinsLanes()) {
          versions.joinPacket();
          fetchHeldReply();
        }
      } else {
        send(piece);
      }
    }
  }

  /** The leader may be holding the reply to work until another tick comes (T13). */
  private void fetchHeldReply() {
    if (followedWork && work.inFlight() && !versions.inFlight()) {
      versions.plan();
    }
  }

  private void send(SessionCommand.Piece piece) {
    if (piece.bytes().length > 0) {
      versionTickBehindPiece = versions.next();
    }
    SessionWork alone = new SessionWork(List.of(), SequenceSet.EMPTY, 0, List.of(piece));
    link.send(tick(work, alone));
  }

  private Tick tick(TickLane lane, SessionWork carried) {
    ClusterImage image = latest.image();
    boolean late = lane.isLate();
    boolean followed =
        !carried.commits().isEmpty() && pace.joinsLanes() && !late && !link.isForwarding();
    followedWork = lane.equals(work) ? followed : followedWork;
    pace.noteSent(loop.nowNanos());
    long oldest = Math.min(oldestSnapshot.getAsLong(), latest.version());
    return new Tick(
        new Witness(image.clusterId(), "", mark, 0, loop.level().supported()),
        session,
        nonce,
        session == 0 && advertises ? boltAddress : null,
        lane.take(carried.isEmpty() ? 0 : outbox.commandBytes()),
        late,
        followed,
        link.hearsTooFewFollowers(),
        tripMicros,
        image.version(),
        latest.decisions().batchCount(),
        oldest,
        new PinRequest(++ticksSent, closed ? List.of() : pins, boltAddress == null),
        closed,
        lane.equals(work) ? outbox.replicated() : LogEnds.NONE,
        failedJobs.report(image.catalog()),
        deadline,
        carried,
        carried.commits().isEmpty() ? List.of() : outbox.certificates());
  }

  /**
   * Reports finished transactions that no commit has taken along, and keeps an idle session alive.
   */
  private void upkeep() {
    if (closed) {
      return;
    }
    if (outbox.hasFinished() && !work.inFlight()) {
      work.plan();
    } else if (Math.min(versions.quietNanos(), work.quietNanos()) >= KEEP_ALIVE_NANOS) {
      versions.plan();
    }
    loop.schedule(UPKEEP_NANOS, this::upkeep);
  }

  private final class Replies implements TickLink.Listener {
    @Override
    public void answered(TickReply reply, long number) {
      if (!closed) {
        take(reply, number);
      }
    }

    @Override
    public void refused(String reason) {
      if (!refused) {
        refused = true;
        LOG.error("The directory refuses this proxy: {}", reason);
      }
    }

    @Override
    public void delivered(ProxyMail mail) {
      post.receive(mail);
    }

    @Override
    public void leaderDisconnected() {
      versions.giveUpWaiting();
      work.giveUpWaiting();
    }

    @Override
    public long ageNanos(long number) {
      return versions.ageNanos(number);
    }
  }

  private void take(TickReply reply, long number) {
    boolean otherSession = reply.nonce() != nonce || (session != 0 && reply.session() != session);
    TickLane lane = Tick.isForVersion(reply.number()) ? versions : work;
    if (otherSession || !lane.answer(number)) {
      return;
    }
    if (lane.equals(versions)) {
      pace.noteRoundTrip(versions.ageNanos(number));
      if (number >= versionTickBehindPiece && !link.isForwarding()) {
        versionTickBehindPiece = 0;
      }
    }
    boolean newLeader = reply.deadline().term() != deadline.term();
    deadline = reply.deadline();
    if (newLeader) {
      outbox.restartUploads();
    }

    if (reply.standing() == TickReply.Standing.LIVE) {
      advance(reply, number, loop.nowNanos() - lane.ageNanos(number));
    } else {
      reopen(reply);
    }
    if (!readers.isEmpty() && !versions.inFlight() && !outbox.hasAbandoned()) {
      versions.plan();
    }
    fetchHeldReply();
    if ((outbox.waiting() > 0 || session == 0) && !work.inFlight()) {
      work.plan();
    } else if (newLeader && work.inFlight()) {
      sendWork();
    }
  }

  private void advance(TickReply reply, long number, long sentAtNanos) {
    session = reply.session();
    time = reply.time();
    answeredAtNanos = loop.nowNanos();
    mark = mark.orLater(reply.mark());
    if (reply.version() >= latest.version()) {
      passOn(reply.outliers(), outliers, reply.version());
      passOn(reply.values(), values, reply.version());
      ClusterImage image = latest.image().with(ImageDelta.decode(reply.delta()));
      loop.level().hear(image.level());
      if (!image.knownProxies().equals(latest.image().knownProxies())) {
        proxies = Math.max(1, image.proxyCount());
      }
      if (image.catalog().fenceVersion() != latest.image().catalog().fenceVersion()) {
        fenceHistory = fenceHistory.followedBy(image.catalog().fenceHistory());
      }
      ReadVersion next =
          new ReadVersion(
              reply.version(),
              session,
              image,
              latest.decisions().with(reply.decisions()),
              reply.slowProxies());
      watcher.accept(next, sentAtNanos);
      latest = next;
    }
    ReadVersion current = latest;
    if (!Tick.isForVersion(reply.number())) {
      if (!outbox.settlePiece(reply.number(), loop.nowNanos())) {
        outbox.settle(reply, current.decisions(), current.image().catalog().fenceVersion());
      }
      return;
    }
    tripMicros = NANOSECONDS.toMicros(versions.ageNanos(number));
    // A client that was told of an unknown outcome may be reading to find out.
    if (outbox.hasAbandoned()) {
      return;
    }
    while (!readers.isEmpty() && readers.peek().tick <= number) {
      readers.remove().done.accept(current);
    }
  }

  /** Runs before the reply's version is published, so no listener is behind a reader. */
  private void passOn(RecentListings recent, @Nullable ListingListener listener, long version) {
    if (listener == null) {
      return;
    }
    if (recent.afterVersion() > latest.version()) {
      listener.missedSome(version);
    }
    for (RecentListings.Committed committed : recent.committed()) {
      if (committed.version() > latest.version()) {
        listener.committed(committed.version(), committed.listing());
      }
    }
  }

  private void reopen(TickReply reply) {
    LOG.warn("Session {} has expired; opening another", reply.session());
    Outbox expired = outbox;
    outbox = new Outbox();
    session = 0;
    nonce = newNonce();
    versions.abandon();
    work.abandon();
    // The image lacks the effects of these commands, so their results wait for the new session.
    nextVersion(_ -> {
      expired.expire(reply, outbox);
      work.plan();
    });
  }
}
