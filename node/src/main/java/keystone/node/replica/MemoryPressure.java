package keystone.node.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import keystone.model.TransactionId;
import keystone.wire.storage.AppendReply;
import org.jspecify.annotations.Nullable;

/**
 * Turns this node's unflushed bytes into a demand on primaries, here and elsewhere: only a primary
 * can flush, and a node holds mostly backups.
 *
 * <p>Past half of the budget it asks for every partition whose log is at least its average. Some
 * partition always has one, and no flush is spent on a small one. Call it on the node's loop.
 */
public final class MemoryPressure {
  /** A log this short holds no write, only the starts of terms. */
  private static final int IDLE_LOG_BYTES = 16;

  /** Busy writers fill about this much while the first flushes are on their way. */
  private static final long FLUSH_LEAD_BYTES = 8 << 20;

  /** Long enough for flushes to free whatever else they can. */
  private static final long HOG_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Replicas replicas;
  private final long budgetBytes;
  private int flushAboveBytes = AppendReply.NO_PRESSURE;
  private long logBytes;
  private int meanLogBytes;
  private @Nullable TransactionId hog;
  private long hogSinceNanos;
  private boolean hogHasWaited;

  public MemoryPressure(Replicas replicas, long budgetBytes) {
    this.replicas = replicas;
    this.budgetBytes = budgetBytes;
  }

  /** Looks at every copy, so call it a few times a second. */
  public void update(long nowNanos) {
    long writtenBytes = 0;
    int written = 0;
    logBytes = 0;
    for (Replica replica : replicas.all()) {
      Copy copy = replica.copy();
      if (copy != null) {
        logBytes += copy.log().sizeBytes();
        if (copy.flushableBytes() > IDLE_LOG_BYTES) {
          writtenBytes += copy.flushableBytes();
          written++;
        }
      }
    }
    boolean pressed = written > 0 && replicas.memoryBytes() > budgetBytes / 2;
    meanLogBytes = written == 0 ? Integer.MAX_VALUE : (int) (writtenBytes / written);
    flushAboveBytes = pressed ? meanLogBytes - 1 : AppendReply.NO_PRESSURE;
    TransactionId found = isFull() ? findHog() : null;
    hogSinceNanos = Objects.equals(found, hog) ? hogSinceNanos : nowNanos;
    hog = found;
    hogHasWaited = nowNanos - hogSinceNanos >= HOG_PATIENCE_NANOS;
  }

  /**
   * Whether the budget has stayed full, and half of it is this pending transaction's. No flush can
   * free that, so to let it go on waiting would only stop every other writer too.
   */
  public boolean isFilledBy(TransactionId id) {
    return hogHasWaited && id.equals(hog);
  }

  /** Whether a transaction takes over half of the budget, and would leave others too little. */
  public boolean wouldBeFilledBy(long transactionBytes, long usedBeforeBytes) {
    return transactionBytes > budgetBytes / 2
        && usedBeforeBytes + transactionBytes > budgetBytes / 8 * 7;
  }

  private @Nullable TransactionId findHog() {
    Map<TransactionId, Long> bytes = new HashMap<>();
    for (Replica replica : replicas.all()) {
      Copy copy = replica.copy();
      if (copy != null) {
        for (Map.Entry<TransactionId, Copy.Pending> each : copy.pending().entrySet()) {
          if (bytes.merge(each.getKey(), each.getValue().memoryBytes(), Long::sum)
              > budgetBytes / 2) {
            return each.getKey();
          }
        }
      }
    }
    return null;
  }

  public int flushAboveBytes() {
    return flushAboveBytes;
  }

  /** Among the logs that hold any write. */
  public int meanLogBytes() {
    return meanLogBytes;
  }

  public long usedBytes() {
    return replicas.memoryBytes();
  }

  /** What only a burst or an outage needs. The store has the use of it meanwhile. */
  public long spareBytes() {
    return Math.max(0, budgetBytes - Math.max(highBytes(), usedBytes()));
  }

  public double usedShare() {
    return (double) replicas.memoryBytes() / budgetBytes;
  }

  /** Whether flushes at their gentle pace are falling behind. */
  public boolean isHigh() {
    return replicas.memoryBytes() > highBytes();
  }

  private long highBytes() {
    return budgetBytes / 8 * 5;
  }

  /** Whether writes would be refused, unless flushes begin now. */
  public boolean isNearlyFull() {
    long leadBytes = Math.clamp(FLUSH_LEAD_BYTES, budgetBytes / 8, budgetBytes / 8 * 3);
    return replicas.memoryBytes() > budgetBytes - leadBytes;
  }

  public boolean isFull() {
    return replicas.memoryBytes() > budgetBytes;
  }

  /** The size of all logs, as of the last update. */
  public long logBytes() {
    return logBytes;
  }
}
