package keystone.directory.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.directory.state.Session;
import keystone.runtime.Loop;
import keystone.wire.Peer;
import keystone.wire.directory.DecisionUpdate;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.ProxyMail;
import keystone.wire.directory.RecentListings;
import keystone.wire.directory.Seat;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.WorkDeadline;
import keystone.wire.health.Laggards;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers proxies' ticks, and expires the sessions of those that fall silent. */
final class TickService {
  private static final Logger LOG = LoggerFactory.getLogger(TickService.class);
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_500);

  /**
   * Expiry would undo an import, whose process may be busy. A broken connection ends this grace.
   */
  private static final long FENCE_GRACE_NANOS = SECONDS.toNanos(30);

  /** Half a megabit a second, since an operator may run a command far from the cluster. */
  private static final long SLOW_NANOS_PER_BYTE = 16_000;

  private static final class Watch {
    final Patience patience;
    final Uploads uploads = new Uploads();
    @Nullable Peer peer;
    boolean heard;
    boolean succeeded;
    boolean serving;
    long oldestSnapshot;

    /** Work that is done, and whose reply waits for the proxy's next tick (T13). */
    @Nullable Tick unanswered;

    // The latest large delta that was sent to a command, and until when it may be on its way.
    long sentImageVersion;
    long arrivesByNanos;

    Watch(Patience patience) {
      this.patience = patience;
    }
  }

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final WorkDeadlines deadlines;
  private final Certifier certifier;
  private final Deltas deltas;
  private final ClusterClock clock;
  private final LogNotes logNotes;
  private final RecentDecisions decisions;
  private final Laggards laggards;
  private final SilentProxies silent;
  private final int position;
  private final Map<Long, Watch> watches = new HashMap<>();
  private final PinGrants pins = new PinGrants();

  private long oldestSnapshot;

  TickService(
      Loop loop,
      DirectoryState state,
      Rounds rounds,
      Deltas deltas,
      LogNotes logNotes,
      ClusterClock clock,
      int position) {
    this.clock = clock;
    this.position = position;
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.deltas = deltas;
    this.logNotes = logNotes;
    deadlines = new WorkDeadlines(loop, rounds);
    certifier = new Certifier(state, rounds);
    decisions = new RecentDecisions(state);
    silent = new SilentProxies(state, rounds);
    laggards = new Laggards(loop.nowNanos());
  }

  /** An entry has been applied. */
  void applied() {
    decisions.advance();
    certifier.applied();
  }

  /** No live proxy reads below this version. It is 0 until this leader has heard from them all. */
  long oldestSnapshot() {
    return oldestSnapshot;
  }

  /** The versions that are pinned. Where {@link #oldestSnapshot} has passed one, it is here. */
  List<Long> pins() {
    return pins.granted();
  }

  void receive(Peer from, Tick tick) {
    if (state.image().partitionCount() == 0 || clock.time().membersSeconds() == 0) {
      return;
    }
    if (tick.boltAddress() != null && mayBeOfferedAStranger(tick)) {
      return;
    }
    logNotes.logNow(tick.replicated());
    boolean taken = true;
    if (tick.session() == 0) {
      rounds.propose(
          new Command.OpenSession(tick.nonce(), tick.boltAddress(), tick.witness().levels()));
    } else if (!tick.work().isEmpty()) {
      taken = takeWork(tick);
    }
    if (tick.closing()) {
      rounds.propose(new Command.ExpireSession(tick.session()));
    }
    heard(from, tick, state.sessions().get(tick.session()));
    answerHeld(tick);
    if (!taken) {
      return;
    }
    ReplicatedLog.Completion answer =
        succeeded -> {
          if (succeeded && !hold(from, tick)) {
            reply(from, tick, tick, true);
          }
        };
    if (tick.session() == 0 || tick.hasWork() || tick.closing()) {
      rounds.afterNext(answer);
    } else if (Tick.isForVersion(tick.number()) && !tick.wantsConfirmed()) {
      reply(from, tick, tick, false);
    } else {
      rounds.afterConfirmation(answer);
    }
  }

  /** A reply answers every tick before it too, so only the latest is kept. */
  private boolean hold(Peer from, Tick tick) {
    Watch watch = watches.get(tick.session());
    if (!tick.followed() || watch == null || !from.equals(watch.peer)) {
      return false;
    }
    if (watch.unanswered == null || watch.unanswered.number() < tick.number()) {
      watch.unanswered = tick;
    }
    return true;
  }

  private void answerHeld(Tick next) {
    Watch watch = watches.get(next.session());
    if (watch != null && watch.unanswered != null && watch.peer != null) {
      Tick done = watch.unanswered;
      watch.unanswered = null;
      reply(watch.peer, done, next, true);
    }
  }

  private boolean takeWork(Tick tick) {
    Session session = state.sessions().get(tick.session());
    Uploads uploads = session != null && session.isLive() ? watch(session).uploads : new Uploads();
    List<SessionCommand> commands = tick.work().commands();
    if (commands.size() == 1 && commands.getFirst() instanceof SessionCommand.Piece piece) {
      return uploads.add(piece);
    }
    SessionWork work = uploads.complete(tick.work());
    if (work == null || !deadlines.admits(tick.deadline())) {
      return false;
    }
    SessionWork certified = certifier.certify(tick.session(), work, tick.certificates());
    deadlines.propose(new Command.Work(tick.session(), certified), tick.deadline());
    return true;
  }

  /**
   * In a copy of a running cluster's disks, the log names the original's proxies as live, and a new
   * one would send its drivers there. So it waits until each has been heard or has expired (W15),
   * unless a new proxy has called from its address.
   */
  private boolean mayBeOfferedAStranger(Tick opening) {
    if (state.sessions().withNonce(opening.nonce()) != null) {
      return false;
    }
    boolean stranger = false;
    for (Session session : state.sessions().current()) {
      KnownProxy proxy = session.isLive() ? session.asProxy() : null;
      if (proxy != null) {
        Watch watch = watch(session);
        watch.succeeded |= proxy.address().equals(opening.boltAddress());
        stranger |= !watch.heard && !watch.succeeded;
      }
    }
    return stranger;
  }

  private void heard(Peer from, Tick tick, @Nullable Session session) {
    if (session != null) {
      pins.heard(session.id(), tick.pins(), loop.nowNanos());
    }
    if (session != null && session.isLive()) {
      Watch watch = watch(session);
      watch.peer = from;
      watch.heard = true;
      if (watch.serving) {
        laggards.report(session.id(), MICROSECONDS.toNanos(tick.tripMicros()), loop.nowNanos());
      }
      watch.patience.heard(loop.nowNanos());
      watch.oldestSnapshot = Math.max(watch.oldestSnapshot, tick.oldestSnapshot());
    }
  }

  /** It brings what the proxy lacked when it sent the latest tick, which may be that same one. */
  private void reply(Peer to, Tick tick, Tick latest, boolean confirmed) {
    if (Tick.isForVersion(tick.number()) && deadlines.hasOverdue()) {
      return;
    }
    Seat seat =
        new Seat(state.image().clusterId(), position, state.image().ownerRecord().members().size());
    boolean opening = tick.session() == 0;
    Session session =
        opening ? state.sessions().withNonce(tick.nonce()) : state.sessions().get(tick.session());
    if (session == null) {
      to.send(
          new TickReply(
              tick.nonce(),
              tick.number(),
              rounds.term(),
              seat,
              confirmed,
              tick.session(),
              TickReply.Standing.FORGOTTEN,
              state.mark(),
              clock.time(),
              deadlines.grant(),
              laggards.relieved(),
              Deltas.NONE,
              0,
              List.of(),
              DecisionUpdate.NONE,
              RecentListings.UNKNOWN,
              RecentListings.UNKNOWN));
      return;
    }
    if (opening) {
      heard(to, tick, session);
    }
    boolean live = session.isLive();
    if (live && (deltas.mustWait(latest.imageVersion()) || to.isStillSending())) {
      return;
    }

    byte[] delta = live ? deltaFor(session, latest) : Deltas.NONE;
    if (delta == null) {
      return;
    }
    long heardVersion = latest.witness().mark().version();

    to.send(
        new TickReply(
            tick.nonce(),
            tick.number(),
            rounds.term(),
            seat,
            confirmed,
            session.id(),
            live ? TickReply.Standing.LIVE : TickReply.Standing.EXPIRED,
            state.mark(),
            clock.time(),
            deadlines.grant(),
            laggards.relieved(),
            delta,
            session.firstResult(),
            session.results(),
            live
                ? decisions.since(heardVersion, latest.decisionsHeld())
                : DecisionUpdate.whole(state.version(), session.decisions()),
            state.outliers().after(heardVersion),
            state.values().after(heardVersion)));
  }

  /**
   * Null while a large one may be on its way to a command, whose every tick would otherwise put
   * another copy on a slow link (W17). A proxy cannot wait so long for one that was lost.
   */
  private byte @Nullable [] deltaFor(Session session, Tick tick) {
    Watch watch = watch(session);
    if (tick.imageVersion() < watch.sentImageVersion
        && loop.nowNanos() - watch.arrivesByNanos < 0) {
      return null;
    }
    byte[] delta = deltas.since(tick.imageVersion());
    long transferNanos = delta.length * SLOW_NANOS_PER_BYTE;
    if (transferNanos > SILENCE_NANOS && session.asProxy() == null) {
      watch.sentImageVersion = deltas.version();
      watch.arrivesByNanos = loop.nowNanos() + Math.min(transferNanos, 2 * WorkDeadline.LIFE_NANOS);
    }
    return delta;
  }

  /**
   * Only between the connections of live sessions, and never so as to pile up before ticks'
   * replies.
   */
  void passOn(Peer from, ProxyMail mail) {
    Watch sender = watches.get(mail.from());
    Watch receiver = watches.get(mail.to());
    if (sender != null
        && from.equals(sender.peer)
        && receiver != null
        && receiver.peer != null
        && !receiver.peer.isStillSending()) {
      receiver.peer.send(mail);
    }
  }

  void disconnected(Peer peer) {
    for (Watch watch : watches.values()) {
      if (peer.equals(watch.peer)) {
        watch.peer = null;
        watch.sentImageVersion = 0;
        watch.patience.disconnected(loop.nowNanos());
      }
    }
  }

  void excuse(long stallNanos) {
    watches.values().forEach(watch -> watch.patience.excuse(stallNanos));
  }

  void check() {
    long oldest = Math.min(state.version(), pins.review(loop.nowNanos()));
    reviewLaggards();
    silent.check(loop.nowNanos());
    for (Session session : state.sessions().current()) {
      if (!session.isLive()) {
        continue;
      }
      Watch watch = watch(session);
      oldest = Math.min(oldest, watch.oldestSnapshot);
      if (watch.patience.remainingNanos(loop.nowNanos()) + graceNanos(session, watch) <= 0) {
        LOG.warn("Expiring the silent session {}", session.id());
        rounds.propose(new Command.ExpireSession(session.id()));
      }
    }
    oldestSnapshot = oldest;
    watches
        .keySet()
        .removeIf(id -> {
          Session session = state.sessions().get(id);
          return session == null || !session.isLive();
        });
  }

  private void reviewLaggards() {
    watches.forEach((id, watch) -> {
      watch.serving = servingProxy(id) != null;
      if (!watch.serving) {
        laggards.remove(id);
      }
    });
    List<Long> before = laggards.relieved();
    laggards.review(loop.nowNanos());
    if (!laggards.relieved().equals(before)) {
      LOG.warn(
          "The proxies that lag, and are left out of routing tables, are now {}",
          laggards.relieved().stream()
              .map(id -> requireNonNull(servingProxy(id)).address())
              .toList());
    }
  }

  private @Nullable KnownProxy servingProxy(long id) {
    Session session = state.sessions().get(id);
    KnownProxy proxy = session != null && session.isLive() ? session.asProxy() : null;
    return proxy != null && proxy.standing() == KnownProxy.Standing.SERVING ? proxy : null;
  }

  private long graceNanos(Session session, Watch watch) {
    boolean fencing =
        state.image().catalog().fences().stream()
            .anyMatch(fence -> fence.session() == session.id());
    return fencing && watch.peer != null ? FENCE_GRACE_NANOS : 0;
  }

  private Watch watch(Session session) {
    return watches.computeIfAbsent(
        session.id(), _ -> new Watch(new Patience(SILENCE_NANOS, SILENCE_NANOS, loop.nowNanos())));
  }
}
