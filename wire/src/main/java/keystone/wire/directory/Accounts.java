package keystone.wire.directory;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.AccessPolicy;
import keystone.model.access.IdentityProvider;
import keystone.model.access.Role;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Team;
import keystone.model.catalog.User;
import org.jspecify.annotations.Nullable;

/**
 * Users, teams and roles under a series of changes: in the directory, and beforehand in the
 * transaction that makes them. A change that is refused throws, and leaves this unfit for use.
 */
public final class Accounts {
  private static final int MAX_USERS = 10_000;
  private static final int MAX_TEAMS = 10_000;

  private static final int MAX_ROLES = 10_000;
  private static final int MAX_PROVIDERS = 16;
  private static final int MAX_PRIVILEGES = 1_000;

  private final List<User> users;
  private final List<Team> teams;
  private AccessPolicy access;

  public Accounts(Catalog catalog) {
    this(new ArrayList<>(catalog.users()), new ArrayList<>(catalog.teams()), catalog.access());
  }

  /** Changes these lists, which are in the order of their names. */
  public Accounts(List<User> users, List<Team> teams, AccessPolicy access) {
    this.users = users;
    this.teams = teams;
    this.access = access;
  }

  public AccessPolicy access() {
    return access;
  }

  public List<User> users() {
    return List.copyOf(users);
  }

  public List<Team> teams() {
    return List.copyOf(teams);
  }

  public @Nullable User user(String name) {
    int at = positionOfUser(name);
    return at < 0 ? null : users.get(at);
  }

  public @Nullable Team team(String name) {
    int at = positionOfTeam(name);
    return at < 0 ? null : teams.get(at);
  }

  private int positionOfUser(String name) {
    return AccessPolicy.positionIn(users, User::name, name);
  }

  private int positionOfTeam(String name) {
    return AccessPolicy.positionIn(teams, Team::name, name);
  }

  /** Refuses it unless its user or team is as it was seen. */
  public void apply(AccountChange change) {
    apply(change, false);
  }

  /** For a change that is logged by itself, as formats 1 and 2 have them: it may be a repeat. */
  public void applyOrRepeat(AccountChange change) {
    apply(change, true);
  }

  private void apply(AccountChange change, boolean mayRepeat) {
    switch (change) {
      case AccountChange.ReplaceUser user -> replaceUser(user, mayRepeat);
      case AccountChange.ReplaceTeam team -> replaceTeam(team, mayRepeat);
      case AccountChange.ReplaceRole role -> replaceRole(role);
      case AccountChange.SetPrivilege set -> setPrivilege(set);
      case AccountChange.ReplaceProvider provider -> replaceProvider(provider);
      case AccountChange.SetAudited set -> {
        access = access.withAudited(set.rule(), set.present());
        requireRoom(access.audited().size(), MAX_PRIVILEGES, "audit rules");
      }
    }
  }

  private void setPrivilege(AccountChange.SetPrivilege set) {
    Role role = existingRole(set.role()).with(set.privilege(), set.denial(), set.present());
    requireRoom(
        role.granted().size() + role.denied().size(), MAX_PRIVILEGES, "privileges in one role");
    access = access.withRole(set.role(), role);
  }

  private void replaceRole(AccountChange.ReplaceRole change) {
    String name = change.name();
    Role role = change.role();
    boolean keepsName = role != null && role.name().equals(name);
    if (!Objects.equals(access.role(name), change.seen())
        || (role != null && !keepsName && access.role(role.name()) != null)) {
      throw justChanged("role");
    }
    access = access.withRole(name, role);
    requireRoom(access.roles().size(), MAX_ROLES, "roles");
    if (!keepsName) {
      users.replaceAll(user ->
          role != null && user.roles().contains(name) ? user.withRole(role.name(), true) : user);
      users.replaceAll(user -> user.roles().contains(name) ? user.withRole(name, false) : user);
    }
  }

  private void replaceProvider(AccountChange.ReplaceProvider change) {
    IdentityProvider provider = change.provider();
    if (!Objects.equals(access.provider(change.name()), change.seen())) {
      throw justChanged("identity provider");
    }
    if (provider != null) {
      provider.roles().forEach(mapping -> existingRole(mapping.gives()));
      requireTeams(provider.teamNames().toList());
    }
    access = access.withProvider(change.name(), provider);
    requireRoom(access.providers().size(), MAX_PROVIDERS, "identity providers");
  }

  private Role existingRole(String name) {
    Role role = access.role(name);
    if (role == null) {
      throw justChanged("role");
    }
    return role;
  }

  private static KeystoneException justChanged(String what) {
    return new KeystoneException(
        ErrorCode.CONFLICT,
        "Someone else has just changed that " + what + ". Nothing was applied; retry");
  }

  private static void requireRoom(int count, int most, String what) {
    if (count > most) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED, "A database may have at most " + most + " " + what);
    }
  }

  private void replaceUser(AccountChange.ReplaceUser change, boolean mayRepeat) {
    User current = user(change.name());
    if (!Objects.equals(current, change.seen())
        && !(mayRepeat && Objects.equals(current, change.user()))) {
      throw justChanged("user");
    }
    if (current != null) {
      users.remove(positionOfUser(change.name()));
    }
    if (change.user() != null) {
      int at = positionOfUser(change.user().name());
      users.add(at < 0 ? ~at : at + 1, change.user());
      requireTeams(List.of(change.user().team()));
      change.user().roles().forEach(this::existingRole);
    }
    if (users.stream().noneMatch(user -> user.roles().contains(Role.ADMIN) && !user.suspended())) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "The first user must have the role admin, and one such user must remain");
    }
    requireRoom(users.size(), MAX_USERS, "users");
  }

  private void replaceTeam(AccountChange.ReplaceTeam change, boolean mayRepeat) {
    String name = change.seen().name();
    Team current = team(name);
    // The team may have made names since the proxy saw it.
    long namesUsed = current == null ? 0 : current.namesUsed();
    Team changed = change.team() == null ? null : change.team().withNamesUsed(namesUsed);
    if (mayRepeat && Objects.equals(current, changed)) {
      return;
    }
    if (!change.seen().withNamesUsed(namesUsed).equals(current)) {
      throw justChanged("team");
    }
    if (changed != null) {
      teams.set(teams.indexOf(current), changed);
    } else if (users.stream().anyMatch(user -> user.team().equals(name))
        || access.providers().stream()
            .flatMap(IdentityProvider::teamNames)
            .anyMatch(name::equals)) {
      throw new KeystoneException(ErrorCode.ARGUMENT, "The team " + name + " still has users");
    } else {
      teams.remove(current);
    }
  }

  private void requireTeams(List<String> names) {
    BitSet taken = new BitSet();
    for (String name : names) {
      int at = positionOfTeam(name);
      if (at < 0) {
        requireRoom(teams.size() + 1, MAX_TEAMS, "teams");
        if (taken.isEmpty()) {
          teams.forEach(team -> taken.set(team.id()));
        }
        int id = taken.nextClearBit(1);
        taken.set(id);
        teams.add(~at, Team.withDefaults(id, name));
      }
    }
  }
}
