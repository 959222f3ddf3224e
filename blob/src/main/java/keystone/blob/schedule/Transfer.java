package keystone.blob.schedule;

import keystone.blob.BlobException;
import keystone.runtime.FairQueue;
import org.jspecify.annotations.Nullable;

/** A request that waits its turn in a {@link Lane}, and then holds a place in its window. */
abstract class Transfer {
  static final long NO_DEADLINE = Long.MAX_VALUE / 2;

  final Lane lane;

  /** On the scheduler's clock. */
  long deadlineNanos = NO_DEADLINE;

  int sizeBytes;
  int team;

  /** Its place, while it is queued. */
  FairQueue<Transfer>.@Nullable Ticket ticket;

  Transfer(Lane lane, int sizeBytes) {
    this.lane = lane;
    this.sizeBytes = sizeBytes;
  }

  /** Sends it. In the end it must give its place back through {@link Lane#finished}. */
  abstract void start();

  /** Fails it while it is still queued. */
  abstract void refuse(BlobException reason);
}
