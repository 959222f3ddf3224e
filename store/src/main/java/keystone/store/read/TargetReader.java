package keystone.store.read;

import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.segment.ListTag;
import org.jspecify.annotations.Nullable;

/** Reads one kind of {@link keystone.model.read.ReadSpec}, a bounded step at a time. */
interface TargetReader {
  /**
   * Appends some of a target's rows, in whole groups.
   *
   * @param from where the last step ended, or null to start
   * @return where this step ended, or null if the target is finished
   */
  @Nullable Position step(
      Partition partition, PartitionView view, int target, @Nullable Position from);

  /**
   * After a step that lacked bytes: where the next would start, if it is all but sure to be needed.
   * Otherwise null.
   */
  default @Nullable Position ahead() {
    return null;
  }

  /** Hears that the last step lacked no bytes, so that what it found can be trusted. */
  default void confirm() {}

  /** Hears which partitions a scan comes to next. */
  default void prefetch(@Nullable PartitionView[] views) {}

  /** A bit for each target of a batch that will need nothing from its segments. Only a hint. */
  default long atHand(@Nullable PartitionView[] views, int first) {
    return 0;
  }

  /** The only row or list that it reads of given vertices, or {@link ListTag#ALL}. Only a hint. */
  default int onlyTag() {
    return ListTag.ROW;
  }
}
