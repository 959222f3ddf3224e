package keystone.proxy.transaction;

import java.util.List;
import keystone.model.change.Change;
import keystone.model.io.Level;
import keystone.proxy.access.Clearance;
import keystone.proxy.access.Identity;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.GraphServices;
import keystone.proxy.records.IdempotencyKey;
import org.jspecify.annotations.Nullable;

/** A transaction's idempotency key, if it has one, and whether its commit uses that up (W9). */
final class TransactionKey {
  final @Nullable IdempotencyKey idempotencyKey;

  private boolean hasCommand;

  TransactionKey(Identity identity, TransactionOptions options, GraphServices graph) {
    this.idempotencyKey = options.readOnly() ? null : keyOf(identity, options, graph);
  }

  private static @Nullable IdempotencyKey keyOf(
      Identity identity, TransactionOptions options, GraphServices graph) {
    IdempotencyKey key = IdempotencyKey.of(identity.team(), options.metadata());
    // One subject's tokens may be of several teams at once, whose keys have nothing in common.
    return key == null || !identity.isStored() || !graph.loop().level().has(Level.THIRD)
        ? key
        : key.following(identity.idIn(graph.directory().latestCatalog()));
  }

  boolean isGiven() {
    return idempotencyKey != null;
  }

  /** Comes before each attempt's statements. */
  void requireUnused(Attempt fresh, Clearance clearance) {
    if (idempotencyKey != null) {
      clearance.admitKey();
      fresh.requireUnused(idempotencyKey);
    }
  }

  /** Even one that finds nothing to do uses up a key, since its repeat might find something. */
  void noteCommand() {
    hasCommand = true;
  }

  /** What the transaction commits, with the record of the key if it uses that up. */
  List<Change> finalChanges(Attempt current) {
    if (idempotencyKey != null) {
      idempotencyKey.unmark(current);
    }
    boolean usesKey =
        idempotencyKey != null
            && (!current.writes().cancelsOut() || (isUsedByCommand() && !isPreparedLast(current)));
    return current.finalChanges().all(usesKey ? idempotencyKey : null);
  }

  /** A prepare would not outlast a constraint's build, or its fence (W9). */
  boolean isPreparedLast(Attempt current) {
    return isUsedByCommand() && current.draft().changesConstraints();
  }

  boolean isUsedByCommand() {
    return idempotencyKey != null && hasCommand;
  }
}
