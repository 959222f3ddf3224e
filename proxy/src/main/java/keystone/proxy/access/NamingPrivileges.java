package keystone.proxy.access;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.wire.directory.AccountChange;
import keystone.wire.directory.AccountChange.SetPrivilege;

/** Keeps the privileges that name a user, such as {@code IMPERSONATE (ana)}, with that user. */
record NamingPrivileges(AccountEdit.Holder edits) {
  /** Denials stay, and so bind a later user of that name. */
  AccountEdit afterDrop(AccountEdit edit, String name) {
    return revoking(edit, name, held -> !held.denial());
  }

  /** A grant on the new name was meant for someone else. */
  AccountEdit afterRename(AccountEdit edit, String name, String newName) {
    List<AccountChange> moved =
        naming(name, edits.accounts().access())
            .<AccountChange>map(held ->
                new SetPrivilege(
                    held.role(),
                    new Privilege(held.privilege().action(), Target.USER, newName, null),
                    held.denial(),
                    true))
            .toList();
    return revoking(afterDrop(edit, newName), name, _ -> true).and(moved, _ -> true);
  }

  /** It does not commit if a rival has added another of them. */
  private AccountEdit revoking(AccountEdit edit, String name, Predicate<SetPrivilege> which) {
    List<SetPrivilege> revoked = naming(name, edits.accounts().access()).filter(which).toList();
    Set<SetPrivilege> seen = new HashSet<>(revoked);
    naming(name, edits.committedPolicy()).forEach(seen::add);
    return edit.and(
        List.copyOf(revoked),
        committed -> naming(name, committed.access()).filter(which).allMatch(seen::contains));
  }

  /** Each as the change that revokes it. */
  private static Stream<SetPrivilege> naming(String user, AccessPolicy policy) {
    return policy.roles().stream()
        .mapMulti((role, out) -> {
          for (boolean denial : List.of(false, true)) {
            for (Privilege each : denial ? role.denied() : role.granted()) {
              if (each.target() == Target.USER && user.equals(each.name())) {
                out.accept(new SetPrivilege(role.name(), each, denial, false));
              }
            }
          }
        });
  }
}
