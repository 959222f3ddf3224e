package keystone.proxy.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.cluster.DirectoryAccess;
import keystone.proxy.cluster.Snapshot;
import keystone.proxy.retry.Unconfirmed;
import keystone.runtime.Loop;
import keystone.wire.storage.ReadReply;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a statement sends before its version R has come (T7).
 *
 * <p>An early answer is kept only if nothing that it touches is pending, or has changed since V,
 * the newest version that was known. Later reads are at R. If none of those meets a change since V
 * either, the result is the snapshot at V, and no acknowledged write would alter it. Otherwise the
 * speculative reads are made again at R, beside the statement's own. If they still meet no change,
 * the result is the snapshot at R.
 */
public final class SpeculativeRead extends Speculation {
  /** Bounds what is remembered, and what may be wasted, while the directory does not answer. */
  private static final int MAX_TARGETS = 1024;

  /** Long enough for a driver's COMMIT to come, and too short for a flush to pass V. */
  private static final long LATE_RECHECK_NANOS = MILLISECONDS.toNanos(100);

  private final ReadRouter router;

  private final TransactionMeter meter;
  private final List<Kept> kept = new ArrayList<>();
  private final DirectoryAccess.Request request;
  private @Nullable ReadView view;
  private @Nullable List<HopRead> rechecks;
  private Loop.@Nullable Timer lateRecheck;
  private int targetCount;

  /** The targets of an early answer that was used. */
  private record Kept(Hop hop, int[] targets) {}

  /** Takes over the request for R. */
  public SpeculativeRead(
      ReadRouter router, Snapshot known, DirectoryAccess.Request request, TransactionMeter meter) {
    super(known);
    this.router = router;
    this.request = request;
    this.meter = meter;
  }

  /** Comes before the first read of a view at V, which it moves to R when that has come. */
  public void attach(ReadView early) {
    view = early;
    early.speculation = this;
  }

  @Override
  public long validateAlone() {
    awaitVersion();
    if (state() != State.VALIDATED && standsAt(view().snapshot())) {
      enter(State.VALID_ALONE);
      return since();
    }
    validate();
    return view().snapshot().version();
  }

  @Override
  public void validate() {
    awaitVersion();
    if (state() != State.VALIDATED) {
      recheck();
      awaitRechecks();
      detach();
    }
  }

  @Override
  public boolean mayStandAlone() {
    return state() != State.VALIDATED && rechecks == null;
  }

  @Override
  public void poll() {
    if (isWaiting() && request.hasArrived()) {
      awaitVersion();
    }
  }

  /**
   * Call it after {@link #validateAlone}, if the client may send another statement. Once a flush
   * had passed V, no replica could tell what had changed since.
   */
  public void expectAnotherStatement() {
    if (state() != State.VALIDATED && !view().isClosed()) {
      lateRecheck = router.schedule(LATE_RECHECK_NANOS, this::recheck);
    }
  }

  boolean isWaiting() {
    return state() == State.WAITING;
  }

  /** Waits for R, unless the hop may go without it. */
  void admit(Hop hop) {
    poll();
    if (hop.targetCount() > MAX_TARGETS - targetCount) {
      awaitVersion();
    } else if (isWaiting()) {
      targetCount += hop.targetCount();
    }
  }

  /** Waits for the snapshot that holds every write acknowledged before the statement began. */
  void awaitVersion() {
    if (!isWaiting()) {
      return;
    }
    boolean gaveUpPlace = !request.hasArrived() && meter.stop();
    Snapshot current = request.await();
    if (gaveUpPlace) {
      meter.start();
    }
    // R may have been on its way from another thread while a later tick brought V.
    if (current.version() < since()) {
      throw new Unconfirmed();
    }
    if (!current.hasCatalogOf(known())) {
      throw new Unconfirmed();
    }
    view().moveTo(current);
    enter(State.VERSION_KNOWN);
    if (targetCount == 0) {
      detach();
    }
  }

  /** Takes each answer that enters the result. */
  void noteAnswer(ReadReply reply) {
    if (reply.unchangedSince() > since()) {
      recheck();
    }
  }

  /**
   * Whether an early answer may be used. R cannot judge the pending transactions that it lists,
   * since one may have committed and been forgotten in between. A cursor is good at one version.
   */
  boolean keep(Hop hop, int[] targets, ReadReply reply) {
    boolean usable =
        rechecks == null
            && reply.unchangedSince() <= since()
            && reply.pending().isEmpty()
            && reply.next() == null;
    if (usable) {
      kept.add(new Kept(hop, targets));
    }
    return usable;
  }

  void close() {
    if (lateRecheck != null) {
      lateRecheck.cancel();
    }
    if (isWaiting()) {
      request.cancel();
    }
    if (rechecks != null) {
      rechecks.forEach(HopRead::close);
    }
  }

  /**
   * Whether all answers so far make up the snapshot at V, and it is as good as R. A copy that has
   * left its set meanwhile may lack an acknowledged write.
   */
  private boolean standsAt(Snapshot current) {
    for (Kept answer : kept) {
      Hop hop = answer.hop();
      for (int target : answer.targets()) {
        if (current.placementChangedAt(hop.partition(target, hop.hash(target))) > since()) {
          return false;
        }
      }
    }
    return rechecks == null;
  }

  /** Starts to make the kept reads again, at the view's version. It never blocks. */
  private void recheck() {
    if (rechecks == null) {
      rechecks = new ArrayList<>(kept.size());
      if (view().snapshot().version() > since()) {
        router.counts().earlyRechecked += kept.size();
        for (Kept answer : kept) {
          rechecks.add(router.start(view(), answer.hop().narrowedTo(answer.targets())));
        }
      }
    }
  }

  private void awaitRechecks() {
    for (HopRead recheck : requireNonNull(rechecks)) {
      while (recheck.next() != null) {
        // Only the age of the answer matters.
      }
      if (recheck.unchangedSince() > since()) {
        throw new Unconfirmed();
      }
    }
  }

  private void detach() {
    enter(State.VALIDATED);
    view().speculation = null;
  }

  private long since() {
    return known().version();
  }

  private ReadView view() {
    return requireNonNull(view);
  }
}
