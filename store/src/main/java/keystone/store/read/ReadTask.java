package keystone.store.read;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keystone.store.partition.Partition;
import keystone.store.tier.Fetches;
import keystone.wire.storage.Read;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/** One request, through however many attempts it takes. It holds the bytes fetched for it. */
public final class ReadTask {
  final Read request;
  final @Nullable Partition[] partitions;
  final Int2LongMap shortcutLookups = new Int2LongArrayMap();
  @Nullable Fetches fetches;
  @Nullable Partial partial;
  Fetches.Charge charge = Fetches.Charge.UNTIL_ARRIVAL;
  long replyBytes;
  int attempts;
  int coldReads;
  int youngPages;
  long wantedBytes;
  @Nullable BooleanSupplier isTimeUp;
  boolean besideTeams;
  boolean besideWrites;
  @Nullable CompletableFuture<Void> loading;
  @Nullable Throwable failure;

  /** A reply that is whole but for the targets that missed. */
  record Partial(ReadContext context, List<ReadReply.Refusal> refused, IntList missed) {}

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
    besideTeams = true;
  }

  /** Makes it answer in one short chunk, since its thread also takes the node's writes. */
  public void yieldToWrites(BooleanSupplier timeIsUp) {
    isTimeUp = timeIsUp;
    besideWrites = true;
  }

  /**
   * Has what it fetches count against the node's budget until it is answered, and not only until it
   * arrives. The caller must then run it until it gives a reply, or else {@link #cancel} it.
   */
  public void keepRoom() {
    charge = Fetches.Charge.UNTIL_RELEASE;
  }

  /** Says that the caller has claimed the memory for whatever it fetches. */
  public void markPrepaid() {
    charge = Fetches.Charge.PREPAID;
  }

  /** At least what the rows of its reply take, whether decoded or on the wire. */
  public long replyBytes() {
    return replyBytes;
  }

  /** The first failure that made it refuse a target, or null. */
  public @Nullable Throwable failure() {
    return failure;
  }

  /** What it holds: all that its attempts have asked for, and its partial reply. */
  public long wantedBytes() {
    return wantedBytes + partialBytes();
  }

  /** A copy that was dropped while the task waited is refused like one that was never held. */
  void forgetClosedCopies() {
    for (int target = 0; target < partitions.length; target++) {
      Partition partition = partitions[target];
      if (partition != null && partition.isClosed()) {
        partitions[target] = null;
      }
    }
  }

  long partialBytes() {
    return partial == null ? 0 : partial.context.replyBytes;
  }

  /** Gives up what the last attempt asked for. The task must not be run again. */
  public void cancel() {
    if (fetches != null) {
      fetches.cancel();
    }
  }

  /** After an attempt that gave no reply: whether it waits for more than the disk cache. */
  public boolean waitsForBucket() {
    return fetches != null && fetches.askedBucket();
  }

  /** After an attempt that gave no reply: completes, normally, when it is worth trying again. */
  public CompletableFuture<Void> loaded() {
    return loading == null ? CompletableFuture.completedFuture(null) : loading;
  }
}
