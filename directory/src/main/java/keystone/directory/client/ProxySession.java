package keystone.directory.client;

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
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.Listing;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.ProxyMail;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionNonce;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A proxy's session with the directory: versions to read at, commits and catalog commands. Call it
 * only on its loop, where callbacks run too, never from within the call that gave them.
 *
 * <p>Nothing times out here: the {@link TickSender} resends until a leader answers. When the
 * session expires, a new one opens by itself.
 */
public final class ProxySession {
  private static final Logger LOG = LoggerFactory.getLogger(ProxySession.class);

  private record Reader(long tick, Consumer<ReadVersion> done) {}

  private final Loop loop;
  private final ClusterNews news;
  private final TickSender ticks;
  private final ProxyPost post;
  private final ArrayDeque<Reader> readers = new ArrayDeque<>();
  private boolean refused;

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
    this.loop = loop;
    this.news = new ClusterNews(loop);
    TickLink link = new TickLink(loop, network, members, new Replies());
    this.ticks = new TickSender(loop, link, news, boltAddress, socket, oldestSnapshot);
    this.post = new ProxyPost(loop, link::post, ticks::session);
  }

  /**
   * The newest version seen, with an empty image before the first. Any thread may call. It may lack
   * acknowledged writes, so use it to route and plan, and {@link #nextVersion} to read.
   */
  public ReadVersion latest() {
    return news.latest();
  }

  /** How many proxies take clients, and at least 1. Any thread may call. */
  public int proxyCount() {
    return news.proxyCount();
  }

  /** As the latest reply gave it. Any thread may call. */
  public ClusterTime time() {
    return news.time();
  }

  /**
   * Longer than a catalog's, and at least as new as that of {@link #latest} (C5). Any thread may
   * call.
   */
  public FenceHistory fenceHistory() {
    return news.fenceHistory();
  }

  /** Whether a tick was answered so lately that the session should be live. Any thread may call. */
  public boolean isInTouch() {
    return news.isFresh();
  }

  /** Gets a version that holds every write acknowledged, by any proxy, before this call. */
  public void nextVersion(Consumer<ReadVersion> done) {
    readers.add(new Reader(ticks.versions.next(), done));
    ticks.versions.plan();
  }

  /**
   * Passes on what primaries have answered. Call it before the commit, or the report that it is
   * finished, which relies on those answers. It rides with them, or with earlier work (P7).
   */
  public void replicated(List<LogPosition> positions) {
    outbox().addReplicated(ticks.work.next(), positions);
  }

  /**
   * Commits a transaction that all of its participants have prepared. From here on only the outcome
   * decides: a caller that tires of waiting must neither abort it nor report it finished, but
   * {@link #abandon} it.
   *
   * @param certificates none unless it is serializable
   */
  public void commit(
      TransactionId id,
      long fenceVersion,
      List<Certificate> certificates,
      Consumer<CommitOutcome> done) {
    if (id.session() != ticks.session()) {
      loop.execute(() -> done.accept(CommitOutcome.Aborted.SESSION_EXPIRED));
      return;
    }
    outbox().addCommit(ticks.work.next(), id, fenceVersion, certificates, done);
    ticks.work.plan();
  }

  /** Lists the values of a transaction that is prepared. Call it before its commit (N5). */
  public void listValues(Listing written) {
    outbox().addValues(written);
  }

  /** Has a commit aborted unless it has got through. Its outcome still comes (W4). */
  public void abandon(TransactionId id) {
    outbox().abandonCommit(ticks.work.next(), id);
    ticks.work.plan();
  }

  /**
   * Reports that a transaction's commit is replicated in every participant, or that it will never
   * commit. Every sequence number that was taken must end here. It rides with later work, or goes
   * by itself within 30 ms.
   */
  public void finished(TransactionId id) {
    if (id.session() == ticks.session()) {
      outbox().addFinished(ticks.work.next(), id.sequence());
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
    outbox().addCommand(submitted);
    ticks.work.plan();
    return submitted::abandon;
  }

  public ProxyPost post() {
    return post;
  }

  /** Has the cluster's status show it. */
  public void report(FailedJobs.Failure failure) {
    ticks.failedJobs.add(failure);
  }

  /** Call it before any version is asked for. */
  public void tellOfListings(ListingListener ofOutliers, ListingListener ofValues) {
    news.tellOfListings(ofOutliers, ofValues);
  }

  /**
   * Tells of each version before it is published, and of when its tick was sent. The session was
   * live after that time, however long the reply has waited.
   */
  public void tellOfVersions(ObjLongConsumer<ReadVersion> listener) {
    news.tellOfVersions(listener);
  }

  /** Sets the versions that are pinned (F5), from the next tick on. */
  public void setPins(List<Long> versions) {
    ticks.setPins(versions);
  }

  /** Has later sessions open as those of a process that takes no clients. */
  public void stopAdvertising() {
    ticks.stopAdvertising();
  }

  /** Whether the directory lists this as serving, or may be about to. */
  public boolean mayBeServing() {
    long session = ticks.session();
    return session == 0
        || latest().image().knownProxies().stream()
            .anyMatch(proxy ->
                proxy.session() == session && proxy.standing() == KnownProxy.Standing.SERVING);
  }

  /** Asks, once, that the session expire now, and stops. Waiting callers are never answered. */
  public void close() {
    ticks.close();
  }

  private Outbox outbox() {
    return ticks.outbox();
  }

  private final class Replies implements TickLink.Listener {
    @Override
    public void answered(TickReply reply, long number) {
      if (!ticks.isClosed()) {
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
      ticks.versions.giveUpWaiting();
      ticks.work.giveUpWaiting();
    }

    @Override
    public long ageNanos(long number) {
      return ticks.versions.ageNanos(number);
    }
  }

  private void take(TickReply reply, long number) {
    TickLane lane = Tick.isForVersion(reply.number()) ? ticks.versions : ticks.work;
    if (!ticks.isOwn(reply) || !lane.answer(number)) {
      return;
    }
    boolean newLeader = ticks.isOfNewLeader(reply);
    ticks.noteAnswer(lane, reply, number);
    if (reply.standing() == TickReply.Standing.LIVE) {
      advance(reply, number, loop.nowNanos() - lane.ageNanos(number));
    } else {
      reopen(reply);
    }
    if (!readers.isEmpty() && !ticks.versions.inFlight() && !outbox().hasAbandoned()) {
      ticks.versions.plan();
    }
    ticks.followUp(newLeader);
  }

  private void advance(TickReply reply, long number, long sentAtNanos) {
    ticks.noteSession(reply.session());
    news.hear(reply, sentAtNanos);
    ReadVersion current = news.latest();
    if (!Tick.isForVersion(reply.number())) {
      if (!outbox().settlePiece(reply.number(), loop.nowNanos())) {
        outbox().settle(reply, current.decisions(), current.image().catalog().fenceVersion());
      }
      return;
    }
    ticks.noteTrip(number);
    // A client that was told of an unknown outcome may be reading to find out.
    if (outbox().hasAbandoned()) {
      return;
    }
    while (!readers.isEmpty() && readers.peek().tick <= number) {
      readers.remove().done.accept(current);
    }
  }

  private void reopen(TickReply reply) {
    LOG.warn("Session {} has expired; opening another", reply.session());
    Outbox expired = ticks.beginAnotherSession();
    // The image lacks the effects of these commands, so their results wait for the new session.
    nextVersion(_ -> {
      expired.expire(reply, outbox());
      ticks.work.plan();
    });
  }
}
