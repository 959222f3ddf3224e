package keystone.proxy.access;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.Action;
import keystone.model.access.Role;
import keystone.model.catalog.User;
import keystone.query.graph.Users;
import keystone.wire.directory.SessionCommand;
import org.jspecify.annotations.Nullable;

/** Administrators manage every user. Anyone else sees only itself, and may change its password. */
public final class UserChanges implements Users {
  private static final Set<String> SETTINGS = Set.of("password", "team", "role", "labels", "types");
  private static final int MIN_PASSWORD_CHARS = 8;
  private static final int MAX_CHARS = 256;

  private final Identity actor;
  private final Clearance rights;
  private final UnaryOperator<String> hasher;
  private final AccountEdit.Holder edits;

  public UserChanges(
      Identity actor, Clearance rights, UnaryOperator<String> hasher, AccountEdit.Holder edits) {
    this.actor = actor;
    this.rights = rights;
    this.hasher = hasher;
    this.edits = edits;
  }

  @Override
  public List<User> list() {
    boolean all = rights.uses(Action.SHOW_USER, "see other users and teams");
    return edits.accounts().users().stream()
        .filter(user -> all || user.name().equals(actor.user()))
        .toList();
  }

  @Override
  public void set(String name, Map<?, ?> settings) {
    if (!name.equals(actor.user()) || !settings.keySet().equals(Set.of("password"))) {
      rights.require(Action.ALL_DBMS_PRIVILEGES, "change users");
    }
    if (!SETTINGS.containsAll(settings.keySet())) {
      throw invalid("A user's settings are password, team, role, labels and types");
    }
    edits.hold(List.of("setUser", name, settings), () -> setting(name, settings));
  }

  @Override
  public void drop(String name) {
    rights.require(Action.ALL_DBMS_PRIVILEGES, "change users");
    edits.hold(List.of("dropUser", name), () -> dropping(name));
  }

  private AccountEdit setting(String name, Map<?, ?> settings) {
    User old = edits.accounts().user(name);
    User base = old != null ? old : new User(name, name, "", List.of(Role.READ));
    User user =
        new User(
            text(name, "A user's name", 1),
            settings.containsKey("team") ? text(settings.get("team"), "A team", 1) : base.team(),
            settings.containsKey("password") || old == null
                ? hash(settings.get("password"))
                : base.passwordHash(),
            settings.containsKey("role") ? List.of(role(settings.get("role"))) : base.roles(),
            settings.containsKey("labels") ? names(settings.get("labels")) : base.labels(),
            settings.containsKey("types") ? names(settings.get("types")) : base.types(),
            base.suspended(),
            base.mustChangePassword());
    if (user.roles().contains(Role.ADMIN) && (user.labels() != null || user.types() != null)) {
      throw invalid("An administrator cannot be limited to some labels or types");
    }
    return new AccountEdit(
        new SessionCommand.ReplaceUser(name, old, user),
        "set the user " + user + (settings.containsKey("password") ? ", with a new password" : ""));
  }

  private AccountEdit dropping(String name) {
    User old = edits.accounts().user(name);
    if (old == null) {
      throw invalid("There is no user named " + name);
    }
    return new AccountEdit(
        new SessionCommand.ReplaceUser(name, old, null), "dropped the user " + name);
  }

  private String hash(@Nullable Object password) {
    return hasher.apply(text(password, "A password", MIN_PASSWORD_CHARS));
  }

  private static String text(@Nullable Object value, String what, int minChars) {
    if (value instanceof String text && text.length() >= minChars && text.length() <= MAX_CHARS) {
      return text;
    }
    throw invalid(what + " must be a string of " + minChars + " to " + MAX_CHARS + " characters");
  }

  private static String role(@Nullable Object value) {
    return Role.FIXED.stream()
        .filter(role -> value instanceof String name && role.equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() -> invalid("A role is read, write or admin"));
  }

  private static @Nullable List<String> names(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case List<?> list -> list.stream().map(name -> text(name, "A label or type", 0)).toList();
      default -> throw invalid("labels and types are each a list of names, or null for all");
    };
  }

  private static KeystoneException invalid(String message) {
    return new KeystoneException(ErrorCode.ARGUMENT, message);
  }
}
