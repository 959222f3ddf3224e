package keystone.blob.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import keystone.blob.BlobException;
import keystone.blob.Endpoint;
import keystone.blob.lease.Standing.Kind;
import keystone.runtime.Loop;
import keystone.wire.directory.UploadBarrier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one endpoint, one reading at a time, and knows whether it holds the cluster's bucket (B2).
 * A reading makes its requests in turn, and ends at the first bad answer. Call it on its loop only.
 */
final class EndpointCheck {
  /** A periodic reading comes at least this often, in steps, whatever the last has cost. */
  private static final int MAX_REST_STEPS = 7;

  private static final Standing UNWITNESSED =
      new Standing(Kind.UNKNOWN, "it has yet to hear of the cluster's newest objects");

  private final Loop loop;
  private final LeaseTerms terms;
  private final LeaseHolder holder;
  private final Markers markers;
  private final Endpoint endpoint;
  private final PacedStore store;
  private final int position;
  private final LongConsumer renewed;
  private final Runnable standingChanged;
  private final Dispute dispute;
  private final Backoff rechecks;
  private Standing standing = Standing.UNREAD;
  private int suspicions;
  private int clearedSuspicions;
  private boolean reading;
  private @Nullable CompletableFuture<Standing> next;
  private Depth nextDepth = Depth.MARKER;
  private long goodAtNanos;
  private long paidAtNanos;
  private long restedAtNanos;
  private boolean unanswered;
  private long unansweredSinceNanos;
  private String failure = "";

  /**
   * Makes one that has read nothing.
   *
   * @param store the endpoint's, as the markers read it too
   * @param renewed is given the start of each good reading that went beyond the marker
   */
  EndpointCheck(
      Loop loop,
      LeaseTerms terms,
      LeaseHolder holder,
      Markers markers,
      PacedStore store,
      int position,
      LongConsumer renewed,
      Runnable standingChanged) {
    this.loop = loop;
    this.terms = terms;
    this.holder = holder;
    this.markers = markers;
    this.endpoint = markers.endpoint(position);
    this.store = store;
    this.position = position;
    this.renewed = renewed;
    this.standingChanged = standingChanged;
    paidAtNanos = loop.nowNanos();
    dispute = new Dispute(loop, holder);
    rechecks = new Backoff(loop, terms.maxPauseNanos());
  }

  int position() {
    return position;
  }

  PacedStore store() {
    return store;
  }

  /** What the last reading found that was not throttled. */
  Standing standing() {
    return standing;
  }

  /** When the last good reading began. */
  long goodAtNanos() {
    return goodAtNanos;
  }

  long unansweredNanos() {
    return unanswered ? loop.nowNanos() - unansweredSinceNanos : 0;
  }

  /** Why the last reading failed, or nothing. */
  String failure() {
    return failure;
  }

  /** A store that throttles has not gone away, and must not be asked more than the lease needs. */
  boolean isFresh() {
    long freshNanos = store.areMarkersThrottled() ? terms.durationNanos() : terms.stepNanos();
    return isSound() && loop.nowNanos() - goodAtNanos < freshNanos;
  }

  /** Whether a periodic reading may go here now. */
  boolean isRested() {
    return isSound() && !unanswered && loop.nowNanos() - restedAtNanos >= 0;
  }

  private boolean isSound() {
    return standing.permitsWrites() && suspicions == clearedSuspicions;
  }

  /** Has the next reading be an inspection, and come soon. */
  void suspect() {
    suspicions++;
  }

  /** Ends the backoff, since the directory has said something that may change the answer. */
  void heardNews() {
    rechecks.reset();
  }

  /** Reads again, less and less often, for as long as all is not well. */
  void tick() {
    dispute.tick();
    if (!reading && (!isSound() || unanswered) && rechecks.isOver()) {
      // A reading that gets no answer costs one request, and writers may be waiting for it.
      rechecks.pauseAtMost(unanswered ? terms.stepNanos() * 6 / 5 : terms.maxPauseNanos());
      read(Depth.RENEWAL);
    }
  }

  /**
   * The result of a reading that begins after this call, and that other callers may share. The
   * future completes on the loop, and does not fail.
   */
  CompletableFuture<Standing> read(Depth depth) {
    CompletableFuture<Standing> result = next;
    if (result == null) {
      result = new CompletableFuture<>();
      next = result;
      loop.atEndOfTurn(this::startNext);
    }
    nextDepth = depth.compareTo(nextDepth) > 0 ? depth : nextDepth;
    return result;
  }

  /** The same, but the future fails unless the reading permits writes. */
  CompletableFuture<Void> require(Depth depth) {
    return read(depth).thenAccept(Standing::requireWritable);
  }

