package keystone.proxy.access;

import static keystone.proxy.access.Settings.invalid;
import static keystone.proxy.access.Settings.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.access.Action;
import keystone.model.access.Role;
import keystone.model.catalog.Isolation;
import keystone.model.catalog.User;
import keystone.proxy.waiting.Lifeline;
import keystone.proxy.waiting.Workers;
import keystone.query.graph.IfExisting;
import keystone.query.graph.Users;
import keystone.wire.directory.AccountChange;
import org.jspecify.annotations.Nullable;

/** Changes of users, each under its privilege. Anyone sees itself, and may change its password. */
public final class UserChanges implements Users {
  private static final String MUST_CHANGE = "passwordChangeRequired";
  private static final List<String> SETTINGS =
      List.of(
          "password",
          MUST_CHANGE,
          "suspended",
          "team",
          "role",
          "labels",
          "types",
          Isolation.SETTING);
  private static final int MIN_PASSWORD_CHARS = 8;

  private final Identity actor;
  private final Clearance rights;
  private final Workers hashers;
  private final Lifeline lifeline;
  private final AccountEdit.Holder edits;

  public UserChanges(
      Identity actor,
      Clearance rights,
      Workers hashers,
      Lifeline lifeline,
      AccountEdit.Holder edits) {
    this.actor = actor;
    this.rights = rights;
    this.hashers = hashers;
    this.lifeline = lifeline;
    this.edits = edits;
  }

  @Override
  public List<User> list() {
    boolean all = rights.uses(Action.SHOW_USER, "see other users and teams");
    return edits.accounts().users().stream().filter(user -> all || actor.is(user.name())).toList();
  }

  @Override
  public void set(String name, Map<?, ?> settings) {
    if (actor.gavePasswordOf(name) && settings.keySet().equals(Set.of("password"))) {
      setOwnPassword(settings.get("password"));
    } else if (find(name) != null) {
      alter(name, settings, false);
    } else {
      require(Action.CREATE_USER);
      require(Action.ASSIGN_ROLE);
      replace(new User(name, name, "", List.of(Role.READ)), settings);
    }
  }

  @Override
  public void create(String name, Map<?, ?> settings, IfExisting ifExisting) {
    require(Action.CREATE_USER);
    if (ifExisting == IfExisting.REPLACE) {
      require(Action.DROP_USER);
    }
    if (settings.containsKey("role")) {
      require(Action.ASSIGN_ROLE);
    }
    if (edits.accounts().users().isEmpty() && !settings.containsKey("role")) {
      throw invalid(
          "The first user must have the role admin: CALL keystone.setUser(name, {password: ..., role: 'admin'})");
    }
    if (Settings.mayCreate(find(name), "user", name, ifExisting)) {
      replace(new User(name, name, "", List.of(), null, null, false, true, null), settings);
    }
  }

  @Override
  public void alter(String name, Map<?, ?> settings, boolean ifExists) {
    for (Object key : settings.isEmpty() ? Set.of("team") : settings.keySet()) {
      require(
          switch (String.valueOf(key)) {
            case "password", MUST_CHANGE -> Action.SET_PASSWORD;
            case "suspended" -> Action.SET_USER_STATUS;
            case "role" -> Action.ROLE_MANAGEMENT;
            case "labels", "types" -> Action.PRIVILEGE_MANAGEMENT;
            default -> Action.ALTER_USER;
          });
    }
    if (Settings.exists(find(name), "user", name, ifExists)) {
      replace(existing(name), settings);
    }
  }

  @Override
  public void rename(String name, String newName, boolean ifExists) {
    require(Action.RENAME_USER);
    if (Settings.exists(find(name), "user", name, ifExists)
        && Settings.mayCreate(find(newName), "user", newName, IfExisting.FAIL)) {
      edits.hold(List.of("renameUser", name, newName), () -> renaming(existing(name), newName));
    }
  }

  @Override
  public void drop(String name, boolean ifExists) {
    require(Action.DROP_USER);
    if (!ifExists || find(name) != null) {
      remove(name);
    }
  }

  @Override
  public void assign(String name, String role, boolean present) {
    require(present ? Action.ASSIGN_ROLE : Action.REMOVE_ROLE);
    if (edits.accounts().access().role(role) == null) {
      throw Settings.missing("role", role);
    }
    if (role.equals(Role.PUBLIC)) {
      throw invalid("Every user has the role PUBLIC");
    }
    hold(
        List.of("assignRole", name, role, present),
        name,
        () -> existing(name).withRole(role, present),
        "");
  }

  @Override
  public void changeOwnPassword(String old, String password) {
    if (!actor.gavePasswordOf(actor.user())) {
      throw Rights.forbidden("change a password, since it did not sign in with it");
    }
    String stored = existing(actor.user()).passwordHash();
    if (!hashers.call(() -> Passwords.matches(old, stored), lifeline)) {
      throw invalid("The old password is wrong");
    }
    if (password.equals(old)) {
      throw samePassword();
    }
    setOwnPassword(password);
  }

