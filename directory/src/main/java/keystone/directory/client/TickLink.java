package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.ForwardedReply;
import keystone.wire.directory.ForwardedTick;
import keystone.wire.directory.ProxyMail;
import keystone.wire.directory.Refusal;
import keystone.wire.directory.Seat;
import keystone.wire.directory.TermReply;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.WrongLevel;
import org.jspecify.annotations.Nullable;

/**
 * Carries a session's ticks to the members, and passes on the replies that can be trusted.
 *
 * <p>A tick for a version goes to the leader and, at the same time, to just enough followers to
 * make a quorum. A member raises its term before it votes, so if none of them is past the leader's
 * term, no later leader had been elected when the tick left (T4). A late tick goes to every member
 * (T6), and the followers that answer it first are the ones asked from then on.
 *
 * <p>The addresses are only ways to reach members: the quorum is counted by their {@link Seat}s.
 * With too few followers the leader confirms its own replies, and without the leader a follower
 * passes ticks on (T9).
 */
final class TickLink implements Receiver {
  /** A member that is not needed is still asked this often, so that its connection is open. */
  private static final long ASK_ALL_NANOS = MILLISECONDS.toNanos(500);

  /** Longer than an election, and short enough to try a few ways before the session expires. */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(300);

  private static final int SMOOTHING_DIVISOR = 8;

  /** What the link tells the session. */
  interface Listener {
    /** Takes a reply, which answers the ticks of its lane up to this number. */
    void answered(TickReply reply, long number);

    void refused(String reason);

    void leaderDisconnected();

    default void delivered(ProxyMail mail) {}

    /** How long ago the tick for a version with this number was sent. */
    long ageNanos(long number);
  }

  /** How long something has owed an answer. */
  private final class Debt {
    private boolean owed;
    private long sinceNanos;

    void incur() {
      sinceNanos = owed ? sinceNanos : loop.nowNanos();
      owed = true;
    }

    void settle() {
      owed = false;
    }

    boolean isOverdue() {
      return owed && loop.nowNanos() - sinceNanos > SILENCE_NANOS;
    }
  }

  private final class Member {
    final Peer peer;
    final Debt debt = new Debt();

    /** Null until it has answered as a follower. */
    @Nullable Seat seat;

    // From its answer to the latest tick for a version that it has answered as a follower.
    long number;
    long term;

    Member(Peer peer) {
      this.peer = peer;
    }

    void send(Tick tick) {
      debt.incur();
      peer.send(tick);
    }
  }

  private final Loop loop;
  private final Listener listener;
  private final Debt directReply = new Debt();
  private final Debt forwardedReply = new Debt();

  /** Followers are asked in this order. */
  private final List<Member> members = new ArrayList<>();

  private @Nullable Member leader;
  private @Nullable Seat leaderSeat;
  private @Nullable Member forwarder;

  /** The latest reply that needs the word of followers. */
  private @Nullable TickReply latest;

  private long clusterId;
  private long highestTerm;
  private long lateNumber;
  private long timedNumber;
  private long roundTripNanos;
  private long askAllAtNanos;

  TickLink(Loop loop, Network network, List<Address> addresses, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    addresses.forEach(address -> members.add(new Member(network.connect(address, this))));
    askAllAtNanos = loop.nowNanos();
  }

  /** The usual time to the quickest follower and back, which a slow leader does not change. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** Whether the leader must confirm the next version itself. */
  boolean hearsTooFewFollowers() {
    return leaderSeat != null && followersToAsk().size() < leaderSeat.othersNeeded();
  }

  /** Whether replies come only by way of a follower, if at all. */
  boolean isForwarding() {
    return directReply.isOverdue();
  }

  void send(Tick tick) {
    if (clusterId != tick.witness().clusterId()) {
      // Until now any directory's term has counted.
      clusterId = tick.witness().clusterId();
      highestTerm = 0;
    }
    boolean forVersion = Tick.isForVersion(tick.number());
    List<Member> followers = members;
    if (leader == null || tick.late()) {
      lateNumber = forVersion ? tick.number() : lateNumber;
    } else if (forVersion && loop.nowNanos() - askAllAtNanos >= 0) {
      askAllAtNanos = loop.nowNanos() + ASK_ALL_NANOS;
    } else {
      followers = forVersion ? followersToAsk() : List.of();
    }
    if (leader != null) {
      leader.send(tick);
    }
    for (Member member : followers) {
      if (!member.equals(leader)) {
        member.send(tick);
      }
    }
    directReply.incur();
    if (directReply.isOverdue()) {
      forward(tick);
    }
  }

  /** It is dropped while no leader is known. */
  void post(ProxyMail mail) {
    if (leader != null) {
      leader.peer.send(mail);
    }
  }

  /** Those that make a quorum with the leader, or as many of them as answer. */
  private List<Member> followersToAsk() {
    return leaderSeat == null ? List.of() : fellows(leaderSeat, member -> !member.debt.isOverdue());
  }

