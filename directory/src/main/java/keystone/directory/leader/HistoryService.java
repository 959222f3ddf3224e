package keystone.directory.leader;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import keystone.directory.consensus.ReplicatedLog;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.CutoffLog;
import keystone.runtime.AuditLogger;
import keystone.wire.Peer;
import keystone.wire.directory.Decisions;
import keystone.wire.directory.Mark;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.Dating;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryRequest;

/** Logs changes of the checkpoints and the archive, and tells their state. */
final class HistoryService {
  private static final Decisions NO_DECISIONS = new Decisions(List.of());

  private final DirectoryState state;
  private final Rounds rounds;
  private final Deltas deltas;
  private final ClusterClock clock;
  private final ArchiveLag lag;
  private final Supplier<List<Integer>> lostPartitions;

  /** The last change before this office. This member may have been down when it was made. */
  private final long inheritedChange;

  HistoryService(
      DirectoryState state,
      Rounds rounds,
      Deltas deltas,
      ClusterClock clock,
      ArchiveLag lag,
      Supplier<List<Integer>> lostPartitions) {
    this.lostPartitions = lostPartitions;
    this.state = state;
    this.rounds = rounds;
    this.deltas = deltas;
    this.clock = clock;
    this.lag = lag;
    inheritedChange = state.changedAt();
  }

  void receive(Peer from, HistoryRequest request) {
    if (clock.time().membersSeconds() == 0) {
      return;
    }
    ReplicatedLog.Completion answer =
        succeeded -> {
          if (succeeded && !from.isStillSending()) {
            from.send(reply(request));
          }
        };
    HistoryCommand command = request.command();
    if (command == null || isOfAnotherHistory(command)) {
      rounds.afterConfirmation(answer);
    } else {
      rounds.proposeDated(() ->
          new Command.ChangeHistory(command, clock.dating().millis(), clock.membersNowSeconds()));
      rounds.afterNext(succeeded -> {
        if (succeeded) {
          auditedAct(command)
              .ifPresent(act -> AuditLogger.LOG.info("An operator or a node at {} {}", from, act));
        }
        answer.complete(succeeded);
      });
    }
  }

  /** Proxies audit clients' checkpoints, and routine upkeep is not audited. */
  private static Optional<String> auditedAct(HistoryCommand command) {
    return switch (command) {
      case HistoryCommand.Release _ -> Optional.of("began an erasure of history");
      case HistoryCommand.OutdateWrites _ -> Optional.of("began a rebuild");
      case HistoryCommand.Reinstate rebuilt ->
          Optional.of("handed in rebuilt partitions: " + rebuilt.copies().size());
      case HistoryCommand.Inherit _ -> Optional.of("took over an earlier cluster's objects");
      case HistoryCommand.Unfollow(String bucket) -> Optional.of("forgot the copy in " + bucket);
      case HistoryCommand.Limit _,
          HistoryCommand.Take _,
          HistoryCommand.Schedule _,
          HistoryCommand.Describe _,
          HistoryCommand.Drop _,
          HistoryCommand.Forget _,
          HistoryCommand.Advance _,
          HistoryCommand.Swept _,
          HistoryCommand.InheritMore _,
          HistoryCommand.Pass _,
          HistoryCommand.Settle _,
          HistoryCommand.Follow _ ->
          Optional.empty();
    };
  }

  /** A report may have been on its way while the cluster was put back to a snapshot (K19). */
  private boolean isOfAnotherHistory(HistoryCommand command) {
    return command instanceof HistoryCommand.Follow(FollowerReport report, Mark seen)
        && (report.through() > state.version() || (seen.isKnown() && !state.includes(seen)));
  }

  /** The earliest version that a header or a description has yet to be written of. */
  private long oldestUnwritten() {
    return state.history().state().listed().stream()
        .filter(each -> !each.isReady())
        .mapToLong(Checkpoint::version)
        .reduce(state.history().bounds(state.version()).frontier(), Math::min);
  }

  private HistoryReply reply(HistoryRequest request) {
    boolean routes = request.imageVersion() != HistoryRequest.NO_IMAGE;
    return new HistoryReply(
        request.id(),
        state.version(),
        state.changedAt(),
        dating(),
        clock.time(),
        state.nextId(),
        state.history().state(),
        state.history().catalogOf(request.catalogOf()),
        routes ? deltas.since(request.imageVersion()) : Deltas.NONE,
        routes ? state.sessions().decisions() : NO_DECISIONS,
        routes ? lostPartitions.get() : List.of(),
        routes ? state.cutoffs() : CutoffLog.EMPTY,
        state.followers(),
        state.lineageSince(oldestUnwritten()),
        state.oldProxiesUntil());
  }

  /** An epoch that ends now is in doubt for as long as the archive has been held up (A16). */
  private Dating dating() {
    Dating now = clock.dating();
    return now.ofWritesSince(
        state.history().bounds(state.version()).frontier() < inheritedChange
            ? state.history().state().archivedAtMillis()
            : now.millis() - lag.ofArchive().toMillis());
  }
}
