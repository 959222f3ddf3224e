package keystone.proxy.access;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Objects;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import keystone.proxy.waiting.Lifeline;
import keystone.runtime.Fiber;
import keystone.wire.directory.AccountChange;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an open transaction's {@link Clearance} and quotas up to date. It goes by how old the
 * proxy's news is, and not by its ticks, since a proxy that was paused or is cut off has heard
 * none.
 */
public final class RightsWatch implements Clearance.Watch {
  /** A change of a user is promised to reach open transactions within 200 ms. */
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(150);

  private final Clearance clearance;
  private final RightsNews news;
  private final Lifeline lifeline;
  private final Identity identity;
  private final AuditTrail trail;
  private final boolean signedIn;
  private long heardNanos;
  private long catalogVersion = -1;
  private boolean changedOwnUser;
  private @Nullable User userAsLeft;

  // The fiber that made the last review, and how often it had stopped by then.
  private @Nullable Fiber reviewer;
  private long reviewerStops;

  /** Every earlier change comes with the transaction's snapshot. */
  public RightsWatch(
      RightsNews news,
      Lifeline lifeline,
      Identity identity,
      AuditTrail trail,
      Clearance clearance) {
    this.clearance = clearance;
    this.trail = trail;
    this.news = news;
    this.lifeline = lifeline;
    this.identity = identity;
    this.signedIn = !identity.equals(Identity.ANONYMOUS);
    this.heardNanos = lifeline.startNanos();
    clearance.watch = this;
  }

  public Clearance clearance() {
    return clearance;
  }

  /** Throws unless the user may still do all that the transaction has done. It may block. */
  public void review() {
    if (signedIn) {
      identity.requireUnexpired(news.loop);
      awaitNews();
    }
    Catalog latest = news.directory.latestImage().catalog();
    if (latest.version() != catalogVersion) {
      if (!changedOwnUser || !Objects.equals(latest.user(identity.user()), userAsLeft)) {
        clearance.renew(news.principals.of(identity, latest), latest);
      }
      List<AuditRule> rules = news.auditRules(latest);
      clearance.auditBy(rules.isEmpty() ? null : new AuditedAccess(rules, trail));
      news.teams.refresh();
      catalogVersion = latest.version();
    }
    if (hasWaited()) {
      reviewer = Fiber.current();
      reviewerStops = reviewer.stops();
    }
  }

  @Override
  public void reviewAfterWait() {
    if (hasWaited()) {
      review();
    }
  }

  /** The transaction has committed a change. If it ended its sign-in, it may still finish. */
  public void excuse(AccountChange.ReplaceUser change) {
    if (!signedIn || change.name().equals(identity.user())) {
      changedOwnUser = true;
      userAsLeft = signedIn ? change.user() : null;
    }
  }

  /** It asks the fiber and not the lifeline, so that no kind of wait escapes it. */
  private boolean hasWaited() {
    return reviewer == null || reviewer.stops() != reviewerStops;
  }

  private void awaitNews() {
    long nowNanos = news.loop.nowNanos();
    if (nowNanos - heardNanos > MAX_AGE_NANOS && nowNanos - news.askedNanos > MAX_AGE_NANOS) {
      news.directory.awaitSnapshot(lifeline).release();
      news.askedNanos = nowNanos;
      // Not the time of asking, or a distant directory would leave no time for work.
      heardNanos = news.loop.nowNanos();
    }
  }
}
