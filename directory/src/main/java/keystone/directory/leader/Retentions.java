package keystone.directory.leader;

import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import keystone.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the cutoffs of the types that have a retention, as time passes (E2). */
final class Retentions {
  private static final Logger LOG = LoggerFactory.getLogger(Retentions.class);

  private final Loop loop;
  private final DirectoryState state;
  private final Rounds rounds;
  private final ClusterClock clock;
  private final RetentionClocks clocks;

  Retentions(
      Loop loop, DirectoryState state, Rounds rounds, ClusterClock clock, RetentionClocks clocks) {
    this.clocks = clocks;
    this.loop = loop;
    this.state = state;
    this.rounds = rounds;
    this.clock = clock;
  }

  void check() {
    Catalog catalog = state.image().catalog();
    long agreedSeconds = clock.time().agreedSeconds();
    if (agreedSeconds == 0) {
      return;
    }
    if (catalog.timeProperties().stream().anyMatch(time -> time.isHeldUp(agreedSeconds))) {
      rounds.propose(new Command.RestartRetentions(agreedSeconds));
    }
    for (TimeProperty time : catalog.timeProperties()) {
      Retention retention = time.retention();
      if (retention != null) {
        move(time.type(), retention, agreedSeconds);
      }
    }
  }

  private void move(int type, Retention retention, long agreedSeconds) {
    RetentionClock own = clocks.of(type);
    long knownLeapSeconds = own.leapSeconds();
    long nowSeconds = own.read(retention, agreedSeconds, loop.nowNanos());
    if (own.leapSeconds() != 0 && own.leapSeconds() != knownLeapSeconds) {
      LOG.warn(
          "Edges of '{}' {}, since the cluster's clocks are {} s past the last cutoff's. If they are right, call keystone.setRetention again",
          state.image().catalog().types().name(type),
          retention.disbelieves(agreedSeconds)
              ? "have stopped expiring"
              : "expire late for a while",
          own.leapSeconds());
    }
    if (retention.isDue(nowSeconds)) {
      rounds.propose(new Command.MoveCutoff(type, nowSeconds));
    }
  }
}
