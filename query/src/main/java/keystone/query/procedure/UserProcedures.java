package keystone.query.procedure;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.access.AccessPolicy;
import keystone.model.access.Role;
import keystone.model.catalog.Team;
import keystone.model.catalog.User;
import keystone.query.graph.IfExisting;
import org.jspecify.annotations.Nullable;

/** The procedures about users and teams. */
final class UserProcedures {
  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.currentUser() (user: STRING, roles: LIST<STRING>)",
              "What SHOW CURRENT USER calls.",
              call -> Stream.of(List.of(userName(call), roles(call)))),
          Definition.of(
              Access.READ_SYSTEM,
              "dbms.showCurrentUser() (username: STRING, roles: LIST<STRING>, flags: LIST<STRING>)",
              "The user who is signed in.",
              call -> Stream.of(List.of(userName(call), roles(call), List.of()))),
          Definition.of(
              Access.READ,
              "keystone.users() (user: STRING, team: STRING, role: STRING OR NULL,"
                  + " labels: LIST<STRING> OR NULL, types: LIST<STRING> OR NULL,"
                  + " isolation: STRING OR NULL)",
              "The users and their rights.",
              call -> call.management().users().list().stream().map(UserProcedures::user)),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setUser(name: STRING, settings: MAP)",
              "Creates a user, or changes the given settings of one.",
              call -> call.management().users().set(call.name(0), call.map(1))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.dropUser(name: STRING, ifExists?: BOOLEAN)",
              "Removes a user.",
              call -> call.management().users().drop(call.name(0), call.flag(1))),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.showUsers() (user: STRING, roles: LIST<STRING>,"
                  + " passwordChangeRequired: BOOLEAN, suspended: BOOLEAN, home: STRING OR NULL)",
              "What SHOW USERS calls.",
              call -> call.management().users().list().stream().map(UserProcedures::shown)),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.createUser(name: STRING, settings: MAP, ifExisting: STRING)",
              "What CREATE USER calls.",
              call ->
                  call.management()
                      .users()
                      .create(
                          call.name(0),
                          call.map(1),
                          Call.oneOf(IfExisting.values(), call.name(2)))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.alterUser(name: STRING, settings: MAP, ifExists?: BOOLEAN)",
              "What ALTER USER calls.",
              call -> call.management().users().alter(call.name(0), call.map(1), call.flag(2))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.renameUser(name: STRING, newName: STRING, ifExists?: BOOLEAN)",
              "What RENAME USER calls.",
              call -> call.management().users().rename(call.name(0), call.name(1), call.flag(2))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.changePassword(old: STRING, new: STRING)",
              "What ALTER CURRENT USER calls.",
              call -> call.management().users().changeOwnPassword(call.name(0), call.name(1))),
          Definition.of(
              Access.READ,
              "keystone.teams() (team: STRING, share: INTEGER, cpuMillis: INTEGER OR NULL,"
                  + " coldReads: INTEGER OR NULL, memoryBytes: INTEGER OR NULL,"
                  + " names: INTEGER OR NULL, namesUsed: INTEGER, isolation: STRING)",
              "The teams and their quotas.",
              call -> call.management().teams().list().stream().map(UserProcedures::team)),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setTeam(name: STRING, settings: MAP)",
              "Creates a team, or changes the given settings of one.",
              call -> call.management().teams().set(call.name(0), call.map(1))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.dropTeam(name: STRING)",
              "Removes a team.",
              call -> call.management().teams().drop(call.name(0))));

  private UserProcedures() {}

  private static String userName(Call call) {
    return call.execution().graph().userName();
  }

  private static List<String> roles(Call call) {
    return call.execution().graph().userRoles();
  }

  private static List<?> shown(User user) {
    return Arrays.<@Nullable Object>asList(
        user.name(),
        AccessPolicy.with(user.roles(), Role.PUBLIC, true),
        user.mustChangePassword(),
        user.suspended(),
        null);
  }

  private static List<?> user(User user) {
    return Arrays.<@Nullable Object>asList(
        user.name(),
        user.team(),
        Role.FIXED.reversed().stream().filter(user.roles()::contains).findFirst().orElse(null),
        user.labels(),
        user.types(),
        user.isolation() == null ? null : user.isolation().toString());
  }

  private static List<?> team(Team team) {
    return Arrays.<@Nullable Object>asList(
        team.name(),
        (long) team.share(),
        quota(team.cpuMillis()),
        quota(team.coldReads()),
        quota(team.memoryBytes()),
        quota(team.names()),
        team.namesUsed(),
        team.isolation().toString());
  }

  private static @Nullable Long quota(long value) {
    return value == Team.NO_QUOTA ? null : value;
  }
}
