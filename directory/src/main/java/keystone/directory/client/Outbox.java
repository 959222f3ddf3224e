package keystone.directory.client;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import keystone.model.ErrorCode;
import keystone.model.TransactionId;
import keystone.model.io.ByteWriter;
import keystone.runtime.Loop;
import keystone.wire.directory.Certificate;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.directory.LogEnds;
import keystone.wire.directory.LogPosition;
import keystone.wire.directory.SequenceSet;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.TickReply;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/**
 * A session's work that no reply has answered yet. Every tick of work carries all of it, so the
 * reply to a tick settles whatever had been added when that tick was sent. Ticks with a piece of a
 * large command come in between, and settle nothing.
 */
final class Outbox {
  private record Commit(
      long tick,
      TransactionId id,
      long fenceVersion,
      List<Certificate> certificates,
      Consumer<CommitOutcome> done,
      boolean abandoned) {}

  private record Finished(long tick, long sequence) {}

  private record Reached(long tick, List<LogPosition> positions) {}

  /** A command, which may move on to the next session's outbox. */
  static final class Submitted {
    private final Consumer<CommandResult> done;
    private SessionCommand command;
    private final Runnable progressed;
    private int bytes;
    private boolean wasSent;
    private @Nullable Upload upload;

    Submitted(SessionCommand command, Consumer<CommandResult> done) {
      this(command, done, () -> {});
    }

    Submitted(SessionCommand command, Consumer<CommandResult> done, Runnable progressed) {
      this.progressed = progressed;
      this.command = command;
      this.done = done;
      ByteWriter encoded = ByteWriter.forMeasuring();
      command.write(encoded);
      bytes = encoded.size();
    }

    void abandon() {
      command = new SessionCommand.Skip();
      bytes = 0;
      upload = null;
    }
  }

  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private final ArrayDeque<Finished> finished = new ArrayDeque<>();
  private final ArrayDeque<Submitted> commands = new ArrayDeque<>();

  private final ArrayDeque<Reached> reached = new ArrayDeque<>();

  /** By index, the values that no command holds yet. Those of a tick's commits share one. */
  private final Map<Integer, LongArrayList> values = new TreeMap<>();

  /** The unanswered ticks that carried only a piece. */
  private final NavigableSet<Long> pieceTicks = new TreeSet<>();

  private long firstCommand;

  void addCommit(
      long tick,
      TransactionId id,
      long fenceVersion,
      List<Certificate> certificates,
      Consumer<CommitOutcome> done) {
    commits.add(new Commit(tick, id, fenceVersion, certificates, done, false));
  }

  void addFinished(long tick, long sequence) {
    finished.add(new Finished(tick, sequence));
  }

  void addReplicated(long tick, List<LogPosition> positions) {
    reached.add(new Reached(tick, positions));
  }

  void addValues(Listing written) {
    long[] hashes = written.hashes();
    if (hashes == null) {
      list(written);
    } else {
      values
          .computeIfAbsent(written.index(), _ -> new LongArrayList())
          .addAll(LongArrayList.wrap(hashes));
    }
  }

  void addCommand(Submitted command) {
    commands.add(command);
  }

  /**
   * Asks for a commit no more, but for its abort. Reporting it finished would erase the decision of
   * one that has got through. The given tick's reply tells which it was.
   */
  void abandonCommit(long tick, TransactionId id) {
    Commit commit = commits.stream().filter(each -> each.id.equals(id)).findAny().orElse(null);
    if (commit == null) {
      return;
    }
    commits.remove(commit);
    commits.add(new Commit(tick, id, commit.fenceVersion, List.of(), commit.done, true));
    for (Submitted submitted : commands) {
      if ((submitted.command instanceof SessionCommand.ChangeCatalog tied
              && id.equals(tied.writes()))
          || (submitted.command instanceof SessionCommand.PassFences pass
              && id.equals(pass.id()))) {
        submitted.abandon();
      }
    }
    commands.add(new Submitted(new SessionCommand.AbortIfUndecided(id), _ -> {}));
  }

  /** Whether something that was given up on may yet be applied, by a tick that is on its way. */
  boolean hasAbandoned() {
    return !commands.isEmpty()
        && commands.stream()
            .anyMatch(submitted ->
                submitted.command instanceof SessionCommand.Skip
                    || submitted.command instanceof SessionCommand.AbortIfUndecided);
  }

  /** How many callers wait for a reply. */
  int waiting() {
    return commits.size() + commands.size();
  }

  /** Of the certificates, and the commands that the leader lacks. */
  long commandBytes() {
    long bytes = 0;
    for (Commit commit : commits) {
      for (Certificate certificate : commit.certificates) {
        bytes += certificate.sizeBytes();
      }
    }
    for (Submitted submitted : commands) {
      bytes += submitted.upload != null && submitted.upload.isDone() ? 0 : submitted.bytes;
    }
    return bytes;
  }

  boolean hasFinished() {
    return !finished.isEmpty();
  }

  LogEnds replicated() {
    int count = 0;
    for (Reached each : reached) {
      count += each.positions.size();
    }
    Int2LongMap highest = new Int2LongOpenHashMap(count);
    for (Reached each : reached) {
      for (LogPosition position : each.positions) {
        highest.mergeLong(position.incarnation(), position.end(), Math::max);
      }
    }
    LogEnds.Builder ends = new LogEnds.Builder(highest.size());
    Int2LongMaps.fastForEach(highest, each -> ends.add(each.getIntKey(), each.getLongValue()));
    return ends.build();
  }

