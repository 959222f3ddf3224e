package keystone.proxy.access;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Role;
import keystone.model.catalog.User;
import keystone.query.graph.IfExisting;
import keystone.query.graph.Roles;
import keystone.wire.directory.AccountChange;
import org.jspecify.annotations.Nullable;

/** Changes of roles and their privileges, each under its own privilege. */
public record RoleChanges(Identity actor, Clearance rights, AccountEdit.Holder edits)
    implements Roles {
  @Override
  public Map<String, List<String>> members() {
    rights.require(Action.SHOW_ROLE, "see the roles");
    boolean all = rights.uses(Action.SHOW_USER, "see other users and teams");
    Map<String, List<String>> members = new LinkedHashMap<>();
    policy().roles().forEach(role -> members.put(role.name(), new ArrayList<>()));
    for (User user : edits.accounts().users()) {
      if (all || actor.is(user.name())) {
        AccessPolicy.with(user.roles(), Role.PUBLIC, true)
            .forEach(role -> requireNonNull(members.get(role)).add(user.name()));
      }
    }
    return members;
  }

  @Override
  public List<Role> named(@Nullable List<String> names) {
    rights.require(Action.SHOW_PRIVILEGE, "see others' privileges");
    return among(names);
  }

  @Override
  public List<Role> ofUser(@Nullable String name) {
    if (name == null || actor.is(name)) {
      return among(AccessPolicy.with(rights.roles(), Role.PUBLIC, true));
    }
    rights.require(Action.SHOW_USER, "see other users and teams");
    User user = edits.accounts().user(name);
    return named(user == null ? List.of() : AccessPolicy.with(user.roles(), Role.PUBLIC, true));
  }

  @Override
  public void create(String name, @Nullable String copyOf, IfExisting ifExisting) {
    require(Action.CREATE_ROLE);
    if (ifExisting == IfExisting.REPLACE) {
      require(Action.DROP_ROLE);
    }
    Role role =
        (copyOf == null ? new Role(name, List.of(), List.of()) : existing(copyOf))
            .named(checked(name));
    if (Settings.mayCreate(policy().role(name), "role", name, ifExisting)) {
      if (policy().role(name) != null) {
        drop(name, false);
      }
      hold(
          new AccountChange.ReplaceRole(name, null, role),
          "created the role " + name + (copyOf == null ? "" : " as a copy of " + copyOf),
          Objects.requireNonNullElse(copyOf, name));
    }
  }

  @Override
  public void rename(String name, String newName, boolean ifExists) {
    require(Action.RENAME_ROLE);
    if (Settings.exists(policy().role(name), "role", name, ifExists)
        && Settings.mayCreate(policy().role(newName), "role", newName, IfExisting.FAIL)) {
      Role old = removable(name);
      hold(
          new AccountChange.ReplaceRole(name, old, old.named(checked(newName))),
          "renamed the role " + name + " to " + newName,
          name);
    }
  }

  @Override
  public void drop(String name, boolean ifExists) {
    require(Action.DROP_ROLE);
    if (Settings.exists(policy().role(name), "role", name, ifExists)) {
      hold(
          new AccountChange.ReplaceRole(name, removable(name), null),
          "dropped the role " + name,
          name);
    }
  }

  @Override
  public void setPrivilege(String role, Privilege privilege, boolean denial, boolean present) {
    rights.require(
        present ? Action.ASSIGN_PRIVILEGE : Action.REMOVE_PRIVILEGE, "change privileges");
    hold(
        new AccountChange.SetPrivilege(changeable(role).name(), privilege, denial, present),
        "ran " + privilege.command(denial, present, Privilege.quoted(role)),
        role);
  }

  private void hold(AccountChange change, String action, String concernedRole) {
    edits.hold(
        List.of(action),
        () -> new AccountEdit(change, action).concerning(List.of(concernedRole), policy(), rights));
  }

  private List<Role> among(@Nullable List<String> names) {
    return names == null
        ? policy().roles()
        : new TreeSet<>(names)
            .stream().flatMap(name -> Stream.ofNullable(policy().role(name))).toList();
  }

  private Role existing(String name) {
    return Optional.ofNullable(policy().role(name))
        .orElseThrow(() -> Settings.missing("role", name));
  }

  private Role changeable(String name) {
    if (Role.FIXED.contains(name)) {
      throw Settings.invalid(
          "The role %1$s cannot be changed. Make another with CREATE ROLE ... AS COPY OF %1$s"
              .formatted(name));
    }
    return existing(name);
  }

  private Role removable(String name) {
    if (name.equals(Role.PUBLIC)) {
      throw Settings.invalid("The role PUBLIC cannot be dropped or renamed");
    }
    return changeable(name);
  }

  private static String checked(String name) {
    return Settings.text(name, "A role's name", 1);
  }

  private void require(Action action) {
    rights.require(action, "change roles");
  }

  private AccessPolicy policy() {
    return edits.accounts().access();
  }
}
