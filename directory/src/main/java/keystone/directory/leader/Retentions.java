package keystone.directory.leader;

import java.util.BitSet;
import keystone.directory.state.Command;
import keystone.directory.state.DirectoryState;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Retention;
import keystone.model.catalog.TimeProperty;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the cutoffs of the types that have a retention, as time passes (E2). */
final class Retentions {
  private static final Logger LOG = LoggerFactory.getLogger(Retentions.class);

  private final DirectoryState state;
  private final Rounds rounds;
  private final ClusterClock clock;
  private final BitSet haltedTypes = new BitSet();

  Retentions(DirectoryState state, Rounds rounds, ClusterClock clock) {
    this.state = state;
    this.rounds = rounds;
    this.clock = clock;
  }

  void check() {
    Catalog catalog = state.image().catalog();
    long nowSeconds = clock.time().agreedSeconds();
    if (nowSeconds == 0) {
      return;
    }
    if (catalog.timeProperties().stream().anyMatch(time -> time.isHeldUp(nowSeconds))) {
      rounds.propose(new Command.RestartRetentions(nowSeconds));
    }
    boolean due = false;
    for (TimeProperty time : catalog.timeProperties()) {
      Retention retention = time.retention();
      due |= retention != null && retention.isDue(nowSeconds);
      boolean halted = retention != null && retention.disbelieves(nowSeconds);
      if (halted && !haltedTypes.get(time.type())) {
        LOG.warn(
            "Edges of '{}' have stopped expiring, since the cluster's clocks are over a day past the last cutoff's. If they are right, call keystone.setRetention again",
            catalog.types().name(time.type()));
      }
      haltedTypes.set(time.type(), halted);
    }
    if (due) {
      rounds.propose(new Command.MoveCutoffs(nowSeconds));
    }
  }
}
