package keystone.bulk.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import keystone.blob.BlobException;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.blob.lease.BucketLease;
import keystone.blob.lease.LeaseHolder;
import keystone.blob.lease.LeaseTerms;
import keystone.blob.lease.Standing;
import keystone.bulk.BulkException;
import keystone.directory.client.BarrierLink;
import keystone.model.change.Change;
import keystone.proxy.system.Administration;
import keystone.runtime.Loop;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.Address;
import keystone.wire.Network;
import keystone.wire.directory.BarrierReply;
import keystone.wire.directory.BarrierRequest;
import keystone.wire.directory.OwnerRecord;

/**
 * Holds a {@link BucketLease} for a command, for as long as it takes to get it and to confirm some
 * uploads. As a node does, it waits for a store that is only slow. Unlike a node, it gives up on a
 * directory that is silent.
 */
public final class CommandLease implements LeaseHolder {
  /** It outlasts an election, and a link that other uploads fill. */
  private static final Duration DURATION = Duration.ofSeconds(60);

  /** Long enough for a new cluster to choose its bucket, or for the store to come back. */
  private static final Duration PATIENCE = DURATION.dividedBy(2);

  private static final Duration TICK = Duration.ofMillis(100);

  private static final LeaseTerms TERMS =
      new LeaseTerms(
          DURATION.toNanos(),
          new Urgency(Priority.DURABILITY, DURATION.dividedBy(3).toMillis()),
          PATIENCE.dividedBy(15).toNanos());

  private final Loop loop;
  private final Supplier<CompletableFuture<OwnerRecord>> ownerRecords;
  private final BucketLease lease;
  private final BarrierLink link;
  private final CompletableFuture<Boolean> held = new CompletableFuture<>();
  private OwnerRecord ownerRecord = OwnerRecord.NONE;
  private boolean asking;
  private boolean isAwaitingLeader;
  private long recordAskedAtNanos;
  private long leaderHeardAtNanos;

  /**
   * Makes one that has read nothing. Call it on the loop.
   *
   * @param ownerRecords gives the directory's, as of some time after the call
   */
  CommandLease(
      Loop loop,
      Network network,
      List<Address> directory,
      BlobStore blobs,
      long clusterId,
      Supplier<CompletableFuture<OwnerRecord>> ownerRecords) {
    this.loop = loop;
    this.ownerRecords = ownerRecords;
    lease = new BucketLease(loop, blobs, clusterId, this, TERMS);
    link = new BarrierLink(network, directory, this::heard);
  }

  /** Returns once every endpoint has shown the cluster's marker, and otherwise throws (B2). */
  public static void require(ClusterSession session, BlobStore blobs) {
    confirmUploads(session, blobs, List.of());
  }

  /** Throws unless the cluster's bucket has every object of these attachments (B7, B8). */
  public static void confirm(ClusterSession session, BlobStore blobs, List<Change> attachments) {
    List<SegmentRef> segments =
        attachments.stream().map(change -> SegmentRef.of((Change.AttachSegment) change)).toList();
    if (!segments.isEmpty()) {
      confirmUploads(session, blobs, List.copyOf(new Manifest(0, segments).objectSizes().keySet()));
    }
  }

  public static void confirmUploads(ClusterSession session, BlobStore blobs, List<String> uploads) {
    long clusterId = session.call(Administration::clusterId);
    OwnerRecord first = session.ownerRecord();
    try {
      CompletableFuture.supplyAsync(
              () ->
                  new CommandLease(
                          session.loop(),
                          session.network(),
                          session.directory(),
                          blobs,
                          clusterId,
                          () ->
                              CompletableFuture.supplyAsync(
                                  session::ownerRecord, Thread::startVirtualThread))
                      .start(first, uploads),
              session.loop())
          .thenCompose(result -> result)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof BulkException refusal
          ? refusal
          : new BulkException(
              "cannot find the uploads in the cluster's bucket, so nothing was loaded: "
                  + BlobException.of(e).getMessage(),
              e);
    }
  }

  CompletableFuture<Void> start(OwnerRecord first, List<String> uploads) {
    ownerRecord = first;
    recordAskedAtNanos = loop.nowNanos();
    CompletableFuture<Void> result = held.thenCompose(_ -> lease.confirm(uploads));
    tickUntil(result);
    return result;
  }

  private void tickUntil(CompletableFuture<Void> result) {
    if (!held.isDone()) {
      awaitLease();
    } else if (loop.nowNanos() - leaderHeardAtNanos > DURATION.toNanos()) {
      result.completeExceptionally(
          new BlobException(BlobException.Kind.UNAVAILABLE, "the directory does not answer"));
    }
    if (result.isDone()) {
      link.close();
      return;
    }
    isAwaitingLeader = false;
    refreshOwnerRecord();
    lease.tick();
    leaderHeardAtNanos = isAwaitingLeader ? leaderHeardAtNanos : loop.nowNanos();
    loop.schedule(TICK.toNanos(), () -> tickUntil(result));
  }

  private void awaitLease() {
    Standing standing = lease.standing();
    if (lease.isHeld()) {
      leaderHeardAtNanos = loop.nowNanos();
      held.complete(true);
    } else if (standing.isFault()
        || (lease.overdueNanos() >= PATIENCE.toNanos() && !standing.equals(Standing.UNREAD))) {
      held.completeExceptionally(new BulkException(standing.reason() + "."));
    }
  }

  private void refreshOwnerRecord() {
    if (!asking) {
      asking = true;
      long askedAtNanos = loop.nowNanos();
      ownerRecords
          .get()
          .whenCompleteAsync(
              (latest, failure) -> {
                asking = false;
                if (failure == null) {
                  ownerRecord = latest;
                  recordAskedAtNanos = askedAtNanos;
                }
              },
              loop);
    }
  }

  private void heard(BarrierReply reply) {
    leaderHeardAtNanos = loop.nowNanos();
    lease.heard(reply);
  }

  @Override
  public OwnerRecord ownerRecord() {
    return ownerRecord;
  }

  @Override
  public long silenceNanos() {
    return loop.nowNanos() - recordAskedAtNanos;
  }

  @Override
  public void send(BarrierRequest request) {
    isAwaitingLeader = true;
    link.send(request);
  }
}
