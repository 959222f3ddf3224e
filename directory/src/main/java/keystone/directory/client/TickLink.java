package keystone.directory.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.FormatException;
import keystone.runtime.Loop;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;
import keystone.wire.directory.Refusal;
import keystone.wire.directory.TermReply;
import keystone.wire.directory.Tick;
import keystone.wire.directory.TickReply;
import org.jspecify.annotations.Nullable;

/**
 * Carries a session's ticks to the members, and passes on the replies that can be trusted.
 *
 * <p>A tick for a version goes to the leader and, at the same time, to just enough followers to
 * make a quorum. A member raises its term before it votes, so if none of them is past the leader's
 * term, no later leader had been elected when the tick left (T4). A late tick goes to every member
 * (T6), and the followers that answer it first are the ones asked from then on.
 */
final class TickLink implements Receiver {
  /** A member that is not needed is still asked this often, so that its connection is open. */
  private static final long ASK_ALL_NANOS = MILLISECONDS.toNanos(500);

  private static final int SMOOTHING_DIVISOR = 8;

  /** What the link tells the session. */
  interface Listener {
    /** Takes a reply, which answers the ticks of its lane up to this number. */
    void answered(TickReply reply, long number);

    void refused(String reason);

    void leaderDisconnected();

    /** How long ago the tick for a version with this number was sent. */
    long ageNanos(long number);
  }

  private static final class Member {
    final Peer peer;

    // From its answer to the latest tick for a version that it has answered as a follower.
    long number;
    long term;

    Member(Peer peer) {
      this.peer = peer;
    }
  }

  private record Unconfirmed(Member sender, TickReply reply) {}

  private final Loop loop;
  private final Listener listener;
  private final int followersNeeded;

  /** Followers are asked in this order. */
  private final List<Member> members = new ArrayList<>();

  private @Nullable Member leader;
  private @Nullable Unconfirmed latest;
  private long highestTerm;
  private long lateNumber;
  private long timedNumber;
  private long roundTripNanos;
  private long askAllAtNanos;

  TickLink(Loop loop, Network network, List<Address> addresses, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    followersNeeded = addresses.size() / 2;
    addresses.forEach(address -> members.add(new Member(network.connect(address, this))));
    askAllAtNanos = loop.nowNanos();
  }

  /** The usual time to the quickest follower and back, which a slow leader does not change. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  void send(Tick tick) {
    boolean forVersion = Tick.isForVersion(tick.number());
    int followers = forVersion ? followersNeeded : 0;
    if (leader == null || tick.late()) {
      followers = members.size();
      lateNumber = forVersion ? tick.number() : lateNumber;
    } else if (forVersion && loop.nowNanos() - askAllAtNanos >= 0) {
      followers = members.size();
      askAllAtNanos = loop.nowNanos() + ASK_ALL_NANOS;
    }
    if (leader != null) {
      leader.peer.send(tick);
    }
    for (Member member : members) {
      if (!member.equals(leader) && followers-- > 0) {
        member.peer.send(tick);
      }
    }
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    Member sender = member(from);
    switch (tag) {
      case TickReply.TAG -> take(sender, TickReply.read(body));
      case TermReply.TAG -> take(sender, TermReply.read(body));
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

  private void take(Member sender, TickReply reply) {
    if (reply.term() >= highestTerm) {
      highestTerm = reply.term();
      leader = sender;
    }
    if (!Tick.isForVersion(reply.number())) {
      listener.answered(reply, reply.number());
    } else if (latest == null || supersedes(reply, latest.reply)) {
      latest = new Unconfirmed(sender, reply);
      if (followersNeeded == 0) {
        time(reply.number());
      }
      confirm();
    }
  }

  /** A successor's reply displaces a deposed leader's, which no follower would confirm. */
  private static boolean supersedes(TickReply reply, TickReply other) {
    return reply.number() > other.number() || reply.term() > other.term();
  }

  private void take(Member sender, TermReply reply) {
    if (reply.term() > highestTerm) {
      highestTerm = reply.term();
      leader = null;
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
    long confirmed = followersNeeded == 0 ? latest.reply.number() : 0;
    for (Member member : members) {
      long number = Math.min(member.number, latest.reply.number());
      if (number > confirmed && supporters(latest, number) >= followersNeeded) {
        confirmed = number;
      }
    }
    listener.answered(latest.reply, confirmed);
  }

  private int supporters(Unconfirmed claim, long number) {
    int count = 0;
    for (Member member : members) {
      if (!member.equals(claim.sender)
          && member.number >= number
          && member.term <= claim.reply.term()) {
        count++;
      }
    }
    return count;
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
