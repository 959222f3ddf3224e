package keystone.query.procedure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import keystone.model.access.Role;
import keystone.query.graph.IfExisting;
import keystone.query.graph.Roles;
import org.jspecify.annotations.Nullable;

/** What the commands about roles and privileges call. Their columns are Neo4j's. */
final class RoleProcedures {
  private static final String PRIVILEGE_COLUMNS =
      " (access: STRING, action: STRING, resource: STRING, graph: STRING, segment: STRING,"
          + " role: STRING, immutable: BOOLEAN";

  /** As many as a transaction may make changes. */
  private static final int MOST_NAMED = 20_000;

  private enum Verb {
    GRANT,
    DENY,
    REVOKE,
    REVOKE_GRANT,
    REVOKE_DENY
  }

  /** One of a role's grants or denials. */
  private record Held(Role role, Privilege privilege, boolean denied) {
    static Stream<Held> by(Role role) {
      return Stream.concat(
          role.granted().stream().map(each -> new Held(role, each, false)),
          role.denied().stream().map(each -> new Held(role, each, true)));
    }

    List<?> row(String... user) {
      Action action = privilege.action();
      boolean onLabel = action == Action.SET_LABEL || action == Action.REMOVE_LABEL;
      String name = Objects.requireNonNullElse(privilege.name(), "*");
      String resource =
          onLabel
              ? resource("label", "all_labels", privilege.name())
              : action.takesProperties()
                  ? resource("property", "all_properties", privilege.property())
                  : action.scope() == Action.Scope.GRAPH ? "graph" : "database";
      String segment =
          privilege.target() != Target.EVERYTHING
              ? privilege.target() + "(" + (onLabel ? "*" : name) + ")"
              : action.scope() == Action.Scope.GRAPH ? "ELEMENT(*)" : "database";
      List<Object> row =
          new ArrayList<>(
              List.of(
                  denied ? "DENIED" : "GRANTED",
                  action.name().toLowerCase(Locale.ROOT),
                  resource,
                  "*",
                  segment,
                  role.name(),
                  Role.FIXED.contains(role.name())));
      row.addAll(List.of(user));
      return row;
    }

    List<String> command(String grantee, boolean revokes) {
      return List.of(privilege.command(denied, !revokes, grantee));
    }

