package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Expression.Literal;
import keystone.cypher.ast.Query;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AlterCurrentUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AlterUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CommandNameExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateRoleContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.CreateUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DenyCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropRoleContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.DropUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.GrantCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PasswordChangeRequiredContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PasswordContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PasswordExpressionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PrivilegeAsCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.PrivilegeContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RenameRoleContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RenameUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RevokeCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.RoleNamesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowAdminCommandContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowCommandYieldContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowCurrentUserContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowPrivilegesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowRolePrivilegesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowRolesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowUserPrivilegesContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ShowUsersContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicNameOrStringParameterListContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UserStatusContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UsersOrAuthRuleContext;

/** Converts the commands about users, roles and privileges into calls of procedures. */
final class AccessConverter {
  private final Conversion conversion;

  AccessConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  /** Null for a command about anything else. */
  @Nullable Query command(CommandContext context) {
    ParseTree verb = context.getChild(context.getChildCount() - 1);
    return switch (verb) {
      case GrantCommandContext grant when grant.grantRole() != null ->
          assign(grant.grantRole().roleNames(), grant.grantRole().usersOrAuthRule(), true);
      case RevokeCommandContext revoke when revoke.revokeRole() != null ->
          assign(revoke.revokeRole().roleNames(), revoke.revokeRole().usersOrAuthRule(), false);
      case GrantCommandContext grant ->
          set("GRANT", grant.privilege(), grant.roleNames(), grant.IMMUTABLE());
      case DenyCommandContext deny ->
          set("DENY", deny.privilege(), deny.roleNames(), deny.IMMUTABLE());
      case RevokeCommandContext revoke ->
          set(
              revoke.GRANT() != null
                  ? "REVOKE GRANT"
                  : revoke.DENY() != null ? "REVOKE DENY" : "REVOKE",
              revoke.privilege(),
              revoke.roleNames(),
              revoke.IMMUTABLE());
      case ShowAdminCommandContext show -> show(show.getChild(ParserRuleContext.class, 0));
      default ->
          change(
              verb.getChild(verb.getChildCount() - 1),
              verb instanceof CreateCommandContext create ? create.REPLACE() : null);
    };
  }

  private @Nullable Query change(ParseTree object, @Nullable TerminalNode replace) {
    return switch (object) {
      case CreateUserContext user ->
          call(
              user,
              "createUser",
              name(user.commandNameExpression()),
              settings(user),
              ifExisting(user.IF(), replace));
      case AlterUserContext user -> {
        user.REMOVE().forEach(conversion::refuse);
        yield call(
            user, "alterUser", name(user.commandNameExpression()), settings(user), has(user.IF()));
      }
      case AlterCurrentUserContext own ->
          call(
              own,
              "changePassword",
              password(own.passwordExpression(0)),
              password(own.passwordExpression(1)));
      case DropUserContext user ->
          call(user, "dropUser", name(user.commandNameExpression()), has(user.IF()));
      case RenameUserContext user ->
          call(
              user,
              "renameUser",
              name(user.commandNameExpression(0)),
              name(user.commandNameExpression(1)),
              has(user.IF()));
      case CreateRoleContext role -> {
        conversion.refuse(role.IMMUTABLE());
        yield call(
            role,
            "createRole",
            name(role.commandNameExpression(0)),
            role.COPY() == null ? new Literal(null) : name(role.commandNameExpression(1)),
            ifExisting(role.IF(), replace));
      }
      case DropRoleContext role ->
          call(role, "dropRole", name(role.commandNameExpression()), has(role.IF()));
      case RenameRoleContext role ->
          call(
              role,
              "renameRole",
              name(role.commandNameExpression(0)),
              name(role.commandNameExpression(1)),
              has(role.IF()));
      default -> null;
    };
  }

  private @Nullable Query show(ParserRuleContext what) {
    return switch (what) {
      case ShowCurrentUserContext _ -> show(what, "currentUser");
      case ShowUsersContext users -> {
        conversion.refuse(users.AUTH(), users.commandToken());
        yield show(what, "showUsers");
      }
      case ShowRolesContext roles -> {
        conversion.refuse(roles.authRuleKeywords(), roles.commandToken());
        yield show(what, roles.WITH() == null ? "roles" : "roleMembers", has(roles.POPULATED()));
      }
      case ShowPrivilegesContext _ -> showPrivileges(what, "rolePrivilege", new Literal(null));
      case ShowRolePrivilegesContext roles ->
          showPrivileges(what, "rolePrivilege", names(roles.roleNames()));
      case ShowUserPrivilegesContext users ->
          showPrivileges(
              what,
              "userPrivilege",
              users.userNames() == null ? new Literal(null) : names(users.userNames()));
      default -> null;
    };
  }

