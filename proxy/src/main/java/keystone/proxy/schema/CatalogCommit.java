package keystone.proxy.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import keystone.model.ErrorCode;
import keystone.model.catalog.Catalog;
import keystone.model.change.KeyUse;
import keystone.model.io.Level;
import keystone.proxy.access.Clearance;
import keystone.proxy.catalog.CatalogDraft;
import keystone.proxy.catalog.CatalogLimits;
import keystone.proxy.catalog.SettingGuard;
import keystone.proxy.commit.Commit;
import keystone.proxy.locks.PendingWrites;
import keystone.proxy.retry.RetryReason;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.system.Administration;
import keystone.proxy.waiting.Lifeline;
import keystone.query.graph.WriteSet;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a {@link CatalogDraft}. Whatever takes long comes first, and leaves nothing behind if
 * it fails. One log entry then decides all of the changes, and the transaction's writes (C7).
 *
 * <p>All ways to publish return the commit's version. They throw {@link RetryReason} if nothing was
 * applied, and a replay will tell why.
 */
public final class CatalogCommit {
  private final Administration administration;
  private final CatalogDraft draft;
  private final SettingGuard guard;
  private final Lifeline lifeline;
  private final Clearance rights;
  private final UniqueBuilds uniques;

  /** Takes the transaction's lifeline, and its rights. */
  public CatalogCommit(
      Administration administration,
      CatalogDraft draft,
      SettingGuard guard,
      Lifeline lifeline,
      Clearance rights,
      UniqueBuilds.Finders finders) {
    this.administration = administration;
    this.draft = draft;
    this.guard = guard;
    this.lifeline = lifeline;
    this.rights = rights;
    this.uniques = new UniqueBuilds(administration, lifeline, finders);
  }

  /** For a transaction whose writes are prepared. It changes no constraints. */
  public long publishWith(PendingWrites.Claim prepared, WriteSet writes) {
    try (ClosedTypes closed = new ClosedTypes(administration, guard)) {
      List<SessionCommand> changes = guarded(closed.judge(draft, writes));
      prepared.pass(closed.fences());
      long version = publishTogether(changes, prepared);
      closed.noteOpened();
      return version;
    }
  }

  private long publishTogether(List<SessionCommand> changes, PendingWrites.Claim writes) {
    Commit prepared = writes.prepared();
    List<SessionCommand> all = new ArrayList<>(changes);
    if (!changes.isEmpty() && administration.image().has(Level.THIRD)) {
      // The changes outlive the loss of the key's partition, and so must the key (Q6).
      prepared
          .keyRecords()
          .forEach(put -> all.add(new SessionCommand.KeepKey(put.vertex(), put.properties())));
    }
    SessionCommand command =
        new SessionCommand.ChangeCatalog(all, prepared.id(), prepared.fenceVersion());
    CatalogLimits.check(command, administration.latestCatalog());
    // Nothing may wait between the two, so that no tick carries the commit ahead of the command.
    Supplier<CommandResult> result = administration.start(command);
    try {
      return writes.publish();
    } catch (RetryReason aborted) {
      guard.renewAfter(result.get());
      throw aborted;
    }
  }

  public long publishAlone() {
    draft.awaitedBuilds().forEach(uniques::join);
    if (draft.changes().isEmpty()) {
      return administration.knownVersion();
    }
    if (draft.hasVerdicts()) {
      // Such a call counts as a write, so there are no schema commands.
      try (ClosedTypes closed = new ClosedTypes(administration, guard)) {
        long version = publish(closed.judge(draft, new WriteSet()));
        closed.noteOpened();
        return version;
      }
    }
    UniqueCommand.DeclareUnique only = loneDeclaration();
    if (only != null) {
      uniques.create(only, this::declare);
      return administration.knownVersion();
    }
    return buildAndPublish(this::publish);
  }

