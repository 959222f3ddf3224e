package keystone.proxy.access;

import java.util.List;
import java.util.function.Supplier;
import keystone.wire.directory.Accounts;
import keystone.wire.directory.SessionCommand;

/**
 * A change of a user or a team, which waits for its transaction's commit.
 *
 * @param action for the audit
 */
public record AccountEdit(SessionCommand.AccountChange change, String action) {
  /** Where a transaction keeps its edits. */
  public interface Holder {
    /** The users and teams, with the edits so far. */
    Accounts accounts();

    /** Keeps the edit that a call asks for, or throws if the directory would refuse it. */
    void hold(List<?> call, Supplier<AccountEdit> edit);
  }
}