  /** Fails unless the endpoint has the newest objects. */
  CompletableFuture<Void> requireNewest() {
    return holder.firstMissingOfNewest(position, store).thenAccept(this::requireNone);
  }

  CompletableFuture<Void> requireBarrier(UploadBarrier barrier) {
    return missing(barrier).thenAccept(this::requireNone);
  }

  /** Completes with its name if the endpoint lacks it. */
  CompletableFuture<Optional<String>> missing(UploadBarrier barrier) {
    String name = Barriers.nameOf(markers.clusterId(), barrier);
    return store.hasByte(name, 0).thenApply(has -> has ? Optional.empty() : Optional.of(name));
  }

  private void requireNone(Optional<String> missing) {
    if (missing.isPresent()) {
      suspect();
      lacking(missing.get()).requireWritable();
    }
  }

  private void startNext() {
    CompletableFuture<Standing> result = next;
    if (result == null || reading) {
      return;
    }
    Depth depth = isSound() ? nextDepth : Depth.INSPECTION;
    long startNanos = loop.nowNanos();
    int examined = depth == Depth.INSPECTION ? suspicions : clearedSuspicions;
    long readsBefore = store.readCount();
    next = null;
    nextDepth = Depth.MARKER;
    reading = true;
    unansweredSinceNanos = unanswered ? unansweredSinceNanos : startNanos;
    unanswered = true;
    markers
        .compare(position, holder::ownerRecord, depth != Depth.MARKER)
        .thenCompose(
            found -> found.permitsWrites() ? lookFurther(found, depth) : completedFuture(found))
        .whenComplete((found, thrown) -> {
          Standing outcome = thrown == null ? answered(found) : failed(thrown);
          if (!PacedStore.isThrottling(thrown) || standing.kind() == Kind.UNKNOWN) {
            setStanding(outcome);
          }
          if (outcome.permitsWrites()) {
            clearedSuspicions = examined;
            passed(depth, startNanos, store.readCount() - readsBefore);
          }
          reading = false;
          startNext();
          result.complete(outcome);
        });
  }

  private void setStanding(Standing found) {
    if (!found.equals(standing)) {
      standing = found;
      standingChanged.run();
    }
  }

  private CompletableFuture<Standing> lookFurther(Standing found, Depth depth) {
    boolean witnessed = holder.knowsNewestObjects();
    if (depth == Depth.MARKER || !witnessed) {
      return completedFuture(witnessed ? found : UNWITNESSED);
    }
    return missingLatestBarrier()
        .thenCompose(missing ->
            missing.isEmpty() && depth == Depth.INSPECTION
                ? holder.firstMissingOfNewest(position, store)
                : completedFuture(missing))
        .thenApply(missing -> missing.map(this::lacking).orElse(found));
  }

  private CompletableFuture<Optional<String>> missingLatestBarrier() {
    Optional<UploadBarrier> latest = holder.latestBarrier(position);
    return latest
        .map(this::missing)
        .orElse(completedFuture(Optional.empty()))
        .thenApply(missing -> {
          if (missing.isPresent()
              && (holder.newsAgeNanos(position) > terms.durationNanos()
                  || !holder.latestBarrier(position).equals(latest))) {
            throw new BlobException(
                BlobException.Kind.UNAVAILABLE,
                missing.get() + " is gone, and only the directory can say whether rightly");
          }
          return missing;
        });
  }

  private Standing answered(Standing found) {
    unanswered = false;
    failure = "";
    return dispute.weigh(found, standing);
  }

  private Standing failed(Throwable thrown) {
    Standing found = Standing.ofFailure(thrown);
    unanswered = found.kind() == Kind.UNKNOWN;
    failure = found.reason();
    return found;
  }

  private void passed(Depth depth, long startNanos, long reads) {
    goodAtNanos = startNanos;
    long restNanos = (long) (reads * terms.stepNanos() * loop.random().nextDouble(1.05, 1.3));
    // A reading that came early, or was of the marker alone, is paid for by later rests.
    long owedNanos = Math.clamp(paidAtNanos - startNanos, 0, terms.durationNanos()) + restNanos;
    paidAtNanos = startNanos + owedNanos;
    if (depth != Depth.MARKER) {
      rechecks.reset();
      restedAtNanos = startNanos + Math.min(owedNanos, MAX_REST_STEPS * terms.stepNanos());
      renewed.accept(startNanos);
    }
  }

  private Standing lacking(String name) {
    return Standing.outdated(
        "%s lacks %s, one of the cluster's newest objects, so it may be an old copy"
            .formatted(endpoint, name));
  }
}
