package keystone.store.job;

import java.lang.ref.SoftReference;
import org.jspecify.annotations.Nullable;

/**
 * The last defence against a job that takes more memory than was counted for it. The JVM clears
 * every soft reference before it runs out of heap, so the loss of this one says that it was about
 * to, and leaves room for the running jobs to fail instead of the process. For the store's worker.
 */
public final class HeapReserve {
  private final int sizeBytes;
  private @Nullable SoftReference<byte[]> reserve;

  /** One of no size never fails a job. */
  public HeapReserve(int sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  /**
   * Keeps the reserve in use, so that it is cleared only in need, and replaces a lost one once no
   * job is running. To be called about once a second.
   */
  public void renew(boolean jobsRunning) {
    if (sizeBytes > 0 && (reserve == null || reserve.get() == null) && !jobsRunning) {
      reserve = new SoftReference<>(new byte[sizeBytes]);
    }
  }

  /** Fails the calling job if the heap has run out since the last renewal. */
  void check() {
    if (reserve != null && reserve.refersTo(null)) {
      throw new IllegalStateException("the heap ran out while the job was running");
    }
  }
}
