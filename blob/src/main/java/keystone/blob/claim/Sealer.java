package keystone.blob.claim;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobException;
import keystone.runtime.Loop;
import keystone.wire.directory.Seal;
import keystone.wire.directory.SealOrder;
import keystone.wire.directory.SealReply;
import keystone.wire.directory.SealRequest;
import org.jspecify.annotations.Nullable;

/**
 * Gets one process's uploads to one endpoint sealed, and writes a seal when the leader orders it
 * (B8). Each seal goes to one bucket, which held the one before. So of two buckets that take turns
 * at the endpoint, only one can go on. Call it on its loop only.
 */
public final class Sealer {
  /** What it needs of its process. */
  public interface Host {
    /** Sends it to the directory's leader. It may be lost. */
    void send(SealRequest request);

    /** Whether the bucket is known to be the cluster's now (B2). */
    boolean permitsWrites();

    /** Reads the endpoint's marker, and fails unless that permits writes. */
    CompletableFuture<?> confirm();

    /** Fails if the endpoint lacks a recent object, as a copy made object by object may. */
    CompletableFuture<?> requireNewest();

    /** Is shown each upload of a seal. */
    default void uploading(CompletableFuture<?> upload) {}
  }

  private record Waiter(long ticket, long sinceNanos, CompletableFuture<Seal> result) {}

  private final Loop loop;
  private final Seals seals;
  private final Host host;
  private final long patienceNanos;
  private final long asker;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long ticket;
  private long doubtedAtNanos;
  private boolean asking;
  private @Nullable SealOrder obeyed;
  private SealRequest.@Nullable Written written;

  /**
   * Makes one that nobody waits for.
   *
   * @param asker a random number, which no other uses
   */
  public Sealer(Loop loop, Seals seals, Host host, long asker, long patienceNanos) {
    this.loop = loop;
    this.seals = seals;
    this.host = host;
    this.asker = asker;
    this.patienceNanos = patienceNanos;
    doubtedAtNanos = loop.nowNanos();
  }

  /**
   * Completes, on the loop, with a seal that was written after this call, and that the directory
   * has logged. It waits out an outage of the directory, which uploading again would not end.
   */
  public CompletableFuture<Seal> seal() {
    Waiter waiter = new Waiter(++ticket, loop.nowNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    if (!asking) {
      asking = true;
      loop.atEndOfTurn(this::ask);
    }
    return waiter.result;
  }

  /** Call it about ten times a second, since requests and answers may be lost. */
  public void ask() {
    asking = false;
    if (!waiters.isEmpty()) {
      host.send(new SealRequest(seals.clusterId(), asker, seals.endpoint(), ticket, written));
    }
  }

  public void heard(SealReply reply) {
    if (reply.asker() != asker) {
      return;
    }
    Seal seal = reply.seal();
    while (seal != null && !waiters.isEmpty() && waiters.peek().ticket <= reply.sealedTicket()) {
      waiters.remove().result.complete(seal);
    }
    if (isOverdue() && loop.nowNanos() - doubtedAtNanos > patienceNanos) {
      doubtedAtNanos = loop.nowNanos();
      host.confirm().whenCompleteAsync((_, failure) -> giveUpOverdue(failure), loop);
    }
    SealOrder order = reply.order();
    if (order != null && !order.equals(obeyed) && !waiters.isEmpty() && host.permitsWrites()) {
      obey(order);
    }
  }

  /**
   * The seal before is read beside the upload, and again beside the new one, so that they are in
   * one bucket. An attempt that fails may lie in another, so the next takes a new name.
   */
  private void obey(SealOrder order) {
    obeyed = order;
    Seal latest = order.latest();
    Seal next = order.next(loop.random().nextLong());
    CompletableFuture<Void> upload = seals.write(next);
    host.uploading(upload);
    CompletableFuture.allOf(upload, follows(latest), host.requireNewest())
        .thenCompose(_ -> CompletableFuture.allOf(follows(latest), seals.require(next)))
        .whenCompleteAsync(
            (_, failure) -> {
              if (!order.equals(obeyed)) {
                return;
              }
              if (failure == null) {
                written = new SealRequest.Written(order.id(), next.nonce());
                ask();
              } else {
                obeyed = null;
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

  private CompletableFuture<?> follows(@Nullable Seal latest) {
    return latest == null ? host.confirm() : seals.require(latest);
  }
}
