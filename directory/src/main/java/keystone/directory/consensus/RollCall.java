package keystone.directory.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Address;
import keystone.wire.Message;
import keystone.wire.Network;
import keystone.wire.Peer;
import keystone.wire.Receiver;

/**
 * Asks the other members how they stand, from loop to loop, with no disk and no thread of Raft's on
 * the way. A question carries the asker's own report, and an answer repeats its number.
 */
public final class RollCall implements Receiver {
  public static final int ASK = 172;
  private static final int ANSWER = 173;

  /**
   * How a member stands.
   *
   * @param term as {@link ReplicatedLog#term} gives it
   * @param accuses whether it finds the leader of that term late
   * @param stalled whether its process has lately stood still
   * @param shortOfCores as its {@link keystone.wire.health.CoreShortage} has it
   * @param lossy whether it has lately lost packets
   * @param yields whether it leads, and asks to be replaced for that
   * @param timeoutMillis as {@link Succession#ownTimeoutMillis} gives it
   * @param syncNanos as {@link ReplicatedLog#syncNanos} gives it
   * @param clockSeconds as {@link QuorumClock#ownSeconds} gives it
   * @param levels those that its build supports
   * @param patienceNanos as {@link SlowMembers#nodePatienceNanos} gives it, or 0 unless it leads
   * @param stolenPercent as {@link HostSteal#expectedPercent} gives it. It is 100 below format
   *     level 3, so that no such member is preferred
   * @param successor as {@link LeadTransfer#successor} gives it
   */
  public record Report(
      long term,
      boolean fed,
      boolean accuses,
      boolean stalled,
      boolean shortOfCores,
      boolean lossy,
      boolean yields,
      int timeoutMillis,
      long syncNanos,
      long clockSeconds,
      Departure.Intent intent,
      Levels levels,
      long patienceNanos,
      int stolenPercent,
      int successor) {
    static final Report NONE =
        new Report(
            0,
            false,
            false,
            false,
            false,
            false,
            false,
            0,
            0,
            0,
            Departure.Intent.STAYING,
            Levels.ONLY_FIRST,
            0,
            0,
            ReplicatedLog.NOBODY);
  }

  /** Is told what the roll call hears. */
  interface Listener {
    /** The member's latest answer has changed. */
    void answered(Member member);

    default void askedBy(Member member, Report report) {}

    default void disconnected(Member member) {}
  }

  /** Another member, with its answer to the latest question that it has answered. */
  static final class Member {
    final int position;
    private final Peer peer;
    long answeredNumber;
    Report answer = Report.NONE;

    private Member(int position, Peer peer) {
      this.position = position;
      this.peer = peer;
    }
  }

  private record Call(int tag, long clusterId, long number, int sender, Report report)
      implements Message {
    static Call read(int tag, ByteReader in) {
      return new Call(
          tag,
          in.readLong(),
          in.readVarLong(),
          in.readVarInt(),
          new Report(
              in.readVarLong(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readVarInt(),
              in.readVarLong(),
              in.readSignedVarLong(),
              in.readEnum(Departure.Intent.values()),
              Levels.read(in),
              in.readVarLong(),
              in.has(Level.THIRD) ? in.readVarInt() : 100,
              in.has(Level.THIRD) ? in.readVarInt() - 1 : ReplicatedLog.NOBODY));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(clusterId);
      out.writeVarLong(number);
      out.writeVarInt(sender);
      out.writeVarLong(report.term);
      out.writeBoolean(report.fed);
      out.writeBoolean(report.accuses);
      out.writeBoolean(report.stalled);
      out.writeBoolean(report.shortOfCores);
      out.writeBoolean(report.lossy);
      out.writeBoolean(report.yields);
      out.writeVarInt(report.timeoutMillis);
      out.writeVarLong(report.syncNanos);
      out.writeSignedVarLong(report.clockSeconds);
      out.writeEnum(report.intent);
      report.levels.write(out);
      out.writeVarLong(report.patienceNanos);
      if (out.has(Level.THIRD)) {
        out.writeVarInt(report.stolenPercent);
        out.writeVarInt(report.successor + 1);
      }
    }
  }

  private final int self;
  private final LongSupplier clusterId;
  private final Supplier<Report> own;
  private final List<Member> others = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();
  private long lastNumber;

  public RollCall(
      Network network,
      List<Address> members,
      int self,
      LongSupplier clusterId,
      Supplier<Report> own) {
    this.clusterId = clusterId;
    this.self = self;
    this.own = own;
    for (int position = 0; position < members.size(); position++) {
      if (position != self) {
        others.add(new Member(position, network.connect(members.get(position), this)));
      }
    }
  }

  void listen(Listener listener) {
    listeners.add(listener);
  }

  int self() {
    return self;
  }

  List<Member> others() {
    return others;
  }

  /** Any member but this one. */
  Member at(int position) {
    return others.get(position < self ? position : position - 1);
  }

  int size() {
    return others.size() + 1;
  }

  int quorum() {
    return size() / 2 + 1;
  }

  /** Asks every other member, and returns the question's number. */
  long ask() {
    Call call = new Call(ASK, clusterId.getAsLong(), ++lastNumber, self, own.get());
    others.forEach(member -> member.peer.send(call));
    return lastNumber;
  }

  @Override
  public void receive(Peer from, int tag, ByteReader body) {
    Call call = Call.read(tag, body);
    if (!ClusterIds.mayBeSame(call.clusterId, clusterId.getAsLong())) {
      return;
    }
    if ((tag != ASK && tag != ANSWER) || call.sender == self || call.sender >= size()) {
      throw new FormatException("a roll call takes no message " + tag + " from " + call.sender);
    }
    Member member = at(call.sender);
    if (tag == ASK) {
      listeners.forEach(listener -> listener.askedBy(member, call.report));
      from.send(new Call(ANSWER, clusterId.getAsLong(), call.number, self, own.get()));
    } else if (call.number > member.answeredNumber) {
      member.answeredNumber = call.number;
      member.answer = call.report;
      listeners.forEach(listener -> listener.answered(member));
    }
  }

  @Override
  public void disconnected(Peer peer) {
    for (Member member : others) {
      if (member.peer.equals(peer)) {
        listeners.forEach(listener -> listener.disconnected(member));
      }
    }
  }
}