  private Query showPrivileges(ParserRuleContext what, String stem, Expression whose) {
    PrivilegeAsCommandContext commands = what.getRuleContext(PrivilegeAsCommandContext.class, 0);
    return commands == null
        ? show(what, stem + "s", whose)
        : show(what, stem + "Commands", whose, has(commands.REVOKE()));
  }

  private Query show(ParserRuleContext what, String procedure, Expression... arguments) {
    return new ShowConverter(conversion)
        .whole(
            conversion.procedure(what, "keystone." + procedure),
            List.of(arguments),
            what.getRuleContext(ShowCommandYieldContext.class, 0));
  }

  private Query assign(RoleNamesContext roles, UsersOrAuthRuleContext users, boolean present) {
    conversion.refuse(users.authRuleKeywords());
    return call(roles, "assignRoles", names(roles), names(users.userNames()), new Literal(present));
  }

  private Query set(
      String verb,
      PrivilegeContext privilege,
      RoleNamesContext roles,
      @Nullable TerminalNode immutable) {
    conversion.refuse(immutable);
    List<Expression> arguments = new ArrayList<>(List.of(new Literal(verb), names(roles)));
    arguments.addAll(PrivilegeConverter.arguments(privilege, verb.equals("DENY"), conversion));
    return call(privilege, "setPrivileges", arguments.toArray(Expression[]::new));
  }

  private Query call(ParseTree where, String procedure, Expression... arguments) {
    Clause call =
        new Clause.CallProcedure(
            conversion.procedure(where, "keystone." + procedure),
            List.of(arguments),
            List.of(),
            null);
    return new Query.Single(List.of(conversion.at(where, call)));
  }

  /** The SET clauses of CREATE USER and ALTER USER. */
  private Expression settings(ParserRuleContext user) {
    Map<String, Expression> settings = new LinkedHashMap<>();
    for (ParserRuleContext clause : user.getRuleContexts(ParserRuleContext.class)) {
      addSetting(clause, settings);
    }
    return new Expression.MapLiteral(settings);
  }

  private void addSetting(ParserRuleContext clause, Map<String, Expression> settings) {
    Expression earlier =
        switch (clause) {
          case CommandNameExpressionContext _ -> null;
          case PasswordContext password -> {
            conversion.refuse(password.ENCRYPTED());
            if (password.passwordChangeRequired() != null) {
              addSetting(password.passwordChangeRequired(), settings);
            }
            yield settings.put("password", password(password.passwordExpression()));
          }
          case PasswordChangeRequiredContext change ->
              settings.put("passwordChangeRequired", new Literal(change.NOT() == null));
          case UserStatusContext status -> settings.put("suspended", has(status.SUSPENDED()));
          default -> throw conversion.unsupported(clause);
        };
    if (earlier != null) {
      throw conversion.invalid(clause, "This setting is given twice");
    }
  }

  private Expression ifExisting(
      @Nullable TerminalNode ifNotExists, @Nullable TerminalNode replace) {
    if (ifNotExists != null && replace != null) {
      throw conversion.invalid(
          ifNotExists, "A command cannot have both OR REPLACE and IF NOT EXISTS");
    }
    return new Literal(ifNotExists != null ? "keep" : replace != null ? "replace" : "fail");
  }

  private Expression names(ParserRuleContext holder) {
    return new Expression.ListLiteral(
        holder
            .getRuleContext(SymbolicNameOrStringParameterListContext.class, 0)
            .commandNameExpression()
            .stream()
            .map(this::name)
            .toList());
  }

  private Expression name(CommandNameExpressionContext name) {
    return name.parameter() == null
        ? new Literal(conversion.name(name))
        : conversion.parameter(name.parameter());
  }

  private Expression password(PasswordExpressionContext password) {
    return password.parameter() == null
        ? new Literal(Literals.string(password.stringLiteral()))
        : conversion.parameter(password.parameter());
  }

  private static Expression has(@Nullable TerminalNode word) {
    return new Literal(word != null);
  }
}
