package keystone.directory.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.FollowerReport;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.storage.BucketResidue;

/**
 * Takes what was deleted by a version out of the history, which costs all history from before then
 * (K9). Its methods block the calling fiber.
 */
public final class HistoryErasure {
  private final HistoryClient directory;
  private final Consumer<String> waiting;
  private long earliestMillis = Long.MAX_VALUE;

  /**
   * Makes one that has done nothing.
   *
   * @param waiting is told, several times a second, what remains. It may throw to give up
   */
  public HistoryErasure(HistoryClient directory, Consumer<String> waiting) {
    this.directory = directory;
    this.waiting = waiting;
  }

  /** Comes before the version is chosen. It throws if some history would be out of reach. */
  public void begin() {
    HistoryState state = look("the directory has not answered", _ -> true).state();
    if (state.inheritance().isUnfinished()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "this cluster's restore in place did not finish, so it cannot erase the earlier cluster's objects. Run that restore again");
    }
    List<String> named =
        state.listed().stream()
            .filter(each -> !each.isScheduled())
            .map(each -> "'" + each.name() + "'")
            .toList();
    if (!named.isEmpty()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "deleted data may be in the checkpoint "
              + String.join(" and ", named)
              + ". Drop it first, with CALL keystone.dropCheckpoint(name)");
    }
    apply(new HistoryCommand.Release());
  }

  /**
   * Replaces the scheduled checkpoints with one that is after a version. Returns how much history
   * the erasure has cost, if there is any.
   */
  public Optional<Duration> renew(long version) {
    List<Checkpoint> earlier =
        look("the archive is catching up", now -> !now.archiveLacks(version)).state().scheduled();
    if (earlier.isEmpty()) {
      return Optional.empty();
    }
    Checkpoint last = earlier.getLast();
    apply(new HistoryCommand.Schedule(last.version(), last.keepSeconds(), true));
    HistoryReply ready =
        look(
            "a new checkpoint is being taken",
            now ->
                now.state().scheduled().stream()
                    .anyMatch(each -> each.isReady() && each.version() > last.version()));
    earlier.forEach(each -> apply(new HistoryCommand.Drop(each.version(), each.name())));
    earliestMillis = Math.min(earliestMillis, earlier.getFirst().timeMillis());
    return Optional.of(Duration.ofMillis(ready.timeMillis() - earliestMillis));
  }

  /**
   * Waits until the history that was given up has left the bucket, and each follower's (K19).
   * Returns what the followers' stores may keep even so.
   */
  public BucketResidue finish() {
    HistoryReply swept =
        look(
            "the earlier history is being deleted",
            now ->
                now.state().checkpoints().stream().noneMatch(Checkpoint::isDropped)
                    && now.state().archive().swept() >= now.state().archive().start());
    long start = swept.state().archive().start();
    BucketResidue residue = BucketResidue.NONE;
    for (FollowerReport copy : swept.followers()) {
      String bucket = copy.bucket();
      residue =
          look(
                  "the copy in %s has not been pruned. Start its follower, or delete the copy and run 'keystone follow --forget %s'"
                      .formatted(bucket, bucket),
                  now -> now.follower(bucket).map(each -> each.swept() >= start).orElse(true))
              .follower(bucket)
              .map(FollowerReport::residue)
              .map(residue::and)
              .orElse(residue);
    }
    return residue;
  }

  private void apply(HistoryCommand command) {
    HistoryClient.repeat(
        () -> directory.apply(command),
        _ -> true,
        () -> waiting.accept("the directory has not answered"));
  }

  private HistoryReply look(String what, Predicate<HistoryReply> done) {
    return HistoryClient.repeat(directory::look, done, () -> waiting.accept(what));
  }
}
