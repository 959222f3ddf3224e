package keystone.proxy.feed;

import keystone.model.io.Level;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.ReadArchive;

/**
 * Learns the format level of a checkpoint, which only its description in the bucket has (K13). Use
 * it on one loop only.
 */
public final class CheckpointLevels {
  private final ArchiveLinks links;

  /** Levels only rise, so no checkpoint from this version on is of the first. */
  private long pastFirstFrom = Long.MAX_VALUE;

  public CheckpointLevels(ArchiveLinks links) {
    this.links = links;
  }

  /**
   * Blocks the fiber. It is false below {@link Level#THIRD}, where no node can be asked.
   *
   * @param afterFailure throws if the checkpoint has ended
   */
  public boolean isOfFirstLevel(
      long clusterId, Checkpoint checkpoint, Lifeline lifeline, Runnable afterFailure) {
    if (checkpoint.version() >= pastFirstFrom || !links.loop().level().has(Level.THIRD)) {
      return false;
    }
    int level =
        new ArchiveReader(links, lifeline, afterFailure)
            .levelOf(new ReadArchive.Described(clusterId, checkpoint));
    if (Level.SECOND.isIn(level)) {
      pastFirstFrom = Math.min(pastFirstFrom, checkpoint.version());
    }
    return !Level.SECOND.isIn(level);
  }
}