  /**
   * For a transaction that changes constraints, and has an idempotency key (W9).
   *
   * @param prepareKey takes the build that is to follow the commit, if any
   * @param beforeBuild runs between that commit and that build
   */
  public long publishWithKey(
      Function<KeyUse.@Nullable Build, PendingWrites.Claim> prepareKey, Runnable beforeBuild) {
    draft.awaitedBuilds().forEach(uniques::join);
    UniqueCommand.DeclareUnique only = loneDeclaration();
    if (only == null || !administration.image().has(Level.THIRD)) {
      return buildAndPublish(changes -> {
        PendingWrites.Claim prepared = prepareKey.apply(null);
        return publishTogether(guarded(changes), prepared);
      });
    }
    uniques.createWithKey(
        only,
        build -> {
          PendingWrites.Claim prepared = prepareKey.apply(build);
          publishTogether(guarded(List.of(new UniqueCommand.RevealUnique(build.id()))), prepared);
          beforeBuild.run();
          // The wait for the build may be ended.
          lifeline.resume();
        });
    return administration.knownVersion();
  }

  /** Nothing else depends on its build, which may therefore outlast the transaction (U8). */
  private UniqueCommand.@Nullable DeclareUnique loneDeclaration() {
    return draft.changes().size() == 1
            && draft.changes().getFirst() instanceof UniqueCommand.DeclareUnique only
        ? only
        : null;
  }

  private long buildAndPublish(ToLongFunction<List<SessionCommand>> publish) {
    List<Integer> tentative = new ArrayList<>();
    try {
      List<SessionCommand> changes = new ArrayList<>();
      for (SessionCommand change : draft.changes()) {
        if (change instanceof UniqueCommand.DeclareUnique unique) {
          tentative.add(uniques.buildTentatively(unique));
          changes.add(new UniqueCommand.PublishUnique(tentative.getLast()));
        } else {
          changes.add(change);
        }
      }
      return publishBehindFence(changes, publish);
    } finally {
      tentative.forEach(uniques::release);
    }
  }

  private long publishBehindFence(
      List<SessionCommand> changes, ToLongFunction<List<SessionCommand>> publish) {
    KeyChanges keys = new KeyChanges(administration);
    Catalog.Fence fence = keys.close(changes);
    if (fence == null) {
      return publish.applyAsLong(changes);
    }
    try {
      return publish.applyAsLong(
          changes.stream().map(change -> keys.behind(fence, change)).toList());
    } finally {
      administration.reopen(fence);
    }
  }

  private long publish(List<SessionCommand> changes) {
    CommandResult result = decide(new SessionCommand.ChangeCatalog(guarded(changes)));
    if (result.error() != null) {
      guard.renewAfter(result);
      throw stale(result);
    }
    return result.version();
  }

  private CommandResult declare(SessionCommand declaration) {
    CommandResult result = decide(declaration);
    // The wait for the build may be ended.
    lifeline.resume();
    if (result.error() == ErrorCode.SCHEMA_RULE_EXISTS) {
      throw stale(result);
    }
    return result.orThrow();
  }

  /** Returns the success or the refusal, and throws if it cannot tell. */
  private CommandResult decide(SessionCommand command) {
    rights.requireKept();
    lifeline.check();
    CommandResult result = lifeline.deciding(() -> administration.tryChange(command));
    if (result.error() != null) {
      lifeline.resume();
      lifeline.check();
    }
    return result;
  }

  private List<SessionCommand> guarded(List<SessionCommand> changes) {
    // It may wait, so it comes before the look at the catalog.
    rights.requireKept();
    if (!draft.suits(administration.latestCatalog())) {
      throw new StaleSnapshot(
          ErrorCode.CONFLICT, "Someone else has just changed the same part of the schema");
    }
    return changes.stream().map(guard::around).toList();
  }

  /** The draft took these changes, so the catalog has changed since its snapshot. */
  static StaleSnapshot stale(CommandResult refusal) {
    return new StaleSnapshot(
        ErrorCode.CONFLICT, refusal.message().replace(". Nothing was applied; retry", ""));
  }
}
