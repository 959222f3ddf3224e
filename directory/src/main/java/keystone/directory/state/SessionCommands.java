package keystone.directory.state;

import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.CommandResult;
import keystone.wire.directory.IndexCommand;
import keystone.wire.directory.Listing;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import keystone.wire.directory.TimeCommand;
import keystone.wire.directory.UniqueCommand;
import org.jspecify.annotations.Nullable;

/** Applies the commits and commands that a proxy's session has sent. */
record SessionCommands(
    DirectoryState state, SessionTable sessions, CatalogTable catalog, IdLeases ids) {
  /** Commits go before commands, so one planned behind a fence lands before the fence is opened. */
  void apply(@Nullable Session session, SessionWork work) {
    if (session == null || !session.isLive()) {
      return;
    }
    RecentCommits recentCommits = state.recentCommits();
    recentCommits.noteFinished(session.finish(work.finished()));
    if (!work.commits().isEmpty() || !work.commands().isEmpty()) {
      recentCommits.noteRequest(state.version());
    }
    if (recentCommits.isLong() && !state.isInherited()) {
      recentCommits.keepOnlyLatest();
    }
    for (SessionWork.Commits commits : work.commits()) {
      if (commits.fenceVersion() == catalog.current().fenceVersion()) {
        session.commit(commits.sequences().minus(TiedCommits.in(work, session)), state.version());
      }
    }
    session.run(
        work.firstCommand(),
        work.commands(),
        command -> {
          catalog.beginCommand();
          return run(session, command);
        });
  }

  private CommandResult run(Session sender, SessionCommand command) {
    long session = sender.id();
    try {
      long value = 0;
      switch (command) {
        case SessionCommand.LeaseIds(long count) -> value = lease(count);
        case SessionCommand.Skip() -> {}
        case SessionCommand.OfUpload _ ->
            throw new KeystoneException(ErrorCode.INTERNAL, "A part of an upload is no command");
        case SessionCommand.Requirement needed -> {
          if (!needed.holdsIn(catalog.current())) {
            throw new KeystoneException(
                ErrorCode.CONFLICT, "Someone else has just changed the same part of the schema");
          }
        }
        case SessionCommand.PassFences pass ->
            TiedCommits.decide(pass, sender, catalog.current(), state.version());
        case SessionCommand.AbortIfUndecided(TransactionId id) -> sessions.abort(id);
        case SessionCommand.Setting(long seenVersion, SessionCommand setting) -> {
          catalog.noteSetting(seenVersion, setting);
          return run(sender, setting);
        }
        case SessionCommand.Withdraw() -> sessions.withdraw(session);
        case SessionCommand.MakeTokens names -> catalog.makeTokens(names);
        case SessionCommand.MakeTokensInFormat1 names ->
            catalog.edit(editor -> editor.makeTokens(names));
        case SessionCommand.CloseFence(int[] labels, int[] types) -> {
          catalog.edit(editor -> editor.close(new Catalog.Fence(session, labels, types)));
          value = session;
        }
        case SessionCommand.OpenFence fence -> catalog.edit(editor -> editor.open(fence));
        case SessionCommand.CloseVertices close ->
            catalog.edit(editor -> editor.locks().close(close, session));
        case SessionCommand.OpenVertices open -> catalog.edit(editor -> editor.locks().open(open));
        case SessionCommand.TakeLock take ->
            catalog.edit(editor -> editor.locks().take(take, session));
        case SessionCommand.LeaveLock(long ticket) ->
            catalog.edit(editor -> editor.locks().leave(ticket));
        case SessionCommand.DeclareKey(long fence, Catalog.Key key) ->
            catalog.edit(editor -> editor.declareKey(fence, key, state.has(Level.SECOND)));
        case SessionCommand.DropKey(long fence, int label) ->
            catalog.edit(editor -> editor.dropKey(fence, label));
        case TimeCommand.SetTimeProperty time -> catalog.edit(editor -> editor.times().set(time));
        case TimeCommand.SetRetention set ->
            catalog.edit(editor -> editor.times().setRetention(set));
        case TimeCommand.SetLateEdges set ->
            catalog.edit(editor -> editor.times().setLateEdges(set));
        case TimeCommand.Expire set -> catalog.edit(editor -> editor.times().expire(set.expiry()));
        case SessionCommand.SetFeed set -> catalog.edit(editor -> editor.setFeed(set.mode()));
        case IndexCommand.SetCommonValue set -> catalog.setCommonValue(set);
        case IndexCommand.ListOutliers(Listing listed) ->
            catalog.outliers.add(state.version(), listed);
        case IndexCommand.ListValues(Listing listed) -> catalog.values.add(state.version(), listed);
        case AccountChange one -> catalog.edit(editor -> editor.accounts().applyOrRepeat(one));
        case SessionCommand.ChangeCatalog all -> {
          TiedCommits.decide(
              all,
              sender,
              catalog.current().fenceVersion(),
              state.version(),
              () -> catalog.allOrNone(() -> runEach(sender, all)));
          value = catalog.lastIndexId;
        }
        case UniqueCommand.PublishUnique(int id) ->
            catalog.edit(editor -> editor.publishUnique(id));
        case UniqueCommand.RevealUnique(int id) -> catalog.edit(editor -> editor.revealUnique(id));
        case SessionCommand.DropCheckpoint(long version, String name) ->
            state.history().drop(version, name);
        case SessionCommand.KeepKey key -> state.history().keep(key, state.version());
        case SessionCommand.AdoptCatalog adopt -> {
          adopt(session, adopt);
          value = session;
        }
        case SessionCommand.AdoptAgain(SessionCommand.AdoptCatalog adoption) -> {
          catalog.adoptAgain(session, adoption.catalog());
          ids.skipTo(adoption.firstId());
          value = session;
        }
        case IndexCommand.CreateIndex index -> value = catalog.createIndex(index);
        case UniqueCommand.DeclareUnique unique -> value = catalog.declareUnique(unique, session);
        case UniqueCommand.ReleaseKey(Catalog.Key key) -> value = catalog.releaseKey(key);
        case UniqueCommand.DropUnique drop ->
            value = catalog.editUniques(uniques -> uniques.drop(drop));
        case UniqueCommand.AssignUnique turn ->
            value = catalog.editUniques(uniques -> uniques.assign(turn, session));
        case UniqueCommand.MarkSlices step ->
            value = catalog.editUniques(uniques -> uniques.mark(step, session));
        case UniqueCommand.AdvanceUnique step ->
            value = catalog.editUniques(uniques -> uniques.advance(step));
        case IndexCommand.DropIndex(String name) -> value = catalog.dropIndex(name);
      }
      return new CommandResult(state.version(), value, null, "");
    } catch (KeystoneException refused) {
      return CommandResult.failure(state.version(), refused.code(), refused.getMessage());
    }
  }

  /**
   * No edge can have the number of this block or a later one yet, so no edge's id changes (W31).
   */
  private long lease(long count) {
    long first = ids.lease(count);
    if (count > 0 && state.has(Level.THIRD) && catalog.current().firstLocatedEdge() == 0) {
      catalog.edit(editor -> editor.locateEdgesFrom(first));
    }
    return first;
  }

  private void runEach(Session sender, SessionCommand.ChangeCatalog all) {
    catalog.edit(editor -> all.accountChanges().forEach(editor.accounts()::apply));
    for (SessionCommand change : all.changes()) {
      if (!(change instanceof AccountChange || isIrrevocable(change))
          && run(sender, change).orThrow().value() == 0
          && (change instanceof IndexCommand.DropIndex
              || change instanceof UniqueCommand.DropUnique)) {
        throw new KeystoneException(
            ErrorCode.CONFLICT, "Someone else has just dropped that index or constraint");
      }
    }
    all.changes().stream()
        .filter(SessionCommands::isIrrevocable)
        .forEach(change -> run(sender, change));
  }

  /** These come last, since they cannot be taken back. */
  private static boolean isIrrevocable(SessionCommand change) {
    return change instanceof SessionCommand.DropCheckpoint
        || change instanceof SessionCommand.KeepKey;
  }

  /** A proxy that had leased ids before could go on to use ones that the backup holds. */
  private void adopt(long session, SessionCommand.AdoptCatalog backup) {
    if (!ids.areUnused() || catalog.current().hasNames()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT, "The cluster has been written to. Restore into a new one");
    }
    catalog.adopt(session, backup.catalog());
    ids.skipTo(backup.firstId());
  }
}