  /** The first members that pass the test, each in a seat of its own, up to a quorum. */
  private List<Member> fellows(Seat ofLeader, Predicate<Member> test) {
    List<Member> found = new ArrayList<>(ofLeader.othersNeeded());
    BitSet taken = new BitSet();
    for (Member member : members) {
      Seat seat = member.seat;
      if (found.size() < ofLeader.othersNeeded()
          && seat != null
          && seat.isFellowOf(ofLeader)
          && !taken.get(seat.position())
          && test.test(member)) {
        taken.set(seat.position());
        found.add(member);
      }
    }
    return found;
  }

  /** One follower at a time, so that a leader which is only slow gets no flood of repeats. */
  private void forward(Tick tick) {
    if (forwarder == null || forwardedReply.isOverdue()) {
      List<Member> heard =
          members.stream()
              .filter(member -> member.seat != null && !member.debt.isOverdue())
              .toList();
      forwarder = heard.isEmpty() ? null : heard.get(loop.random().nextInt(heard.size()));
      forwardedReply.settle();
    }
    if (forwarder != null) {
      forwardedReply.incur();
      forwarder.peer.send(new ForwardedTick(tick));
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    Member sender = member(from);
    switch (tag) {
      case TickReply.TAG -> take(sender, TickReply.read(body));
      case ForwardedReply.TAG -> take(null, TickReply.read(body));
      case TermReply.TAG -> take(sender, TermReply.read(body));
      case WrongLevel.TAG -> listener.refused(loop.level().refuse(WrongLevel.read(body).active()));
      case ProxyMail.TAG -> listener.delivered(ProxyMail.read(body));
      case Refusal.TAG -> listener.refused(Refusal.read(body).reason());
      default -> throw new FormatException("a session takes no message with the tag " + tag);
    }
  }

  @Override
  public void disconnected(Peer peer) {
    if (member(peer).equals(leader)) {
      leader = null;
      listener.leaderDisconnected();
    }
  }

  /** The sender is null if a follower has passed the reply on. */
  private void take(@Nullable Member sender, TickReply reply) {
    if (isStranger(reply.seat())) {
      return;
    }
    noteTerm(reply.term());
    if (reply.term() == highestTerm) {
      leaderSeat = reply.seat();
      leader = sender == null ? leader : sender;
    }
    if (sender == null) {
      forwardedReply.settle();
    } else {
      sender.debt.settle();
      directReply.settle();
    }
    if (reply.confirmed() || reply.seat().othersNeeded() == 0) {
      if (Tick.isForVersion(reply.number())) {
        time(reply.number());
      }
      listener.answered(reply, reply.number());
    } else if (latest == null || supersedes(reply, latest)) {
      latest = reply;
      confirm();
    }
  }

  private boolean isStranger(Seat seat) {
    return clusterId != 0 && seat.clusterId() != clusterId;
  }

  private void noteTerm(long term) {
    if (term > highestTerm) {
      highestTerm = term;
      leader = null;
    }
  }

  /** A successor's reply displaces a deposed leader's, which no follower would confirm. */
  private static boolean supersedes(TickReply reply, TickReply other) {
    return reply.number() > other.number() || reply.term() > other.term();
  }

  private void take(Member sender, TermReply reply) {
    if (isStranger(reply.seat())) {
      return;
    }
    noteTerm(reply.term());
    sender.debt.settle();
    if (!reply.seat().equals(sender.seat)) {
      sender.seat = reply.seat();
      sender.number = 0;
    }
    if (!Tick.isForVersion(reply.number()) || reply.number() <= sender.number) {
      return;
    }
    sender.number = reply.number();
    sender.term = reply.term();
    if (reply.number() == lateNumber) {
      members.sort(Comparator.comparing(member -> member.number < lateNumber));
    }
    time(reply.number());
    confirm();
  }

  private void time(long number) {
    if (number > timedNumber) {
      timedNumber = number;
      roundTripNanos += (listener.ageNanos(number) - roundTripNanos) / SMOOTHING_DIVISOR;
    }
  }

  /** The leader's latest reply is good for every tick that a quorum has answered. */
  private void confirm() {
    if (latest == null) {
      return;
    }
    long confirmed = 0;
    for (Member member : members) {
      long number = Math.min(member.number, latest.number());
      if (number > confirmed && isSupported(latest, number)) {
        confirmed = number;
      }
    }
    listener.answered(latest, confirmed);
  }

  private boolean isSupported(TickReply claim, long number) {
    return fellows(claim.seat(), member -> member.number >= number && member.term <= claim.term())
            .size()
        == claim.seat().othersNeeded();
  }

  private Member member(Peer peer) {
    for (Member member : members) {
      if (member.peer.equals(peer)) {
        return member;
      }
    }
    throw new IllegalArgumentException(peer + " is no member of the directory");
  }
}
