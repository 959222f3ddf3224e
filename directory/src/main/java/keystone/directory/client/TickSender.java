package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.LongSupplier;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.PinRequest;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionNonce;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.Witness;
import keystone.wire.directory.WorkDeadline;
import org.jspecify.annotations.Nullable;

/**
 * Sends the ticks of a {@link ProxySession}, in two lanes. One asks only for versions, which takes
 * no disk. The other carries the session's work, and waits for the log to be synced.
 */
final class TickSender {
  private static final long UPKEEP_NANOS = MILLISECONDS.toNanos(30);
  private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(200);

  private static final TickLane.Pace VERSIONS =
      new TickLane.Pace(MILLISECONDS.toNanos(1), 2, MILLISECONDS.toNanos(3), 0);

  /** A tick takes two round trips and a sync. */
  private static final TickLane.Pace WORK =
      new TickLane.Pace(MILLISECONDS.toNanos(2), 3, MILLISECONDS.toNanos(8), 1);

  final TickLane versions;
  final TickLane work;
  final FailedJobs failedJobs;

  private final Loop loop;
  private final TickLink link;
  private final ClusterNews news;
  private final @Nullable Address boltAddress;
  private final String socket;
  private final LongSupplier oldestSnapshot;
  private final TickPace pace;
  private Outbox outbox = new Outbox();
  private WorkDeadline deadline = WorkDeadline.NONE;
  private long session;
  private long nonce;
  private List<Long> pins = List.of();
  private long ticksSent;
  private long tripMicros;

  /**
   * It is 0 once the leader has answered that one, and so the last piece has arrived or is lost.
   */
  private long versionTickBehindPiece;

  private boolean followedWork;
  private boolean closed;
  private boolean advertises = true;

  /** Starts to open a session. */
  TickSender(
      Loop loop,
      TickLink link,
      ClusterNews news,
      @Nullable Address boltAddress,
      String socket,
      LongSupplier oldestSnapshot) {
    this.loop = loop;
    this.link = link;
    this.news = news;
    this.boltAddress = boltAddress;
    this.socket = socket;
    this.oldestSnapshot = oldestSnapshot;
    failedJobs = new FailedJobs(loop);
    pace = new TickPace(loop.pacer(), news::proxyCount, loop.nowNanos());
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

  /** It is 0 while none is open. */
  long session() {
    return session;
  }

  /** Each session has its own. */
  Outbox outbox() {
    return outbox;
  }

  boolean isClosed() {
    return closed;
  }

  void setPins(List<Long> versions) {
    pins = versions;
  }

  void stopAdvertising() {
    advertises = false;
  }

  /** Whether it is for the session that is open, or is being opened. */
  boolean isOwn(TickReply reply) {
    return reply.nonce() == nonce && (session == 0 || reply.session() == session);
  }

  /** Ask before {@link #noteAnswer}. */
  boolean isOfNewLeader(TickReply reply) {
    return reply.deadline().term() != deadline.term();
  }

  void noteAnswer(TickLane lane, TickReply reply, long number) {
    if (lane.equals(versions)) {
      pace.noteRoundTrip(versions.ageNanos(number));
      if (number >= versionTickBehindPiece && !link.isForwarding()) {
        versionTickBehindPiece = 0;
      }
    }
    if (isOfNewLeader(reply)) {
      outbox.restartUploads();
    }
    deadline = reply.deadline();
  }

  void noteSession(long live) {
    session = live;
  }

  /** Later ticks tell the leader how long this one took to bring a version. */
  void noteTrip(long number) {
    tripMicros = NANOSECONDS.toMicros(versions.ageNanos(number));
  }

  /** Comes after each answer, and sends for the work that is left. */
  void followUp(boolean newLeader) {
    fetchHeldReply();
    if ((outbox.waiting() > 0 || session == 0) && !work.inFlight()) {
      work.plan();
    } else if (newLeader && work.inFlight()) {
      sendWork();
    }
  }

  /** Returns the outbox of the one that has expired. */
  Outbox beginAnotherSession() {
    Outbox expired = outbox;
    outbox = new Outbox();
    session = 0;
    nonce = newNonce();
    versions.abandon();
    work.abandon();
    return expired;
  }

  void close() {
    closed = true;
    if (session != 0) {
      sendTick(work, outbox.work());
    }
  }

  private long newNonce() {
    long random = loop.random().nextLong();
    return boltAddress == null ? random : SessionNonce.of(socket, random);
  }

  private void askVersion() {
    if (!closed && session != 0) {
      sendTick(versions, SessionWork.NONE);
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
        sendTick(work, SessionWork.NONE);
        return;
      }
      SessionCommand.Piece piece = outbox.piece(work.next(), versionTickBehindPiece != 0, loop);
      if (piece == null) {
        sendTick(work, outbox.work());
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
    sendTick(work, alone);
  }

  /** Takes the lane's next number, and counts towards the pace. */
  private void sendTick(TickLane lane, SessionWork carried) {
    ReadVersion latest = news.latest();
    ClusterImage image = latest.image();
    boolean late = lane.isLate();
    boolean followed =
        !carried.commits().isEmpty() && pace.joinsLanes() && !late && !link.isForwarding();
    followedWork = lane.equals(work) ? followed : followedWork;
    pace.noteSent(loop.nowNanos());
    long oldest = Math.min(oldestSnapshot.getAsLong(), latest.version());
    link.send(
        new Tick(
            new Witness(image.clusterId(), "", news.mark(), 0, loop.level().supported()),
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
            carried.commits().isEmpty() ? List.of() : outbox.certificates()));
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
}
