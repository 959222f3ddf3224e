package keystone.proxy.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import keystone.directory.client.CommitOutcome;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.change.Change;
import keystone.model.change.Premise;
import keystone.model.io.ByteReader;
import keystone.model.value.RowLimit;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.proxy.commit.Commit.Phase;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Sweeper;
import keystone.runtime.Loop;
import keystone.wire.Network;
import keystone.wire.directory.Outliers;
import keystone.wire.directory.SessionCommand;
import keystone.wire.storage.Outcome;
import keystone.wire.storage.OutcomeReply;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.PrepareReply;
import keystone.wire.storage.StorageTags;

/**
 * All the commits of one loop.
 *
 * <p>A commit is prepared at each partition's primary, and only then sent to the directory. Before
 * that, any failure aborts it. After that, nothing here may: the caller is told the directory's
 * decision, or that the outcome is unknown. Participants learn the outcome in the background, and a
 * committed transaction is reported finished only once all of them have it replicated.
 */
public final class Committer {
  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(10);
  private static final long AFTER_NOT_PRIMARY_NANOS = MILLISECONDS.toNanos(10);
  private static final long AFTER_OVERLOADED_NANOS = MILLISECONDS.toNanos(100);

  /** A primary that never hears of an abort asks the directory, so delivery may give up. */
  private static final long ABORT_DELIVERY_NANOS = SECONDS.toNanos(2);

  private final Loop loop;
  private final DirectoryAccess directory;
  private final Primaries primaries;
  private final Sweeper sweeper;
  private final Map<TransactionId, Commit> open = new LinkedHashMap<>();

  public Committer(Loop loop, Network network, DirectoryAccess directory) {
    this.loop = loop;
    this.directory = directory;
    this.primaries =
        new Primaries(new CoreLinks(loop, network, this::receive, this::sweep), directory);
    this.sweeper = new Sweeper(loop, SWEEP_NANOS, this::sweep);
  }

  /** Sorts changes into their partitions, keeping their order within each. */
  public static SortedMap<Integer, List<Change>> byPartition(
      List<Change> changes, int partitionCount) {
    SortedMap<Integer, List<Change>> shares = new TreeMap<>();
    for (Change change : changes) {
      shares
          .computeIfAbsent(change.vertex().partition(partitionCount), _ -> new ArrayList<>(2))
          .add(change);
    }
    return shares;
  }

  /**
   * Commits what was planned at a snapshot, and returns the commit version.
   *
   * @param shares not empty
   * @throws StaleSnapshot if it did not commit, but might if it is run again
   */
  public long commit(
      Snapshot snapshot, SortedMap<Integer, List<Change>> shares, Lifeline lifeline) {
    return publish(prepare(snapshot, shares, List.of(), lifeline));
  }

  /**
   * The first half of {@link #commit}. The caller must then {@link #publish} or {@link #abort} it.
   *
   * @throws Unconfirmed if a premise is false, or is about a partition that has no share
   */
  public Commit prepare(
      Snapshot snapshot,
      SortedMap<Integer, List<Change>> shares,
      List<Premise> premises,
      Lifeline lifeline) {
    lifeline.check();
    int partitionCount = snapshot.partitionCount();
    for (Premise premise : premises) {
      if (!shares.containsKey(premise.vertex().partition(partitionCount))) {
        throw new Unconfirmed();
      }
    }
    TransactionId id = snapshot.newTransactionId();
    List<Prepare> prepares = new ArrayList<>(shares.size());
    shares.forEach((partition, share) -> {
      List<Premise> own = new ArrayList<>(premises);
      own.removeIf(premise -> premise.vertex().partition(partitionCount) != partition);
      prepares.add(new Prepare(partition, own, id, snapshot.version(), share));
    });
    List<Outliers> outliers = Outliers.madeBy(shares.values(), snapshot.catalog());
    Commit commit = new Commit(id, snapshot.catalog().fenceVersion(), outliers, prepares, lifeline);
    open.put(id, commit);
    sweeper.ensureRunning();
    try {
      prepare(commit);
    } catch (RuntimeException e) {
      abort(commit);
      throw e;
    }
    return commit;
  }

  /** Gives up a commit that has not been published. It never blocks. */
  public void abort(Commit commit) {
    announce(commit, Outcome.ABORTED);
  }

  /** Whether every commit has ended, and its participants have been told. */
  public boolean isIdle() {
    return open.isEmpty();
  }

  private void prepare(Commit commit) {
    long nowNanos = loop.nowNanos();
    for (Participant participant : commit.participants) {
      primaries.send(participant, nowNanos);
    }
    if (!commit.lifeline.tryAwaitCluster(() -> commit.unanswered == 0 || commit.refusal != null)) {
      throw commit.metFullNode
          ? new KeystoneException(
              ErrorCode.OVERLOADED,
              "A storage node has no room for more unflushed writes. Nothing was applied; retry")
          : new KeystoneException(
              ErrorCode.UNAVAILABLE,
              "A partition did not take the write in time. Nothing was applied; retry");
    }
    if (commit.refusal != null) {
      throw commit.refusal;
    }
  }

