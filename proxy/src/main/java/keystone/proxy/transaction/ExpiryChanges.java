package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.ZonedDateTime;
import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Retention;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.ExpiryChange;
import keystone.query.graph.Read;
import keystone.runtime.Loop;
import keystone.wire.directory.SessionCommand;

/**
 * Declares retentions and raises cutoffs. Neither can be undone, so it refuses what looks like a
 * mistaken unit.
 */
record ExpiryChanges(Administration administration, Loop loop, Lifeline lifeline) {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final int POLLS = 60;
  private static final Limit ONE = new Limit(1, Limit.ANY_ORDER, false);
  private static final Projection IDS = new Projection(false, true, new int[0], false, false);

  void apply(ExpiryChange change) {
    Catalog catalog =
        administration.createTokens(List.of(), List.of(change.type()), List.of(change.property()));
    int type = catalog.types().token(change.type());
    int property = catalog.properties().token(change.property());
    switch (change) {
      case ExpiryChange.Retain retain -> retain(retain, type, property);
      case ExpiryChange.Stop _ ->
          administration.change(new SessionCommand.SetRetention(type, property, null));
      case ExpiryChange.BeforeInteger before ->
          expire(new Expiry(type, property, before.time(), Expiry.NEVER));
      case ExpiryChange.BeforeDateTime before ->
          expire(new Expiry(type, property, Expiry.NEVER, pastSeconds(before.time())));
    }
  }

  private void expire(Expiry expiry) {
    administration.change(new SessionCommand.Expire(expiry));
  }

  private long pastSeconds(ZonedDateTime time) {
    if (time.toEpochSecond() > nowSeconds()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "A cutoff cannot lie in the future, since new edges would expire");
    }
    return time.toEpochSecond();
  }

  private void retain(ExpiryChange.Retain retain, int type, int property) {
    Retention retention = Retention.declared(retain.seconds(), retain.unit(), nowSeconds());
    if (hasEdge(type, List.of()) && !hasEdge(type, List.of(retention.expiry(type, property)))) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "That would expire every edge of '%s' at once. Check the unit, or call keystone.expireBefore first if that is meant"
              .formatted(retain.type()));
    }
    administration.change(new SessionCommand.SetRetention(type, property, retention));
    // The first cutoff comes from the directory's clock, usually within a tenth of a second.
    for (int i = 0; i < POLLS && isUnmoved(type, retention); i++) {
      lifeline.sleep(POLL_NANOS);
    }
  }

  private boolean isUnmoved(int type, Retention declared) {
    Catalog.TimeProperty time = administration.catalog().time(type);
    return time != null && declared.equals(time.retention());
  }

  private boolean hasEdge(int type, List<Expiry> expiries) {
    ReadSpec scan = new ReadSpec.EdgeScan(type, false, List.of(), ONE, IDS, expiries);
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

  private long nowSeconds() {
    return MILLISECONDS.toSeconds(loop.epochMillis());
  }
}
