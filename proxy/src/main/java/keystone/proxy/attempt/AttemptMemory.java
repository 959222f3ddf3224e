package keystone.proxy.attempt;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import keystone.proxy.admission.MemoryBudget;
import keystone.proxy.admission.TransactionMeter;
import keystone.proxy.read.Speculation;
import keystone.proxy.waiting.Lifeline;
import keystone.query.PreparedStatement;
import keystone.query.graph.WriteSet;
import org.jspecify.annotations.Nullable;

/** What an attempt takes from the proxy's memory, and from its team's share of that. */
final class AttemptMemory {
  /** A larger write gains little from speculating, and wastes more if that fails. */
  private static final long MAX_SPECULATIVE_BYTES = 64 << 10;

  final MemoryBudget.Account account;

  private final MemoryBudget budget;
  private final Lifeline lifeline;
  private final Set<PreparedStatement> plans = Collections.newSetFromMap(new IdentityHashMap<>(1));
  private long chargedWriteBytes;

  AttemptMemory(MemoryBudget budget, Lifeline lifeline) {
    this.budget = budget;
    this.lifeline = lifeline;
    this.account =
        lifeline.meter() instanceof TransactionMeter meter
            ? meter.openMemory(budget)
            : budget.open();
  }

  /** A transaction keeps its statements, to replay them, even once the cache has dropped them. */
  void chargePlan(PreparedStatement statement) {
    if (plans.add(statement)) {
      account.charge(statement.sizeBytes());
    }
  }

  int planCount() {
    return plans.size();
  }

  /** Charges what they have grown by. If they are large, it validates the speculation first. */
  void chargeWrites(WriteSet writes, @Nullable Speculation speculation) {
    if (writes.sizeBytes() != chargedWriteBytes) {
      if (speculation != null && writes.sizeBytes() > MAX_SPECULATIVE_BYTES) {
        speculation.validate();
      }
      account.charge(writes.sizeBytes() - chargedWriteBytes);
      chargedWriteBytes = writes.sizeBytes();
    }
  }

  /** Gives memory back if negative. */
  void charge(long bytes) {
    if (bytes < 0) {
      account.release(-bytes);
    } else {
      account.charge(bytes);
    }
  }

  Runnable holdBeyondEnd(long bytes) {
    MemoryBudget.Account apart =
        budget.open(lifeline.meter() instanceof TransactionMeter meter ? meter.account() : null);
    apart.charge(bytes);
    return () -> apart.shrinkTo(0);
  }
}
