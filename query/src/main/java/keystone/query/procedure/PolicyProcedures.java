package keystone.query.procedure;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.access.Action;
import keystone.model.access.Privilege;
import keystone.model.access.Privilege.Target;
import org.jspecify.annotations.Nullable;

/** The procedures about single sign-on and the audit log. */
final class PolicyProcedures {
  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.identityProviders() (name: STRING, settings: MAP)",
              "The providers whose tokens sign clients in.",
              call ->
                  call.management().policies().current().providers().stream()
                      .map(each -> List.of(each.name(), each.settings()))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setIdentityProvider(name: STRING, settings: MAP)",
              "Adds an OpenID Connect provider, or changes the given settings of one.",
              call -> call.management().policies().setProvider(call.name(0), call.map(1))),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.dropIdentityProvider(name: STRING)",
              "Removes a provider, and ends its sign-ins.",
              call -> call.management().policies().dropProvider(call.name(0))),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.audits() (label: STRING OR NULL, type: STRING OR NULL, property: STRING OR NULL,"
                  + " reads: BOOLEAN, writes: BOOLEAN)",
              "The reads and writes that are written to the audit log.",
              PolicyProcedures::audits),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.setAudit(settings: MAP)",
              "Turns the audit of a label, a type or a property on or off.",
              call -> call.management().policies().setAudit(call.map(0))));

  private PolicyProcedures() {}

  private static Stream<List<?>> audits(Call call) {
    List<Privilege> rules = call.management().policies().current().audited();
    return rules.stream()
        .<List<?>>map(rule -> {
          String name = Objects.requireNonNullElse(rule.name(), "*");
          return Arrays.<@Nullable Object>asList(
              rule.target() == Target.NODE ? name : null,
              rule.target() == Target.NODE ? null : name,
              rule.property(),
              rules.contains(
                  new Privilege(Action.READ, rule.target(), rule.name(), rule.property())),
              rules.contains(
                  new Privilege(Action.WRITE, rule.target(), rule.name(), rule.property())));
        })
        .distinct();
  }
}
