package keystone.proxy.transaction;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.User;
import keystone.proxy.access.AccountEdit;
import keystone.proxy.access.Audit;
import keystone.proxy.cluster.StaleSnapshot;
import keystone.proxy.commit.Commit;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/** The commit of a transaction that changes users or teams. One log entry decides all of it. */
final class AccountCommit {
  private final Lane lane;
  private final Caller caller;
  private final List<AccountEdit> edits;
  private final @Nullable User ownUser;

  /** Throws if the edits do not suit the catalog of the transaction's current attempt. */
  AccountCommit(Lane lane, Caller caller, Catalog catalog) {
    this.lane = lane;
    this.caller = caller;
    this.edits = caller.calls().edits();
    this.ownUser = caller.calls().accounts(catalog).user(caller.identity().user());
  }

  /**
   * Returns the commit's version.
   *
   * @param pending the transaction's writes, which are prepared if it has any
   * @throws StaleSnapshot if nothing was applied, and a replay will tell why
   */
  long publish(PendingWrites pending, Lifeline lifeline) {
    List<SessionCommand.AccountChange> changes = edits.stream().map(AccountEdit::change).toList();
    long version =
        Audit.recording(
            caller.identity(),
            edits.stream().map(AccountEdit::deed).toList(),
            () -> pending.exist() ? withWrites(changes, pending) : alone(changes, lifeline));
    caller.rights().excuse(ownUser);
    return version;
  }

  private long withWrites(List<SessionCommand.AccountChange> changes, PendingWrites pending) {
    Commit writes = pending.prepared();
    SessionCommand command =
        new SessionCommand.ChangeAccounts(changes, writes.id(), writes.fenceVersion());
    CatalogLimits.check(command, lane.latestCatalog());
    // Nothing may wait between the two, so that no tick carries the commit ahead of the command.
    lane.directory.submit(command, _ -> {});
    return pending.publish();
  }

  private long alone(List<SessionCommand.AccountChange> changes, Lifeline lifeline) {
    lifeline.setPastNoReturn(true);
    try (Administration administration = lane.administer()) {
      return administration.change(new SessionCommand.ChangeAccounts(changes, null, 0)).version();
    } catch (KeystoneException e) {
      lifeline.setPastNoReturn(false);
      throw e.code() == ErrorCode.CONFLICT ? new StaleSnapshot(e.code(), e.getMessage()) : e;
    }
  }
}