  /** The second half of {@link #commit}. */
  public long publish(Commit commit) {
    commit.phase = Phase.DECIDING;
    commit.lifeline.setPastNoReturn(true);
    // Every tick that carries the commit carries these too, unless they have been applied.
    for (Outliers outliers : commit.outliers) {
      directory.submit(new SessionCommand.ListOutliers(outliers), _ -> {});
    }
    directory.commit(commit.id, commit.fenceVersion, outcome -> decided(commit, outcome));
    commit.lifeline.tryAwaitCluster(() -> commit.outcome != null);
    return switch (commit.outcome) {
      case CommitOutcome.Committed committed -> committed.version();
      case CommitOutcome.Aborted aborted -> {
        commit.lifeline.setPastNoReturn(false);
        throw new StaleSnapshot(ErrorCode.CONFLICT, describe(aborted));
      }
      case null, default ->
          throw new KeystoneException(
              ErrorCode.OUTCOME_UNKNOWN,
              "The proxy lost touch with the directory while committing. The transaction may or"
                  + " may not have been applied");
    };
  }

  private void decided(Commit commit, CommitOutcome outcome) {
    commit.outcome = outcome;
    switch (outcome) {
      case CommitOutcome.Committed committed -> announce(commit, committed.version());
      case CommitOutcome.Aborted _ -> announce(commit, Outcome.ABORTED);
      case CommitOutcome.Unknown _ -> open.remove(commit.id);
    }
    commit.lifeline.wake();
  }

  private void announce(Commit commit, long version) {
    commit.phase = version == Outcome.ABORTED ? Phase.ABORTED : Phase.COMMITTED;
    commit.decidedAtNanos = loop.nowNanos();
    commit.unanswered = commit.participants.length;
    for (Participant participant : commit.participants) {
      participant.message = new Outcome(participant.partition, commit.id, version);
      primaries.send(participant, commit.decidedAtNanos);
    }
    if (commit.phase == Phase.ABORTED) {
      directory.finished(commit.id);
    }
  }

  private void receive(int tag, ByteReader body) {
    if (tag == StorageTags.PREPARE_REPLY) {
      prepared(PrepareReply.read(body));
    } else if (tag == StorageTags.OUTCOME_REPLY) {
      told(OutcomeReply.read(body));
    }
  }

  private void prepared(PrepareReply reply) {
    Commit commit = open.get(reply.id());
    Participant participant = commit == null ? null : commit.awaited(reply.partition());
    if (commit == null || participant == null || !(participant.message instanceof Prepare sent)) {
      return;
    }
    commit.lifeline.meter().addRemoteWork(0, reply.coldReads());
    switch (reply.status()) {
      case PREPARED -> {
        if (!commit.noteAnswer(participant)) {
          commit.lifeline.noteProgress();
        }
      }
      case NOT_PRIMARY -> primaries.refused(participant, AFTER_NOT_PRIMARY_NANOS);
      case OVERLOADED -> {
        commit.metFullNode = true;
        primaries.refused(participant, AFTER_OVERLOADED_NANOS);
      }
      case CONFLICT -> commit.refusal = new Conflict(Contention.suspect(sent.changes()));
      case TOO_OLD ->
          commit.refusal =
              new StaleSnapshot(
                  ErrorCode.CONFLICT, "The transaction's version is too old to commit");
      case ROW_TOO_LARGE -> commit.refusal = RowLimit.exceeded();
      case UNCONFIRMED -> commit.refusal = new Unconfirmed();
      case TOO_LARGE -> commit.refusal = tooLarge();
      case FILLS_NODE ->
          commit.refusal =
              new KeystoneException(
                  ErrorCode.LIMIT_EXCEEDED,
                  "The transaction's writes would take over half of a storage node's memory for unflushed writes. Nothing was applied; split it, or raise --memory");
    }
    if (commit.unanswered == 0 || commit.refusal != null) {
      commit.lifeline.wake();
    }
  }

  private void told(OutcomeReply reply) {
    Commit commit = open.get(reply.id());
    Participant participant = commit == null ? null : commit.awaited(reply.partition());
    if (commit == null || participant == null || !commit.isDecided()) {
      return;
    }
    if (!reply.replicated()) {
      primaries.refused(participant, AFTER_NOT_PRIMARY_NANOS);
    } else if (commit.noteAnswer(participant)) {
      open.remove(commit.id);
      if (commit.phase == Phase.COMMITTED) {
        directory.finished(commit.id);
      }
    }
  }

  private boolean sweep() {
    long nowNanos = loop.nowNanos();
    open.values().removeIf(commit -> isLeftToPrimaries(commit, nowNanos));
    List<Commit> unsendable = new ArrayList<>(0);
    for (Commit commit : open.values()) {
      for (Participant participant : commit.participants) {
        if (participant.tooLarge && commit.phase == Phase.PREPARING) {
          commit.refusal = tooLarge();
          unsendable.add(commit);
        } else if (!participant.answered) {
          primaries.resendIfDue(participant, nowNanos);
        }
      }
    }
    unsendable.forEach(commit -> commit.lifeline.wake());
    return !open.isEmpty();
  }

  /** The directory keeps an expired session's decisions until every primary has asked for them. */
  private boolean isLeftToPrimaries(Commit commit, long nowNanos) {
    return commit.isDecided()
        && nowNanos - commit.decidedAtNanos > ABORT_DELIVERY_NANOS
        && (commit.phase == Phase.ABORTED || commit.id.session() != directory.sessionId());
  }

  private static KeystoneException tooLarge() {
    return new KeystoneException(
        ErrorCode.LIMIT_EXCEEDED,
        "A transaction may write at most " + (Prepare.MAX_BYTES >> 20) + " MiB to one partition");
  }

  private static String describe(CommitOutcome.Aborted aborted) {
    return switch (aborted) {
      case FENCE_CHANGED -> "The schema changed, or an import ran, during the transaction";
      case SESSION_EXPIRED -> "The proxy's session with the directory expired";
      case TOO_SLOW -> "The transaction took too long to commit";
    };
  }
}