    private static String resource(String one, String all, @Nullable String name) {
      return name == null ? all : one + "(" + name + ")";
    }
  }

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.roles(populated?: BOOLEAN) (role: STRING)",
              "What SHOW ROLES calls.",
              call -> members(call).map(row -> row.subList(0, 1)).distinct()),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.roleMembers(populated?: BOOLEAN) (role: STRING, member: STRING OR NULL)",
              "What SHOW ROLES WITH USERS calls.",
              RoleProcedures::members),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.createRole(name: STRING, copyOf: STRING OR NULL, ifExisting: STRING)",
              "What CREATE ROLE calls.",
              call ->
                  roles(call)
                      .create(
                          call.name(0),
                          (String) call.argument(1),
                          Call.oneOf(IfExisting.values(), call.name(2)))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.renameRole(name: STRING, newName: STRING, ifExists?: BOOLEAN)",
              "What RENAME ROLE calls.",
              call -> roles(call).rename(call.name(0), call.name(1), call.flag(2))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.dropRole(name: STRING, ifExists?: BOOLEAN)",
              "What DROP ROLE calls.",
              call -> roles(call).drop(call.name(0), call.flag(1))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.assignRoles(roles: LIST, users: LIST, given: BOOLEAN)",
              "What GRANT ROLE and REVOKE ROLE call.",
              RoleProcedures::assign),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setPrivileges(verb: STRING, roles: LIST, action: STRING, targets: LIST,"
                  + " names: LIST, properties: LIST)",
              "What GRANT, DENY and REVOKE call.",
              RoleProcedures::setPrivileges),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.rolePrivileges(roles?: LIST OR NULL)" + PRIVILEGE_COLUMNS + ")",
              "What SHOW PRIVILEGES calls.",
              call -> ofRoles(call).map(Held::row)),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.rolePrivilegeCommands(roles?: LIST OR NULL, revoke?: BOOLEAN) (command: STRING)",
              "What SHOW PRIVILEGES AS COMMANDS calls.",
              call ->
                  ofRoles(call)
                      .map(held -> held.command(Privilege.quoted(held.role.name()), call.flag(1)))),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.userPrivileges(users?: LIST OR NULL)"
                  + PRIVILEGE_COLUMNS
                  + ", user: STRING)",
              "What SHOW USER PRIVILEGES calls.",
              call -> ofUsers(call, Held::row)),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.userPrivilegeCommands(users?: LIST OR NULL, revoke?: BOOLEAN) (command: STRING)",
              "What SHOW USER PRIVILEGES AS COMMANDS calls.",
              call -> ofUsers(call, (held, _) -> held.command("$role", call.flag(1))).distinct()));

  private RoleProcedures() {}

  private static Roles roles(Call call) {
    return call.management().roles();
  }

  private static Stream<List<?>> members(Call call) {
    List<List<?>> rows = new ArrayList<>();
    roles(call)
        .members()
        .forEach((role, users) -> {
          users.forEach(user -> rows.add(List.of(role, user)));
          if (users.isEmpty() && !call.flag(0)) {
            rows.add(Arrays.<@Nullable Object>asList(role, null));
          }
        });
    return rows.stream();
  }

  private static void assign(Call call) {
    requireFew(call, 0, 1);
    List<String> roles = call.names(0);
    for (String user : call.names(1)) {
      roles.forEach(role -> call.management().users().assign(user, role, call.flag(2)));
    }
  }

  private static void setPrivileges(Call call) {
    Verb verb = Call.oneOf(Verb.values(), call.name(0));
    Action action = Call.oneOf(Action.values(), call.name(2));
    requireFew(call, 1, 3, 4, 5);
    List<String> roles = call.names(1);
    for (String target : call.names(3)) {
      for (String name : orAll(call.names(4))) {
        for (String property : orAll(call.names(5))) {
          call.execution().checkpoint();
          Privilege privilege =
              new Privilege(action, Call.oneOf(Target.values(), target), name, property);
          roles.forEach(role -> apply(verb, privilege, role, roles(call)));
        }
      }
    }
  }

  /** Throws if the lists among these arguments have too many combinations. */
  private static void requireFew(Call call, int... arguments) {
    call.execution().checkpoint();
    long combinations = 1;
    for (int index : arguments) {
      combinations *= call.argument(index) instanceof List<?> list ? Math.max(1, list.size()) : 1;
      if (combinations > MOST_NAMED) {
        throw new KeystoneException(
            ErrorCode.LIMIT_EXCEEDED,
            "A command may name at most %d combinations of users, roles and privileges"
                .formatted(MOST_NAMED));
      }
    }
  }

  private static void apply(Verb verb, Privilege privilege, String role, Roles roles) {
    switch (verb) {
      case GRANT, DENY -> roles.setPrivilege(role, privilege, verb == Verb.DENY, true);
      case REVOKE_GRANT, REVOKE_DENY ->
          roles.setPrivilege(role, privilege, verb == Verb.REVOKE_DENY, false);
      case REVOKE -> {
        apply(Verb.REVOKE_GRANT, privilege, role, roles);
        apply(Verb.REVOKE_DENY, privilege, role, roles);
      }
    }
  }

  private static List<? extends @Nullable String> orAll(List<String> names) {
    return names.isEmpty() ? Collections.<@Nullable String>singletonList(null) : names;
  }

  private static Stream<Held> ofRoles(Call call) {
    requireFew(call, 0);
    return roles(call).named(call.namesOrNull(0)).stream().flatMap(Held::by);
  }

  private static Stream<List<?>> ofUsers(Call call, BiFunction<Held, String, List<?>> row) {
    requireFew(call, 0);
    List<String> users = call.namesOrNull(0);
    return (users == null ? Stream.of(call.execution().graph().userName()) : users.stream())
        .flatMap(user -> {
          call.execution().checkpoint();
          return roles(call).ofUser(users == null ? null : user).stream()
              .flatMap(Held::by)
              .map(held -> row.apply(held, user));
        });
  }
}
