package keystone.node.history;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import keystone.model.io.FormatException;
import keystone.node.upkeep.LateUploads;
import keystone.runtime.Loop;
import keystone.store.history.HistoryLayout;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryState;

/**
 * Deletes the descriptions and the parts of the archive that the directory has given up (K3, A10).
 * An upload may arrive after the sweep that should have found it, so sweeps recur. Call it on the
 * node's loop only.
 */
final class HistorySweeps {
  private final Loop loop;
  private final long roundNanos;
  private final Duty ofDescriptions;
  private final Duty ofArchive;
  private final Map<HistoryLayout.Entry, String> names = new HashMap<>();
  private long descriptionsDueNanos;
  private long archiveDueNanos;

  private int ownerEpoch = -1;

  // A new start begins the rounds again. So does a new term, which cannot know what the last had
  // left.
  private long start = -1;
  private long term;
  private int archiveRoundsLeft;

  HistorySweeps(Loop loop, Duration round) {
    this.loop = loop;
    roundNanos = round.toNanos();
    ofDescriptions = new Duty(loop);
    ofArchive = new Duty(loop);
    descriptionsDueNanos = loop.nowNanos();
    archiveDueNanos = loop.nowNanos();
  }

  /** Takes the version of the checkpoint whose description this node may be uploading, or 0. */
  void takeTurn(Coordinator turn, long describing) {
    if (turn.state().checkpoints().stream().anyMatch(Checkpoint::isDropped)
        || ownerEpoch != turn.layout().ownerEpoch()
        || loop.nowNanos() - descriptionsDueNanos >= 0) {
      ofDescriptions.startIfIdle(() -> sweepDescriptions(turn, describing));
    }
    HistoryState.Archive archive = turn.state().archive();
    if (start != archive.start() || term != turn.image().placement(0).term()) {
      start = archive.start();
      term = turn.image().placement(0).term();
      archiveRoundsLeft = LateUploads.ROUNDS + 1;
    }
    if (archive.swept() < start
        || (archiveRoundsLeft > 0 && loop.nowNanos() - archiveDueNanos >= 0)) {
      ofArchive.startIfIdle(() -> sweepArchive(turn));
    }
  }

  /** Also ends the pins of dropped checkpoints, once no restore can find them. */
  private void sweepDescriptions(Coordinator turn, long describing) {
    int epoch = turn.layout().ownerEpoch();
    List<HistoryLayout.Entry> all = turn.list(turn.layout().descriptionFolder());
    names.keySet().retainAll(all);
    turn.delete(
        all.stream()
            .filter(entry ->
                (entry.layout().ownerEpoch() == epoch
                        ? entry.through() <= turn.now().version()
                        : entry.layout().ownerEpoch() < epoch)
                    && !isListed(entry, all, turn))
            .toList());
    turn.state().checkpoints().stream()
        .filter(each -> each.isDropped() && each.version() != describing)
        .forEach(each -> turn.log(new HistoryCommand.Forget(each.version(), each.name())));
    ownerEpoch = epoch;
    descriptionsDueNanos = loop.nowNanos() + roundNanos;
  }

  /**
   * One log entry's checkpoints share a version and a time, so only the contents tell theirs apart.
   */
  private boolean isListed(
      HistoryLayout.Entry entry, List<HistoryLayout.Entry> all, Coordinator turn) {
    List<Checkpoint> owners = turn.state().listed().stream().filter(entry::isOf).toList();
    if (owners.isEmpty()) {
      return false;
    }
    boolean isAlone =
        all.stream().filter(other -> other.isOf(owners.getFirst())).count() == 1
            && turn.state().checkpoints().stream().filter(entry::isOf).count() == 1;
    return isAlone
        || nameIn(entry, turn)
            .map(name -> owners.stream().anyMatch(owner -> owner.name().equals(name)))
            .orElse(true);
  }

  /** Empty if the description is damaged. */
  private Optional<String> nameIn(HistoryLayout.Entry entry, Coordinator turn) {
    try {
      return Optional.of(names.computeIfAbsent(entry, _ -> turn.describe(entry).name()));
    } catch (FormatException _) {
      return Optional.empty();
    }
  }

  private void sweepArchive(Coordinator turn) {
    Epochs.sweep(turn);
    archiveRoundsLeft--;
    archiveDueNanos = loop.nowNanos() + roundNanos;
  }
}
