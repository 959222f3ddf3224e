package keystone.blob.lease;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import keystone.blob.BlobException;
import keystone.blob.Priority;
import keystone.runtime.Loop;
import keystone.wire.directory.BarrierOrder;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.UploadBarrier;
import org.jspecify.annotations.Nullable;

/**
 * Gets upload barriers for one process's uploads to one endpoint, and writes one when the leader
 * orders it (B8). Each goes to one bucket, which held the one before. So of two buckets that take
 * turns at the endpoint, only one can go on. Call it on its loop only.
 */
final class BarrierWriter {
  private record Waiter(long ticket, long sinceNanos, CompletableFuture<UploadBarrier> result) {}

  private final Loop loop;
  private final LeaseHolder holder;
  private final long clusterId;
  private final EndpointCheck check;
  private final BooleanSupplier mayWrite;
  private final long patienceNanos;
  private final long asker;
  private final Backoff backoff;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long ticket;
  private long doubtedAtNanos;
  private long repeatAtNanos;
  private boolean asking;
  private @Nullable BarrierOrder obeyed;
  private BarrierRequest.@Nullable Written written;

  BarrierWriter(
      Loop loop,
      LeaseTerms terms,
      LeaseHolder holder,
      long clusterId,
      EndpointCheck check,
      BooleanSupplier mayWrite) {
    this.loop = loop;
    this.holder = holder;
    this.clusterId = clusterId;
    this.check = check;
    this.mayWrite = mayWrite;
    asker = loop.random().nextLong();
    patienceNanos = terms.durationNanos();
    backoff = new Backoff(loop, terms.maxPauseNanos());
    doubtedAtNanos = loop.nowNanos();
  }

  /**
   * Completes, on the loop, with a barrier that was written after this call, and that the directory
   * has logged. It waits out an outage of the directory, which uploading again would not end.
   */
  CompletableFuture<UploadBarrier> next() {
    Waiter waiter = new Waiter(++ticket, loop.nowNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    if (!asking) {
      asking = true;
      loop.atEndOfTurn(this::ask);
    }
    return waiter.result;
  }

  /**
   * Call it about ten times a second, since requests and answers may be lost. The leader says by
   * itself when a request that it has heard is served, so that is repeated only once the leader may
   * want another writer.
   */
  void tick() {
    if (!waiters.isEmpty() && loop.nowNanos() - repeatAtNanos >= 0) {
      ask();
    }
  }

  private void ask() {
    asking = false;
    repeatAtNanos = loop.nowNanos();
    if (!waiters.isEmpty()) {
      holder.send(new BarrierRequest(clusterId, asker, check.position(), ticket, written));
    }
  }

  void heard(BarrierReply reply) {
    if (reply.asker() != asker) {
      return;
    }
    UploadBarrier barrier = reply.barrier();
    while (barrier != null && !waiters.isEmpty() && waiters.peek().ticket <= reply.servedTicket()) {
      backoff.reset();
      waiters.remove().result.complete(barrier);
    }
    if (isOverdue() && loop.nowNanos() - doubtedAtNanos > patienceNanos) {
      doubtedAtNanos = loop.nowNanos();
      check.require(Depth.MARKER).whenComplete((_, failure) -> giveUpOverdue(failure));
    }
    BarrierOrder order = reply.order();
    boolean isNew = order != null && !order.equals(obeyed) && !waiters.isEmpty();
    if (order != null && isNew && backoff.isOver() && mayWrite.getAsBoolean()) {
      obey(order);
    }
    boolean isAtWork = order == null || order.equals(obeyed);
    repeatAtNanos = loop.nowNanos() + (isAtWork ? BarrierOrder.PATIENCE_NANOS : 0);
  }

  /**
   * The barrier before is read beside the upload, and again beside the new one, so that they are in
   * one bucket. An attempt that fails may lie in another, so the next takes a new name.
   */
  private void obey(BarrierOrder order) {
    obeyed = order;
    UploadBarrier latest = order.latest();
    UploadBarrier next = order.next(loop.random().nextLong());
    CompletableFuture<Void> upload =
        check
            .store()
            .put(Barriers.nameOf(clusterId, next), ByteBuffer.allocate(1), Priority.DURABILITY);
    holder.uploading(upload);
    CompletableFuture.allOf(upload, follows(latest), check.requireNewest())
        .thenComposeAsync(
            _ ->
                order.equals(obeyed)
                    ? CompletableFuture.allOf(follows(latest), check.requireBarrier(next))
                    : CompletableFuture.allOf(),
            loop)
        .whenCompleteAsync(
            (_, failure) -> {
              if (!order.equals(obeyed)) {
                return;
              }
              if (failure == null) {
                written = new BarrierRequest.Written(order.id(), next.nonce());
                ask();
              } else {
                obeyed = null;
                repeatAtNanos = loop.nowNanos();
                backoff.pause();
                giveUpOverdue(failure);
              }
            },
            loop);
  }

  private boolean isOverdue() {
    return !waiters.isEmpty() && loop.nowNanos() - waiters.peek().sinceNanos > patienceNanos;
  }

  /** Time alone is no reason, since a store that is only slow would then never be flushed to. */
  private void giveUpOverdue(@Nullable Throwable failure) {
    while (failure != null && isOverdue()) {
      waiters.remove().result.completeExceptionally(BlobException.of(failure));
    }
  }

  private CompletableFuture<?> follows(@Nullable UploadBarrier latest) {
    return latest == null ? check.require(Depth.RENEWAL) : check.requireBarrier(latest);
  }
}
