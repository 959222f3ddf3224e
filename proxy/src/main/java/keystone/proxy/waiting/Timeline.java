package keystone.proxy.waiting;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.Comparator;
import keystone.wire.storage.NodeTime;

/**
 * Divides one transaction's time among {@link Stage}s, which add up to its life. A wait for several
 * nodes is explained by the answer that ended it, and what that does not explain is its trip.
 */
public final class Timeline {
  /** By the stages' ordinals. */
  final long[] stageNanos = new long[Stage.ALL.size()];

  /** What is left to divide of the latest wait. */
  private long leftNanos;

  // The latest answer during this wait.
  private boolean answered;
  private long askedAtNanos;
  private long workNanos;
  private long nodeTimes;

  Timeline() {}

  public long nanos(Stage stage) {
    return stageNanos[stage.ordinal()];
  }

  /** The stages of a millisecond or more, the longest first, as in {@code version=12 commit=3}. */
  public String describe() {
    return Stage.ALL.stream()
        .filter(stage -> NANOSECONDS.toMillis(nanos(stage)) > 0)
        .sorted(Comparator.comparingLong(stage -> -nanos(stage)))
        .map(stage -> stage.label() + "=" + NANOSECONDS.toMillis(nanos(stage)))
        .collect(joining(" "));
  }

  void clear() {
    Arrays.fill(stageNanos, 0);
  }

  void beginWait() {
    answered = false;
  }

  void noteAnswer(long askedAtNanos, long workNanos, long nodeTimes) {
    answered = true;
    this.askedAtNanos = askedAtNanos;
    this.workNanos = workNanos;
    this.nodeTimes = nodeTimes;
  }

  /**
   * @param stalledNanos for how long the proxy's own loop stalled meanwhile
   */
  void endWait(Stage stage, long fromNanos, long toNanos, long stalledNanos) {
    leftNanos = toNanos - fromNanos;
    switch (stage) {
      case READ_TRIP, PREPARE_TRIP -> {
        if (answered) {
          explain(stage, fromNanos);
        }
        take(Stage.PROXY_STALL, stalledNanos);
      }
      case VERSION, COMMIT -> take(Stage.PROXY_STALL, stalledNanos);
      default -> {}
    }
    take(stage, leftNanos);
  }

  /** Gives a stage whatever no wait has taken of the transaction's life. */
  void end(Stage rest, long lifeNanos) {
    leftNanos = lifeNanos;
    for (long nanos : stageNanos) {
      leftNanos -= nanos;
    }
    take(rest, leftNanos);
  }

  /** What was measured comes first, since a stall only bounds the time that it cost. */
  private void explain(Stage trip, long fromNanos) {
    take(Stage.HEDGE, askedAtNanos - fromNanos);
    if (trip == Stage.READ_TRIP) {
      take(Stage.READ_BUCKET, NodeTime.BUCKET.nanosIn(nodeTimes));
      take(Stage.READ_DISK, NodeTime.DISK.nanosIn(nodeTimes));
      take(Stage.READ_QUEUE, NodeTime.QUEUE.nanosIn(nodeTimes));
      take(Stage.READ_WORK, workNanos);
    } else {
      take(Stage.PREPARE_CHECK, NodeTime.CHECK.nanosIn(nodeTimes));
      take(Stage.PREPARE_SYNC, NodeTime.SYNC.nanosIn(nodeTimes));
      take(Stage.FIRST_BACKUP, NodeTime.FIRST_BACKUP.nanosIn(nodeTimes));
      take(Stage.SLOWER_BACKUP, NodeTime.SLOWER_BACKUP.nanosIn(nodeTimes));
    }
    take(Stage.NODE_STALL, NodeTime.STALL.nanosIn(nodeTimes));
  }

  private void take(Stage stage, long wantedNanos) {
    long takenNanos = Math.max(0, Math.min(wantedNanos, leftNanos));
    stageNanos[stage.ordinal()] += takenNanos;
    leftNanos -= takenNanos;
  }
}