  /** It needs no privilege, since a user whose password has expired has none. */
  private void setOwnPassword(@Nullable Object password) {
    String given = text(password, "A password", MIN_PASSWORD_CHARS);
    edits.hold(
        List.of("changePassword", given),
        () -> {
          User old = existing(actor.user());
          if (old.mustChangePassword()
              && hashers.call(() -> Passwords.matches(given, old.passwordHash()), lifeline)) {
            throw samePassword();
          }
          User user = with(Map.of("password", given, MUST_CHANGE, false), old);
          return new AccountEdit(
              new AccountChange.ReplaceUser(old.name(), old, user),
              "set the user " + user + ", with a new password");
        });
  }

  private static KeystoneException samePassword() {
    return invalid("The new password must differ from the old one");
  }

  private void replace(User base, Map<?, ?> settings) {
    Settings.requireKnown(settings, SETTINGS, "A user's");
    hold(
        List.of("setUser", base.name(), settings),
        base.name(),
        () -> with(settings, base),
        settings.containsKey("password") ? ", with a new password" : "");
  }

  private void hold(List<?> call, String name, Supplier<User> changed, String remark) {
    edits.hold(
        call,
        () -> {
          User user = changed.get();
          if (user.roles().contains(Role.ADMIN)
              && (user.labels() != null || user.types() != null)) {
            throw invalid("An administrator cannot be limited to some labels or types");
          }
          return edit(name, find(name), user, "set the user " + user + remark);
        });
  }

  private AccountEdit renaming(User old, String newName) {
    User renamed = old.named(text(newName, "A user's name", 1));
    AccountEdit edit =
        edit(newName, null, renamed, "set the user " + renamed + ", who was " + old.name())
            .and(List.of(new AccountChange.ReplaceUser(old.name(), old, null)), _ -> true);
    return new NamingPrivileges(edits).afterRename(edit, old.name(), newName);
  }

  private void remove(String name) {
    edits.hold(
        List.of("dropUser", name),
        () -> edit(name, existing(name), null, "dropped the user " + name));
  }

  private AccountEdit edit(String name, @Nullable User old, @Nullable User user, String action) {
    List<String> roles = new ArrayList<>(List.of(Role.PUBLIC));
    roles.addAll(old == null ? List.of() : old.roles());
    roles.addAll(user == null ? List.of() : user.roles());
    AccountEdit edit =
        new AccountEdit(new AccountChange.ReplaceUser(name, old, user), action)
            .concerning(roles, edits.accounts().access(), rights);
    boolean drops =
        old != null && (user == null || !Identity.idOf(user).equals(Identity.idOf(old)));
    return drops ? new NamingPrivileges(edits).afterDrop(edit, name) : edit;
  }

  private User with(Map<?, ?> settings, User base) {
    return new User(
        text(base.name(), "A user's name", 1),
        settings.containsKey("team") ? text(settings.get("team"), "A team", 1) : base.team(),
        settings.containsKey("password") || base.passwordHash().isEmpty()
            ? hash(settings.get("password"), base.passwordHash())
            : base.passwordHash(),
        settings.containsKey("role")
            ? Stream.concat(
                    fixedRole(settings.get("role")),
                    base.roles().stream().filter(role -> !Role.FIXED.contains(role)))
                .toList()
            : base.roles(),
        settings.containsKey("labels") ? names(settings.get("labels")) : base.labels(),
        settings.containsKey("types") ? names(settings.get("types")) : base.types(),
        Settings.flag(settings, "suspended", base.suspended()),
        Settings.flag(settings, MUST_CHANGE, base.mustChangePassword()),
        Settings.isolation(settings, base.isolation(), edits));
  }

  private void require(Action action) {
    rights.require(action, "change users");
  }

  private @Nullable User find(String name) {
    return edits.accounts().user(name);
  }

  private User existing(String name) {
    return Optional.ofNullable(find(name)).orElseThrow(() -> Settings.missing("user", name));
  }

  private String hash(@Nullable Object given, String former) {
    String password = text(given, "A password", MIN_PASSWORD_CHARS);
    return hashers.call(() -> Passwords.hash(password, former), lifeline);
  }

  private static Stream<String> fixedRole(@Nullable Object value) {
    return switch (value) {
      case null -> Stream.empty();
      case String name when Role.FIXED.contains(Strings.lowerAscii(name)) ->
          Stream.of(Strings.lowerAscii(name));
      default ->
          throw invalid(
              "A role is read, write or admin, or null for none of them. GRANT ROLE gives any other");
    };
  }

  private static @Nullable List<String> names(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case List<?> list -> list.stream().map(name -> text(name, "A label or type", 0)).toList();
      default -> throw invalid("labels and types are each a list of names, or null for all");
    };
  }
}
