package keystone.store.read;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keystone.store.partition.Partition;
import keystone.store.tier.Fetches;
import keystone.wire.storage.Read;
import org.jspecify.annotations.Nullable;

/** One request, through however many attempts it takes. It holds the bytes fetched for it. */
public final class ReadTask {
  final Read request;
  final @Nullable Partition[] partitions;
  @Nullable Fetches fetches;
  int attempts;
  int coldReads;
  long wantedBytes;
  @Nullable BooleanSupplier isTimeUp;
  @Nullable CompletableFuture<Void> loading;

  /**
   * Creates a task.
   *
   * @param partitions the partition of each target, or null where the node lacks the copy asked for
   */
  public ReadTask(Read request, @Nullable Partition[] partitions) {
    this.request = request;
    this.partitions = partitions;
  }

  /** Makes it answer in short chunks and fetch in small rounds, since others share the node. */
  public void keepShort(BooleanSupplier timeIsUp) {
    isTimeUp = timeIsUp;
  }

  /** What all its attempts have asked for, and it therefore holds. */
  public long wantedBytes() {
    return wantedBytes;
  }

  /** Gives up what the last attempt asked for. The task must not be run again. */
  public void cancel() {
    if (fetches != null) {
      fetches.cancel();
    }
  }

  /** After an attempt that gave no reply: completes, normally, when it is worth trying again. */
  public CompletableFuture<Void> loaded() {
    return loading == null ? CompletableFuture.completedFuture(null) : loading;
  }
}
