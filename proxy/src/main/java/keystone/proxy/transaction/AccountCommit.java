package keystone.proxy.transaction;

import java.util.List;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.access.AccountEdit;
import keystone.proxy.access.Audit;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.commit.Commit;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.SessionCommand;

/** The commit of a transaction that changes users or teams. One log entry decides all of it. */
final class AccountCommit {
  private final Lane lane;
  private final Caller caller;
  private final List<AccountEdit> edits;
  private final List<SessionCommand.AccountChange> changes;

  AccountCommit(Lane lane, Caller caller, List<AccountEdit> edits) {
    this.lane = lane;
    this.caller = caller;
    this.edits = edits;
    this.changes = edits.stream().map(AccountEdit::change).toList();
  }

  /**
   * Returns the commit's version.
   *
   * @param pending the transaction's writes, which are prepared if it has any
   * @throws StaleSnapshot if nothing was applied, and a replay will tell why
   */
  long publish(PendingWrites pending, Lifeline lifeline) {
    if (pending.exist()) {
      return audited(() -> withWrites(pending));
    }
    lifeline.setPastNoReturn(true);
    try {
      return publishAlone();
    } catch (KeystoneException e) {
      lifeline.setPastNoReturn(false);
      throw e;
    }
  }

  /** The same where there are no writes. */
  long publishAlone() {
    try (Administration administration = lane.administer()) {
      SessionCommand command = new SessionCommand.ChangeAccounts(changes, null, 0);
      return audited(() -> administration.change(command).version());
    } catch (KeystoneException e) {
      throw e.code() == ErrorCode.CONFLICT ? new StaleSnapshot(e.code(), e.getMessage()) : e;
    }
  }

  private long withWrites(PendingWrites pending) {
    Commit writes = pending.prepared();
    SessionCommand command =
        new SessionCommand.ChangeAccounts(changes, writes.id(), writes.fenceVersion());
    CatalogLimits.check(command, lane.latestCatalog());
    // Nothing may wait between the two, so that no tick carries the commit ahead of the command.
    lane.directory.submit(command, _ -> {});
    return pending.publish();
  }

  private long audited(Supplier<Long> commit) {
    long version =
        Audit.recording(caller.identity(), edits.stream().map(AccountEdit::deed).toList(), commit);
    for (SessionCommand.AccountChange change : changes) {
      if (change instanceof SessionCommand.ReplaceUser user) {
        caller.rights().excuse(user);
      }
    }
    return version;
  }
}
