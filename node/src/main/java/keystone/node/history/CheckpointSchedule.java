package keystone.node.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import keystone.wire.directory.ClusterTime;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;
import keystone.wire.settings.ClusterSettings;

/** Decides when checkpoints are taken and dropped (K4, K9). */
record CheckpointSchedule(ClusterSettings settings) {
  /** More than the schedule needs, unless clocks are wrong or the settings have changed. */
  private static final int MAX_SCHEDULED = 12;

  /** The commands that are due. */
  List<HistoryCommand> review(HistoryState state, ClusterTime time, int ownerEpoch) {
    List<HistoryCommand> due = new ArrayList<>();
    // First, so that a cluster with a limit and no archive is one that keeps no history.
    next(state.scheduled(), time, ownerEpoch).ifPresent(due::add);
    long maxKeepSeconds = settings.maxKeep().toSeconds();
    if (state.maxKeepSeconds() != maxKeepSeconds) {
      due.add(new HistoryCommand.Limit(maxKeepSeconds));
    }

    state.listed().stream()
        .filter(each -> isOver(each, state.scheduled(), time))
        .forEach(each -> due.add(new HistoryCommand.Drop(each.version(), each.name())));
    surplus(
            state.scheduled().stream()
                .filter(each -> !isOver(each, state.scheduled(), time))
                .toList())
        .ifPresent(each -> due.add(new HistoryCommand.Drop(each.version(), each.name())));
    if (!state.inheritance().released()
        && time.certainSeconds() - state.inheritance().sinceSeconds() >= maxKeepSeconds) {
      due.add(new HistoryCommand.Release());
    }
    return due;
  }

  /**
   * One that nobody waits for first lets the partitions that are written to flush in their own
   * time.
   */
  Optional<Checkpoint> toDescribe(HistoryState state, ClusterTime time) {
    long waitSeconds = settings.interval().dividedBy(60).toSeconds();
    return state.checkpoints().stream()
        .filter(each -> each.stage() == Checkpoint.Stage.TAKING)
        .filter(each -> each.prompt() || ageSeconds(each, time) >= waitSeconds)
        .findFirst();
  }

  /** The archive of a new owner epoch can be replayed only from a checkpoint of its own. */
  private Optional<HistoryCommand> next(
      List<Checkpoint> scheduled, ClusterTime time, int ownerEpoch) {
    Checkpoint last = scheduled.isEmpty() ? null : scheduled.getLast();
    boolean prompt = last == null || last.ownerEpoch() != ownerEpoch;
    boolean due =
        last != null && last.isReady() && ageSeconds(last, time) >= settings.interval().toSeconds();
    return settings.history().isZero() || !(prompt || due)
        ? Optional.empty()
        : Optional.of(
            new HistoryCommand.Schedule(
                last == null ? 0 : last.version(), settings.lifetime().toSeconds(), prompt));
  }

  /**
   * The span of history begins at a scheduled one until a later one is ready, and a whole span old.
   * Its own age and life say nothing of that.
   */
  private boolean isOver(Checkpoint checkpoint, List<Checkpoint> scheduled, ClusterTime time) {
    if (!checkpoint.isScheduled()) {
      return time.certainSeconds() - checkpoint.takenSeconds()
          >= Math.min(checkpoint.keepSeconds(), settings.maxKeep().toSeconds());
    }
    return settings.history().isZero()
        || scheduled.stream()
            .filter(later -> later.isReady() && later.version() > checkpoint.version())
            .anyMatch(later ->
                time.certainSeconds() - later.takenSeconds() > settings.history().toSeconds());
  }

  /**
   * Of too many, the one whose neighbours are closest. The archive leads past it from the one
   * before, so no time is lost. A prompt one may follow a gap.
   */
  private static Optional<Checkpoint> surplus(List<Checkpoint> scheduled) {
    List<Checkpoint> ready = scheduled.stream().filter(Checkpoint::isReady).toList();
    if (ready.size() <= MAX_SCHEDULED) {
      return Optional.empty();
    }
    return ready.stream()
        .gather(Gatherers.windowSliding(3))
        .filter(three -> !three.get(1).prompt())
        .min(
            Comparator.comparingLong(three ->
                Math.abs(three.getLast().takenSeconds() - three.getFirst().takenSeconds())))
        .map(three -> three.get(1));
  }

  /** A stamp from a clock that was ahead must not put anything off for as long. */
  private static long ageSeconds(Checkpoint checkpoint, ClusterTime time) {
    return Math.abs(time.membersSeconds() - checkpoint.takenSeconds());
  }
}
