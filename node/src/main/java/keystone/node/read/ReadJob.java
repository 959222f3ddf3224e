package keystone.node.read;

import java.util.concurrent.TimeUnit;
import keystone.runtime.MemoryLedger.Claim;
import keystone.store.read.ReadTask;
import keystone.wire.Peer;
import keystone.wire.storage.NodeTime;
import keystone.wire.storage.Read;
import org.jspecify.annotations.Nullable;

/** A read, from its arrival to its answer. One loop at a time has it. */
final class ReadJob {
  final Request request;
  final Read read;
  final ReadTask task;
  final long deadlineNanos;
  final int requestBytes;
  private final long arrivedAtNanos;
  long endedAtNanos;
  long stallNanos;
  long workNanos;
  private long diskNanos;
  private long bucketNanos;

  /** Whether it came to the core address. */
  boolean besideWrites;

  /** Whether the proxy has been told that it waits. */
  boolean setAside;

  /** Whether the proxy has been told that it waits only for a core. */
  boolean saidQueued;

  /** For its reply, once that has proved to be large. */
  @Nullable Claim replyRoom;

  /** The way back, while it is away from the loop of its connection. */
  @Nullable Handover handover;

  /** Set by the loop of its connection while it is away. */
  volatile boolean recalled;

  /** Only the loop of the connection may use the peer. */
  record Request(Peer from, long id) {}

  ReadJob(Peer from, Read read, int requestBytes, ReadTask task, long nowNanos) {
    this.request = new Request(from, read.requestId());
    this.requestBytes = requestBytes;
    this.read = read;
    this.task = task;
    this.deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(read.timeoutMillis());
    this.arrivedAtNanos = nowNanos;
  }

  /** A probe asks whether the loop is alive, and has no targets. */
  boolean isProbe() {
    return read.serials().length == 0;
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - deadlineNanos > 0;
  }

  void abandon() {
    task.cancel();
    releaseReplyRoom();
  }

  void releaseReplyRoom() {
    if (replyRoom != null) {
      replyRoom.close();
    }
  }

  void addWaitForBytes(boolean ofBucket, long nanos) {
    bucketNanos += ofBucket ? nanos : 0;
    diskNanos += ofBucket ? 0 : nanos;
  }

  long nodeTimes(long nowNanos) {
    return NodeTime.STALL.of(stallNanos)
        | NodeTime.QUEUE.of(nowNanos - arrivedAtNanos - workNanos - diskNanos - bucketNanos)
        | NodeTime.DISK.of(diskNanos)
        | NodeTime.BUCKET.of(bucketNanos);
  }
}
