package keystone.proxy.transaction;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.attempt.StagedDeletes;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.SettingGuard;
import keystone.proxy.locks.PendingWrites;
import keystone.proxy.management.ClientContext;
import keystone.proxy.management.LastingEffects;
import keystone.proxy.records.StagedDelete;
import keystone.proxy.retry.Conflict;
import keystone.proxy.retry.RetryPolicy;
import keystone.proxy.schema.CatalogCommit;
import keystone.proxy.system.Administration;
import keystone.query.result.Counter;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A transaction's commit, through all of its tries. Make it when the client's request arrives. */
final class TransactionCommit {
  private final AttemptSeries attempts;
  private final ClientContext client;
  private final SettingGuard guard;
  private final StagedDeletes deletes;

  TransactionCommit(AttemptSeries attempts) {
    this.attempts = attempts;
    this.client = attempts.client;
    this.deletes = new StagedDeletes(attempts.key.idempotencyKey);
    this.guard = new SettingGuard(client.services().loop(), client.services().directory());
  }

  /** What is left to do after the commit, if it is an auto-commit statement's. */
  StagedDeletes deletes() {
    return deletes;
  }

  /** Makes one try, and returns the transaction's version. */
  long publish() {
    attempts.current().writes().requireNoBreach();
    for (RetryPolicy refusals = null; ; ) {
      // Ahead of the claim, since it may wait, and an early prepare must lapse meanwhile.
      client.reviewRights();
      PendingWrites pending = attempts.locks().pending();
      if (!pending.areReady()) {
        attempts.prepareWrites(attempts.current());
      }
      boolean isRechecked = attempts.current().reads().needsRecheck();
      if (isRechecked) {
        recheck(pending, refusals != null);
      }
      PendingWrites.Claim writes = pending.claim();
      try {
        return publish(writes);
      } catch (Conflict refusal) {
        if (!isRechecked) {
          throw refusal;
        }
        // A hidden write may be all that it has met, and a replay could tell of that (W54).
        refusals = refusals == null ? new RetryPolicy(client.services().loop()) : refusals;
        pauseAfter(refusal, refusals);
      }
    }
  }

  /** A replay would be refused for as long again, so the failure is final. */
  private void pauseAfter(Conflict refusal, RetryPolicy refusals) {
    try {
      refusals.pauseAfter(refusal, client.lifeline());
    } catch (Conflict last) {
      throw new KeystoneException(last.code(), String.valueOf(last.getMessage()));
    }
  }

  /** It follows the prepare, so that a loss of a row still leads to a turn or a lock (W54). */
  private void recheck(PendingWrites pending, boolean wasRefused) {
    Attempt attempt = attempts.current();
    pending.startExpiry();
    attempt.reads().recheck(wasRefused);
    client.reviewRights();
    List<Change> changes = attempts.key.finalChanges(attempt);
    if (!pending.tryToCertify(attempt.reads().certification(changes))) {
      attempts.prepareWrites(attempt);
    }
  }

  private long publish(PendingWrites.@Nullable Claim writes) {
    Attempt attempt = attempts.current();
    client.calls().requireNoneLeftOut();
    if (writes != null || attempt.changesCatalog()) {
      attempts.noteVersion(
          writes == null || attempt.changesCatalog()
              ? publishCatalog(attempt, writes)
              : writes.publish());
      client.effects().note(LastingEffects.Extent.COMMIT);
      attempts.release();
      attempts.meter.payForWrites();
    }
    return attempts.version();
  }

  /** Ends an auto-commit statement. Returns its summary, with the edges that stages deleted. */
  Summary complete(Summary summary) {
    Summary whole = deletes.vertices().isEmpty() ? summary : deleteInStages(summary);
    // The client may still be given up on, but must not be told that nothing was applied.
    client.effects().note(LastingEffects.Extent.COMMIT);
    client.lifeline().answerCommitted();
    return whole;
  }

  private long publishCatalog(Attempt attempt, PendingWrites.@Nullable Claim writes) {
    CatalogDraft draft = attempt.draft();
    try (Administration administration = client.services().administer(client.lifeline())) {
      CatalogCommit commit =
          new CatalogCommit(
              administration,
              draft,
              guard,
              client.lifeline(),
              client.clearance(),
              client.services().activity()::whyBuildFailed);
      if (writes != null) {
        return client.publish(draft, () -> commit.publishWith(writes, attempt.writes()));
      }
      // A build may take hours.
      attempt.releaseSnapshot();
      attempts.meter.excuseStep();
      return client.publish(
          draft,
          attempts.key.isPreparedLast(attempt)
              ? () -> commit.publishWithKey(attempts::prepareKey, attempts::release)
              : commit::publishAlone);
    }
  }

  private Summary deleteInStages(Summary summary) {
    Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    counters.putAll(summary.counters());
    try (Administration administration = client.services().administerDetached()) {
      administration.actFor(client.author());
      attempts
          .locks()
          .completeDeletes(ticket -> {
            for (VertexId vertex : deletes.vertices()) {
              long edges = new StagedDelete(vertex).complete(administration, ticket);
              counters.merge(Counter.RELATIONSHIPS_DELETED, edges, Long::sum);
            }
          });
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The delete has begun, and the cluster will complete it in the background",
          e);
    }
    return new Summary(
        counters, summary.plan(), summary.profile(), summary.warnings(), summary.notice());
  }
}
