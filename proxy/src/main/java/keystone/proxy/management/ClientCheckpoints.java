package keystone.proxy.management;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import keystone.directory.client.HistoryClient;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.Action;
import keystone.model.io.Level;
import keystone.proxy.access.Audit;
import keystone.proxy.catalog.CatalogEdit;
import keystone.proxy.cluster.CheckpointSnapshots;
import keystone.proxy.records.IdempotencyKey;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.retry.WaitEnded;
import keystone.proxy.system.Administration;
import keystone.query.graph.Checkpoints;
import keystone.wire.directory.SessionCommand;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import org.jspecify.annotations.Nullable;

/** A client's calls about checkpoints. */
record ClientCheckpoints(ClientManagement client) implements Checkpoints {
  private static final int MAX_NAME_CHARS = 200;

  @Override
  public List<Listed> list() {
    HistoryState state = look();
    return state.listed().stream()
        .filter(each -> !isDroppedInDraft(each))
        .map(each -> describe(each, state))
        .toList();
  }

  @Override
  public Listed take(String name, @Nullable Duration keep) {
    require("take a checkpoint");
    boolean[] waited = {false};
    client.once(
        List.of("checkpoint", name),
        () -> {
          takeAndWait(name, keep);
          waited[0] = true;
          return true;
        });
    if (waited[0]) {
      throw new WaitEnded();
    }
    HistoryState state = look();
    return describe(find(name, state), state);
  }

  @Override
  public void drop(String name) {
    require("drop a checkpoint");
    List<?> call = List.of("dropCheckpoint", name);
    String action = "dropped the checkpoint " + name;
    if (!client.caller().calls().areKeyed()) {
      client.once(
          call,
          () -> {
            change(new HistoryCommand.Drop(versionToDrop(name), name), action, _ -> {});
            return true;
          });
    } else if (client.attempt().isAt(Level.THIRD)) {
      // One entry must decide the drop and the key (W9).
      client.edit(
          call,
          _ ->
              new CatalogEdit(
                  new SessionCommand.DropCheckpoint(versionToDrop(name), name), action));
    } else {
      throw new KeystoneException(
          ErrorCode.UNSUPPORTED,
          "A checkpoint can be dropped under an idempotency key only once the upgrade is finished. Leave the key out, or run 'admin finalize' first");
    }
  }

  private long versionToDrop(String name) {
    HistoryState state = look();
    if (state.named(name).isEmpty() && client.caller().calls().tryToLookAgain()) {
      // The list is newer than the snapshot, so the key's first call may have dropped it (W9).
      throw new StaleSnapshot(ErrorCode.CONFLICT, "There is no checkpoint named '" + name + "'");
    }
    Checkpoint checkpoint = find(name, state);
    if (isDroppedInDraft(checkpoint)) {
      throw CheckpointSnapshots.missing(name);
    }
    if (checkpoint.isScheduled()) {
      throw refusal(
          "Restores need the scheduled checkpoints. They end by themselves, or with 'keystone admin erase'");
    }
    return checkpoint.version();
  }

  private boolean isDroppedInDraft(Checkpoint checkpoint) {
    return client.attempt().changesCatalog()
        && client
            .attempt()
            .draft()
            .changes()
            .contains(new SessionCommand.DropCheckpoint(checkpoint.version(), checkpoint.name()));
  }

  private void takeAndWait(String name, @Nullable Duration keep) {
    if (name.startsWith(Checkpoint.SCHEDULED) || name.length() > MAX_NAME_CHARS) {
      throw refusal(
          "A checkpoint's name has at most %d characters, and does not begin with '%s'"
              .formatted(MAX_NAME_CHARS, Checkpoint.SCHEDULED));
    }
    if (!client.attempt().isUntouched()) {
      throw refusal("Take a checkpoint before the transaction reads or writes anything");
    }
    HistoryState before = look();
    // A new cluster has no limit until it has chosen its bucket.
    while (before.maxKeepSeconds() == 0) {
      client.caller().lifeline().sleepForJob(ClientManagement.CATALOG_POLL_NANOS);
      before = look();
    }
    if (before.named(name).filter(this::isDroppedInDraft).isPresent()) {
      throw refusal(
          "Under an idempotency key, the drop of '%s' holds only from the commit. Take the checkpoint in a later transaction"
              .formatted(name));
    }
    Checkpoint existing = before.named(name).orElse(null);
    if (existing != null && !isOfThisKey(existing)) {
      throw refusal("There is already a checkpoint named '" + name + "'");
    }
    if (existing == null) {
      requireKeyUnused();
      begin(name, keep == null ? before.maxKeepSeconds() : keep.toSeconds(), before);
      withdrawIfRepeated(name);
    }
    // It holds back the flushes that the checkpoint needs.
    client.attempt().releaseSnapshot();
    awaitReady(name);
  }