  /** What must reach the leader before any more work can go, if anything (W17). */
  SessionCommand.@Nullable Piece piece(long tick, boolean mayBeOnItsWay, Loop loop) {
    long number = firstCommand;
    for (Submitted submitted : commands) {
      if (submitted.upload == null
          && submitted.bytes
              > (submitted.wasSent ? Upload.FIRST_PIECE_BYTES : Upload.ONCE_WHOLE_BYTES)) {
        submitted.upload = new Upload(submitted.command, loop.level().number());
      }
      if (submitted.upload != null && !submitted.upload.isDone()) {
        pieceTicks.add(tick);
        return submitted.upload.piece(number, tick, mayBeOnItsWay, loop.nowNanos());
      }
      number++;
    }
    return null;
  }

  /** Only one leader has the pieces, and only for one session. */
  void restartUploads() {
    for (Submitted submitted : commands) {
      if (submitted.upload != null) {
        submitted.upload.restart();
      }
    }
  }

  /** Returns false, having done nothing, if the tick carried the work itself. */
  boolean settlePiece(long tick, long nowNanos) {
    pieceTicks.headSet(tick).clear();
    if (!pieceTicks.remove(tick)) {
      return false;
    }
    for (Submitted submitted : commands) {
      if (submitted.upload != null && submitted.upload.answered(tick, nowNanos)) {
        submitted.progressed.run();
      }
    }
    return true;
  }

  /** Those of the commits in {@link #work}, which may not go without them. */
  List<Certificate> certificates() {
    List<Certificate> all = new ArrayList<>(0);
    for (Commit commit : commits) {
      all.addAll(commit.certificates);
    }
    return all;
  }

  SessionWork work() {
    values.forEach((index, written) -> list(new Listing(index, written.toLongArray())));
    values.clear();
    commands.forEach(submitted -> submitted.wasSent = true);

    Map<Long, LongStream.Builder> byFence = new TreeMap<>();
    for (Commit commit : commits) {
      if (commit.abandoned) {
        continue;
      }
      byFence
          .computeIfAbsent(commit.fenceVersion, _ -> LongStream.builder())
          .add(commit.id.sequence());
    }
    List<SessionWork.Commits> groups = new ArrayList<>();
    byFence.forEach((fence, sequences) ->
        groups.add(new SessionWork.Commits(fence, SequenceSet.of(sequences.build().toArray()))));
    return new SessionWork(
        groups,
        SequenceSet.of(finished.stream().mapToLong(Finished::sequence).toArray()),
        firstCommand,
        commands.stream()
            .map(submitted ->
                submitted.upload == null ? submitted.command : submitted.upload.standIn())
            .toList());
  }

  /**
   * Settles what a live session's reply covers. A commit that it holds no decision for was refused.
   */
  void settle(TickReply reply, KnownDecisions decisions, long fenceVersion) {
    while (!reached.isEmpty() && reached.peek().tick <= reply.number()) {
      reached.remove();
    }
    while (!finished.isEmpty() && finished.peek().tick <= reply.number()) {
      finished.remove();
    }
    while (!commits.isEmpty() && commits.peek().tick <= reply.number()) {
      Commit commit = commits.remove();
      decide(commit, decisions, whyRefused(commit, fenceVersion));
    }
    deliverResults(reply);
  }

  /**
   * Settles everything, since an expired session's state is final, and hands on what can be resent.
   */
  void expire(TickReply reply, Outbox successor) {
    KnownDecisions decisions = KnownDecisions.NONE.with(reply.decisions());
    boolean known = reply.standing() == TickReply.Standing.EXPIRED;
    deliverResults(reply);
    restartUploads();
    for (Submitted submitted : commands) {
      boolean cannotRepeat =
          submitted.command instanceof SessionCommand.Setting
              || submitted.command instanceof SessionCommand.ChangeCatalog
              || submitted.command instanceof SessionCommand.DeclareKey
              || submitted.command instanceof UniqueCommand.DeclareUnique
              || submitted.command instanceof SessionCommand.DropKey;
      if (cannotRepeat && !known) {
        submitted.done.accept(
            CommandResult.failure(
                reply.version(),
                ErrorCode.OUTCOME_UNKNOWN,
                "The proxy lost touch with the directory while it changed the schema"));
      } else {
        successor.commands.add(submitted);
      }
    }
    for (Commit commit : commits) {
      decide(
          commit,
          decisions,
          known ? CommitOutcome.Aborted.SESSION_EXPIRED : new CommitOutcome.Unknown());
    }
  }

  private static CommitOutcome.Aborted whyRefused(Commit commit, long fenceVersion) {
    if (commit.fenceVersion != fenceVersion) {
      return CommitOutcome.Aborted.FENCE_CHANGED;
    }
    return commit.certificates.isEmpty()
        ? CommitOutcome.Aborted.TOO_SLOW
        : CommitOutcome.Aborted.NOT_CERTIFIED;
  }

  private void list(Listing written) {
    commands.add(new Submitted(new IndexCommand.ListValues(written), _ -> {}));
  }

  private static void decide(Commit commit, KnownDecisions decisions, CommitOutcome otherwise) {
    long version = decisions.commitVersion(commit.id);
    commit.done.accept(version == 0 ? otherwise : new CommitOutcome.Committed(version));
  }

  private void deliverResults(TickReply reply) {
    long number = reply.firstResult();
    for (CommandResult result : reply.results()) {
      if (number++ == firstCommand) {
        firstCommand++;
        commands.remove().done.accept(result);
      }
    }
  }
}
