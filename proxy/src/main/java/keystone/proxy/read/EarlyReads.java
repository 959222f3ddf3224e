package keystone.proxy.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.cluster.Unconfirmed;
import keystone.runtime.Loop;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a statement sends before its version R has come (T7).
 *
 * <p>An early answer is kept only if nothing that it touches is pending, or has changed since V,
 * the newest version that was known. Later reads are at R. If none of those meets a change since V
 * either, the result is the snapshot at V, and no acknowledged write would alter it. Otherwise the
 * early reads are made again at R, beside the statement's own. If they still meet no change, the
 * result is the snapshot at R.
 */
public final class EarlyReads {
  /** Bounds what is remembered, and what may be wasted, while the directory does not answer. */
  private static final int MAX_TARGETS = 1024;

  /** Long enough for a driver's COMMIT to come, and too short for a flush to pass V. */
  private static final long LATE_RECHECK_NANOS = MILLISECONDS.toNanos(100);

  private final ReadRouter router;
  private final Snapshot known;
  private final TransactionMeter meter;
  private final List<Hop> kept = new ArrayList<>(2);
  private DirectoryAccess.@Nullable Request request;
  private @Nullable List<HopRead> rechecks;
  private Loop.@Nullable Timer lateRecheck;
  private int targetCount;

  /** Takes over the request for R. */
  public EarlyReads(
      ReadRouter router, Snapshot known, DirectoryAccess.Request request, TransactionMeter meter) {
    this.router = router;
    this.known = known;
    this.request = request;
    this.meter = meter;
  }

  /** V. */
  long since() {
    return known.version();
  }

  boolean isWaiting() {
    return request != null;
  }

  boolean hasArrived() {
    return request != null && request.hasArrived();
  }

  boolean isUnused() {
    return targetCount == 0;
  }

  boolean isRechecking() {
    return rechecks != null;
  }

  /** Whether the hop may be sent early. A scan cannot tell what has changed. */
  boolean admit(Hop hop) {
    if (hop.isScan() || hop.targetCount() > MAX_TARGETS - targetCount) {
      return false;
    }
    targetCount += hop.targetCount();
    return true;
  }

  /** Hands R to the caller, to release. */
  Snapshot awaitSnapshot() {
    DirectoryAccess.Request awaited = requireNonNull(request);
    boolean gaveUpPlace = !awaited.hasArrived() && meter.stop();
    Snapshot current = awaited.await();
    if (gaveUpPlace) {
      meter.start();
    }
    // R may have been on its way from another thread while a later tick brought V.
    if (current.version() < since()) {
      throw new Unconfirmed();
    }
    if (!current.hasCatalogOf(known)) {
      throw new Unconfirmed();
    }
    request = null;
    return current;
  }

  /**
   * Whether an early answer may be used. R cannot judge the pending transactions that it lists,
   * since one may have committed and been forgotten in between. A cursor is good at one version.
   */
  boolean keep(Hop asked, ReadReply reply) {
    boolean usable =
        rechecks == null
            && reply.unchangedSince() <= since()
            && reply.pending().isEmpty()
            && reply.next() == null;
    if (usable) {
      kept.add(asked);
    }
    return usable;
  }

  /**
   * Whether all answers so far make up the snapshot at V, and it is as good as R. A copy that has
   * left its set meanwhile may lack an acknowledged write.
   */
  boolean standAt(Snapshot current) {
    for (Hop hop : kept) {
      for (int target = 0; target < hop.targetCount(); target++) {
        if (current.placementChangedAt(hop.partition(target, hop.hash(target))) > since()) {
          return false;
        }
      }
    }
    return rechecks == null;
  }

  /** Starts to make the kept reads again, at the view's version. It never blocks. */
  void recheck(ReadView view) {
    if (rechecks == null) {
      rechecks = new ArrayList<>(kept.size());
      if (view.snapshot().version() > since()) {
        router.counts().earlyRechecked += kept.size();
        for (Hop hop : kept) {
          rechecks.add(router.start(view, hop));
        }
      }
    }
  }

  void recheckUnlessClosedSoon(ReadView view) {
    lateRecheck = router.schedule(LATE_RECHECK_NANOS, () -> recheck(view));
  }

  void awaitRechecks() {
    for (HopRead recheck : requireNonNull(rechecks)) {
      while (recheck.next() != null) {
        // Only the age of the answer matters.
      }
      if (recheck.unchangedSince() > since()) {
        throw new Unconfirmed();
      }
    }
  }

  void close() {
    if (lateRecheck != null) {
      lateRecheck.cancel();
    }
    if (request != null) {
      request.cancel();
    }
    if (rechecks != null) {
      rechecks.forEach(HopRead::close);
    }
  }
}
