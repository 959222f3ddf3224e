package keystone.proxy.attempt;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Isolation;
import keystone.model.change.Change;
import keystone.model.io.Level;
import keystone.proxy.commit.Certification;
import keystone.proxy.retry.Conflict;
import org.jspecify.annotations.Nullable;

/** What a serializable attempt keeps for its certificate, and what it may not do (W53). */
final class SerializableRun {
  final ReadKeys reads;

  /** Whether keys of properties name their labels and types. */
  final boolean namesLabels;

  private final GraphServices services;
  private final Caller caller;
  private final AttemptMemory memory;
  private boolean hasUnkeptReads;
  private boolean hasAskedManagement;

  /** Null until a limited user has read. */
  private @Nullable Recheck recheck;

  SerializableRun(
      GraphServices services, Caller caller, AttemptMemory memory, boolean namesLabels) {
    this.services = services;
    this.caller = caller;
    this.memory = memory;
    this.namesLabels = namesLabels;
    this.reads = new ReadKeys(memory::charge, namesLabels);
  }

  /** For a limited user's reads. */
  Recheck recheck() {
    if (recheck == null) {
      recheck = new Recheck(services, caller, memory, new ReadKeys(memory::charge, namesLabels));
    }
    return recheck;
  }

  /** Its user saw everything then, though it may not at the commit. */
  void noteUnkeptRead() {
    hasUnkeptReads = true;
  }

  boolean needsRecheck(Attempt attempt) {
    return recheck != null
        && !attempt.writes().isEmpty()
        && !attempt.writes().isBlind()
        && ofOwnChanges(attempt).hasGuardedReads();
  }

  void recheck(Attempt attempt, boolean all) {
    long contested = ofOwnChanges(attempt).element();
    if (all && hasUnkeptReads) {
      throw new Conflict(contested, List.of());
    }
    recheck().run(attempt.snapshot(), all, contested);
  }

  private Certification ofOwnChanges(Attempt attempt) {
    return recheck().certification(attempt.writes().changes(), reads.keys);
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
    if (attempt.writes().isBlind()) {
      return new Certification(changes);
    }
    return recheck == null
        ? new Certification(changes, reads.keys)
        : recheck.certification(changes, reads.keys);
  }

  private static KeystoneException refusal(String what) {
    return new KeystoneException(
        ErrorCode.UNSUPPORTED,
        "A serializable transaction cannot "
            + what
            + ", or give this one the metadata {isolation: 'snapshot'}");
  }
}
