package keystone.directory.consensus;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;

/** One member's folder and its Raft. Calls and callbacks are on the member's loop. */
public interface ReplicatedLog {
  /** No member, where a position is expected. */
  int NOBODY = -1;

  /** A sync that takes this long is no hiccup. */
  long STALLED_SYNC_NANOS = 1_000_000_000;

  /** What the folder held when the process began. Call it once. */
  StoredLog found();

  /**
   * Gives the machine's entries after a stored log's snapshot, committed or not, with their
   * versions.
   */
  void replay(StoredLog log, ObjLongConsumer<byte[]> entries);

  /** Replaces the stored log, atomically and durably. The member never votes in the log's term. */
  void store(StoredLog log, Runnable done);

  /**
   * Joins the group, on the log that was stored last. The machine is restored from its snapshot.
   */
  void start(Machine machine);

  /** Leaves the group, and gives what is left on disk. The machine hears nothing more. */
  void stop(Consumer<StoredLog> done);

  /**
   * Proposes an entry. It succeeds once applied here; after a failure it may still be applied.
   * Entries are applied in the order of these calls. An empty one is kept from the machine.
   */
  void append(byte[] entry, Completion done);

  /** The last entry applied, empty ones included. */
  LogEnd applied();

  /**
   * The highest term stored, or 0 unless it has joined. It rises before any other member hears this
   * one vote, stand or follow in it.
   */
  long term();

  /**
   * The term in which this member leads, if that is its current one, or else 0. All that any leader
   * acknowledged up to that term has been applied here.
   */
  long leadingTerm();

  /** Whether it leads, or follows a leader whose committed entries it keeps receiving. */
  boolean isFed();

  /** On the leader, how many members are down, cut off, not yet admitted or not being fed. */
  int absentMembers();

  /**
   * How long this member's disk has lately taken to sync entries, or 0 if it has had none. One that
   * has stalled counts before it ends.
   */
  long syncNanos();

  /**
   * The share of its packets to other members that it has lately lost, or NaN if it cannot tell.
   */
  double lossShare();

  /**
   * Sets how long to wait for a silent leader, and up to how much longer than usual for votes. They
   * last until the member leaves the group.
   *
   * @param roundTripMillis what any answer may take besides, or 0 if the links are fast
   */
  void setElectionTimeout(int millis, int extraVoteMillis, int roundTripMillis);

  /** Skips the election timeout, unless this member has voted in an election that is under way. */
  void standForElection();

  /** Called once, unless the process ends. */
  interface Completion {
    void complete(boolean succeeded);
  }

  /** What the log drives. */
  interface Machine {
    /** Applies a committed entry. Versions rise, with gaps where the log has entries of its own. */
    void apply(long version, byte[] entry);

    /** As {@link ClusterIds} compares it. */
    default long clusterId() {
      return 0;
    }

    /** Captures the state now. Any thread may then finish its encoding. */
    Supplier<byte[]> captureSnapshot();

    default byte[] snapshot() {
      return captureSnapshot().get();
    }

    /** Replaces all state with a snapshot's, or with the initial state if it is empty. */
    void restore(byte[] snapshot);

    /**
     * Gives the leader's position, or {@link #NOBODY} between two leaders. If it is this member's,
     * every entry of earlier leaders has been applied.
     */
    void leaderChanged(int leader);

    /** This member has refused its vote to a candidate whose log is shorter than its own. */
    void refusedCandidate();

    /**
     * The election timeout has run out at another member of this term, and this one has refused to
     * back it: its own timeout is still running, or its log is longer. No term has risen.
     */
    void refusedPreVote(int candidate);
  }
}
