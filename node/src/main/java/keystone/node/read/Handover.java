package keystone.node.read;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import keystone.node.read.ReadJob.Request;
import keystone.wire.Message;

/**
 * Takes reads from the loop of their connection, their <em>home</em>, to one that helps it, and
 * brings them back (R13). Only the home sends, so handing a read over costs no packet.
 */
final class Handover {
  /** Replies are charged to no ledger until they are home, so no more are made beyond this. */
  private static final long MAX_RETURNING_BYTES = 8 << 20;

  /** So many short reads take a loop about one slice. */
  private static final int FEW_READS = 32;

  private final ReadService home;
  private final ReadService helper;
  private final Map<Request, ReadJob> away = new HashMap<>();

  // Those that the helper has yet to look at.
  private final AtomicInteger unseen = new AtomicInteger();
  private final AtomicLong unseenBytes = new AtomicLong();

  private long seenAllAtNanos;
  private final AtomicLong returningBytes = new AtomicLong();

  Handover(ReadService home, ReadService helper) {
    this.home = home;
    this.helper = helper;
  }

  int unseen() {
    return unseen.get();
  }

  long unseenBytes() {
    return unseenBytes.get();
  }

  /** For the home: whether the helper would come to one more read within about a slice. */
  boolean keepsUp() {
    int reads = unseen.get();
    return reads == 0
        || (reads < FEW_READS && home.loop().nowNanos() - seenAllAtNanos < TeamTurns.SLICE_NANOS);
  }

  /** For the home. */
  void give(ReadJob job) {
    recall(job.request);
    away.put(job.request, job);
    job.handover = this;
    if (unseen.getAndIncrement() == 0) {
      seenAllAtNanos = home.loop().nowNanos();
    }
    unseenBytes.addAndGet(job.requestBytes);
    helper
        .loop()
        .execute(() -> {
          unseen.decrementAndGet();
          unseenBytes.addAndGet(-job.requestBytes);
          if (job.recalled) {
            job.abandon();
          } else {
            helper.resume(job);
          }
        });
  }

  /** For the home. The read will not be answered. */
  void recall(Request request) {
    ReadJob job = away.remove(request);
    if (job != null) {
      job.recalled = true;
      helper.loop().execute(() -> helper.cancel(request));
    }
  }

  /** For the home. */
  Stream<Request> requests() {
    return away.keySet().stream();
  }

  /** For the helper: whether the home has fallen behind with its replies. */
  boolean isBackedUp() {
    return returningBytes.get() > MAX_RETURNING_BYTES;
  }

  /** For the helper, which keeps the read. */
  void tell(Request request, Message notice) {
    home.loop().execute(() -> request.from().send(notice));
  }

  /** For the helper. The home takes the next step, unless it has recalled the read. */
  void giveBack(ReadJob job, long replyBytes, Step next) {
    returningBytes.addAndGet(replyBytes);
    home.loop()
        .execute(() -> {
          returningBytes.addAndGet(-replyBytes);
          job.handover = null;
          if (away.remove(job.request, job)) {
            next.takeAt(home);
          } else {
            job.abandon();
          }
        });
  }

  /** What is left to do for a read. */
  interface Step {
    void takeAt(ReadService home);
  }
}
