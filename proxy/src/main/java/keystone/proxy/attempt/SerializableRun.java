package keystone.proxy.attempt;

import java.util.List;
import java.util.function.LongConsumer;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Isolation;
import keystone.model.change.Change;
import keystone.model.io.Level;
import keystone.proxy.commit.Certification;
import org.jspecify.annotations.Nullable;

/** What a serializable attempt keeps for its certificate, and what it may not do (W53). */
final class SerializableRun {
  final ReadKeys reads;
  private boolean hasAskedManagement;

  SerializableRun(LongConsumer memory) {
    reads = new ReadKeys(memory);
  }

  /** No key names what such a call reads, or what it changes. */
  void noteManagement() {
    hasAskedManagement = true;
  }

  static KeystoneException refusalOfStages() {
    return refusal(
        "delete a vertex with so many edges, since that takes several commits. Delete the edges in batches first");
  }

  /** Null if it changes only the system's own records. */
  @Nullable Certification of(Attempt attempt, List<Change> changes) {
    if (changes.stream().allMatch(each -> each.vertex().label() >= Catalog.FIRST_INTERNAL_LABEL)) {
      return null;
    }
    if (!attempt.snapshot().image().has(Level.THIRD)) {
      throw Isolation.needsUpgrade();
    }
    if (hasAskedManagement) {
      throw refusal(
          "both write data and use the change feed, a projected graph or an administrative call, since those cannot be validated. Use two transactions");
    }
    return attempt.writes().isBlind()
        ? new Certification(changes)
        : new Certification(changes, reads.keys);
  }

  private static KeystoneException refusal(String what) {
    return new KeystoneException(
        ErrorCode.UNSUPPORTED,
        "A serializable transaction cannot "
            + what
            + ", or give this one the metadata {isolation: 'snapshot'}");
  }
}