  /** Then a repeat takes it for its own, and the key's record decides between the two (W9). */
  private boolean isOfThisKey(Checkpoint checkpoint) {
    IdempotencyKey key = client.caller().calls().key();
    return key != null && key.hasTaken(checkpoint, client.services().directory().latestMillis());
  }

  private void begin(String name, long keepSeconds, HistoryState before) {
    requireRoom(before, keepSeconds);
    IdempotencyKey key = client.caller().calls().key();
    change(
        new HistoryCommand.Take(name, keepSeconds, key == null ? 0 : key.takerKey()),
        "took the checkpoint " + name,
        after -> {
          if (after.named(name).isEmpty()) {
            requireRoom(after, keepSeconds);
          }
        });
  }

  /** The transaction's snapshot may be older than its key's use, and the drop that followed. */
  private void requireKeyUnused() {
    IdempotencyKey key = client.caller().calls().key();
    if (key != null) {
      try (Administration administration =
          client.services().administer(client.caller().lifeline())) {
        administration.transact(graph -> {
          key.requireUnused(graph);
          return true;
        });
      }
    }
  }

  /**
   * The key may have been used while the take was on its way. The snapshot keeps a new checkpoint
   * from being ready, so the call that used the key has not returned that one (W9).
   */
  private void withdrawIfRepeated(String name) {
    try {
      requireKeyUnused();
    } catch (KeystoneException e) {
      if (e.code() == ErrorCode.ALREADY_APPLIED) {
        look()
            .named(name)
            .filter(taken -> isOfThisKey(taken) && !taken.isReady())
            .ifPresent(taken ->
                change(
                    new HistoryCommand.Drop(taken.version(), name),
                    "dropped the checkpoint " + name,
                    _ -> {}));
      }
      throw e;
    }
  }

  private void awaitReady(String name) {
    while (!look()
        .named(name)
        .orElseThrow(() ->
            refusal(
                "The checkpoint was dropped before it was ready, as by a rebuild. Take it again"))
        .isReady()) {
      client.caller().lifeline().sleepForJob(ClientManagement.CATALOG_POLL_NANOS);
    }
  }

  private static void requireRoom(HistoryState state, long keepSeconds) {
    if (keepSeconds > state.maxKeepSeconds()) {
      throw refusal(
          "A checkpoint keeps deleted data, so it may be kept for at most %s. To raise that, use 'keystone admin settings --erase-within'"
              .formatted(Duration.ofSeconds(state.maxKeepSeconds())));
    }
    if (state.isFull()) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "There may be at most " + Checkpoint.MAX_NAMED + " named checkpoints. Drop one first");
    }
  }

  private void change(HistoryCommand command, String action, Consumer<HistoryState> check) {
    client.caller().clearance().requireKept();
    Audit.recording(
        client.caller().identity(),
        List.of(action),
        () -> {
          check.accept(apply(command));
          return true;
        });
    client.caller().effects().note(LastingEffects.Extent.ADMINISTRATIVE_CALL);
  }

  private HistoryState apply(HistoryCommand command) {
    try {
      return ask(history -> history.apply(command));
    } catch (KeystoneException e) {
      throw new KeystoneException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The directory did not answer. The change may or may not have been made",
          e);
    }
  }

  private void require(String action) {
    client.caller().clearance().require(Action.ALL_DBMS_PRIVILEGES, action);
    client.caller().calls().requireWritable();
  }

  private HistoryState look() {
    return ask(HistoryClient::look);
  }

  private HistoryState ask(Function<HistoryClient, CompletableFuture<HistoryReply>> call) {
    return client.services().directory().askHistory(call, client.caller().lifeline()).state();
  }

  private static Checkpoint find(String name, HistoryState state) {
    return state.named(name).orElseThrow(() -> CheckpointSnapshots.missing(name));
  }

  private static Listed describe(Checkpoint checkpoint, HistoryState state) {
    Instant time = Instant.ofEpochMilli(checkpoint.timeMillis());
    return new Listed(
        checkpoint.name(),
        checkpoint.version(),
        time,
        time.plusSeconds(Math.min(checkpoint.keepSeconds(), state.maxKeepSeconds())),
        checkpoint.isReady());
  }

  private static KeystoneException refusal(String message) {
    return new KeystoneException(ErrorCode.ARGUMENT, message);
  }
}
