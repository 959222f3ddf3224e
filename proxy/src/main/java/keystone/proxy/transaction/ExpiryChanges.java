package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.stream.Stream;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.model.read.Comparison;
import keystone.model.read.Filter;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Read;
import keystone.wire.directory.ClusterTime;
import keystone.wire.directory.SessionCommand;

/**
 * Declares retentions and raises cutoffs. Neither can be undone, so it refuses what looks like a
 * mistaken unit.
 */
record ExpiryChanges(Administration administration, Lifeline lifeline) {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final int POLLS = 60;
  private static final int MAX_LAG_SECONDS = 2;
  private static final int DISAGREEMENT_SECONDS = 10;
  private static final Limit ONE = new Limit(1, Limit.ANY_ORDER, false);
  private static final Projection IDS = new Projection(false, true, new int[0], false, false);

  /** Makes the change, and returns the wait for its first cutoff, which cannot fail. */
  Runnable apply(ExpiryChange change) {
    Catalog catalog =
        administration.createTokens(List.of(), List.of(change.type()), List.of(change.property()));
    int type = catalog.types().token(change.type());
    int property = catalog.properties().token(change.property());
    TimeProperty time = catalog.time(type);
    // A type that already expires may rely on its floats being kept.
    boolean floats = time == null || !time.expires() || time.countsFloats();
    switch (change) {
      case ExpiryChange.Retain retain -> {
        Retention declared = retain(retain, type, property, floats);
        return () -> awaitFirstCutoff(type, declared);
      }
      case ExpiryChange.Stop _ -> set(new SessionCommand.SetRetention(type, property, null));
      case ExpiryChange.BeforeInteger before ->
          expire(
              new Expiry(type, property, before.time(), Expiry.NEVER, floats || before.asFloat()));
      case ExpiryChange.BeforeDateTime before ->
          expire(new Expiry(type, property, Expiry.NEVER, pastSeconds(before.time()), floats));
    }
    return () -> {};
  }

  private void set(SessionCommand setting) {
    administration.set(setting, lifeline);
  }

  private void expire(Expiry expiry) {
    set(new SessionCommand.Expire(expiry));
  }

  /** The cluster's time lags a little, so a cutoff of this very moment waits for it. */
  private long pastSeconds(ZonedDateTime time) {
    for (int i = 0; ; i++) {
      ClusterTime now = administration.time();
      long aheadSeconds = time.toEpochSecond() - now.certainSeconds();
      if (aheadSeconds <= 0) {
        return time.toEpochSecond();
      }
      if (aheadSeconds > MAX_LAG_SECONDS || i == POLLS) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT,
            "A cutoff cannot lie in the future, since new edges would expire. " + describe(now));
      }
      lifeline.sleep(POLL_NANOS);
    }
  }

  private Retention retain(ExpiryChange.Retain retain, int type, int property, boolean floats) {
    ClusterTime now = administration.time();
    if (now.doubtSeconds() > Retention.MAX_GAP_SECONDS) {
      // Putting them right would be a leap that the retention never makes up for.
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A retention needs clocks that agree to within a day. " + describe(now));
    }
    Retention retention =
        Retention.declared(retain.seconds(), retain.unit(), now.certainSeconds())
            .withFloats(floats);
    requireNoSlowClocks(now, retention, type, property);
    Expiry atMost = retention.movedAt(now.membersSeconds()).expiry(type, property);
    if (hasEdge(type, List.of(), List.of()) && !hasEdge(type, List.of(), List.of(atMost))) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "That would expire every edge of '%s' at once. Check the unit, or call keystone.expireBefore first if that is meant"
              .formatted(retain.type()));
    }
    set(new SessionCommand.SetRetention(type, property, retention));
    return retention;
  }

  /**
   * The cluster's clocks outvote a proxy's that is over a day ahead, unless the type's edges bear
   * it out. Then it is the cluster's that are wrong, and putting them right would stop the
   * retention.
   */
  private void requireNoSlowClocks(ClusterTime now, Retention retention, int type, int property) {
    long dayOnSeconds = now.certainSeconds() + Retention.MAX_GAP_SECONDS;
    long dayOnInUnit =
        retention
            .movedAt(dayOnSeconds + retention.seconds())
            .expiry(type, property)
            .integersBefore();
    if (administration.ownSeconds() > dayOnSeconds
        && Stream.<Object>of(
                dayOnInUnit, Instant.ofEpochSecond(dayOnSeconds).atZone(ZoneOffset.UTC))
            .map(time -> new Filter(property, Comparison.GREATER, time))
            .anyMatch(later -> hasEdge(type, List.of(later), List.of()))) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "A retention needs clocks that agree to within a day. The cluster's time is %s, and this proxy's %s. Put the clocks right, and restart the directory's members if theirs were behind"
              .formatted(
                  Instant.ofEpochSecond(now.certainSeconds()),
                  Instant.ofEpochSecond(administration.ownSeconds())));
    }
  }

  private static String describe(ClusterTime now) {
    String agreed = "The cluster's time is " + Instant.ofEpochSecond(now.certainSeconds());
    return now.doubtSeconds() <= DISAGREEMENT_SECONDS
        ? agreed
        : agreed
            + ", though the directory's members say %s and the storage nodes %s. Put the clocks right. The members follow a step ahead only when they are restarted"
                .formatted(
                    Instant.ofEpochSecond(now.membersSeconds()),
                    Instant.ofEpochSecond(now.nodesSeconds()));
  }

  /** It comes from the directory's clock, usually within a tenth of a second. */
  private void awaitFirstCutoff(int type, Retention declared) {
    try {
      for (int i = 0; i < POLLS && isUnmoved(type, declared); i++) {
        lifeline.sleep(POLL_NANOS);
      }
    } catch (KeystoneException _) {
      // The retention stands, and its cutoff comes all the same.
    }
  }

  private boolean isUnmoved(int type, Retention declared) {
    TimeProperty time = administration.catalog().time(type);
    return time != null && declared.equals(time.retention());
  }

  private boolean hasEdge(int type, List<Filter> filters, List<Expiry> expiries) {
    ReadSpec scan = new ReadSpec.EdgeScan(type, false, filters, ONE, IDS, expiries);
    return administration.read(reader -> {
      try (Read read = reader.open(scan, ReadInput.NONE)) {
        for (Rows rows = read.next(); rows != null; rows = read.next()) {
          if (rows.size() > 0) {
            return true;
          }
        }
        return false;
      }
    });
  }
}
