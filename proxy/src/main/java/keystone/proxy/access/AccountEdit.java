package keystone.proxy.access;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.model.access.AccessPolicy;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.Accounts;

/**
 * A change of a user or a team, which waits for its transaction's commit.
 *
 * @param action for the audit
 * @param precondition what must still be true of the committed catalog
 */
public record AccountEdit(
    List<AccountChange> changes, String action, Predicate<Catalog> precondition) {
  AccountEdit(AccountChange change, String action) {
    this(List.of(change), action, _ -> true);
  }

  /**
   * The same edit, if the user has the {@link Rank} of the roles that it concerns. It does not
   * commit once a rival has raised theirs above the user's.
   */
  AccountEdit concerning(List<String> roles, AccessPolicy policy, Clearance rights) {
    Rank.of(roles, policy).requireOf(rights);
    return and(
        List.of(),
        committed -> Rank.of(roles, committed.access()).isHeldWith(rights.principal().rights));
  }

  AccountEdit and(List<AccountChange> more, Predicate<Catalog> condition) {
    return new AccountEdit(
        Stream.concat(changes.stream(), more.stream()).toList(),
        action,
        precondition.and(condition));
  }

  /** Where a transaction keeps its edits. */
  public interface Holder {
    /** The users and teams, with the edits so far. */
    Accounts accounts();

    /** The roles without those edits. */
    AccessPolicy committedPolicy();

    boolean isAt(Level level);

    /** Keeps the edit that a call asks for, or throws if the directory would refuse it. */
    void hold(List<?> call, Supplier<AccountEdit> edit);
  }
}
