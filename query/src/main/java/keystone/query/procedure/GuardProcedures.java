package keystone.query.procedure;

import java.util.List;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Guard;

/** The procedures with which a statement makes sure of a condition before it goes on. */
final class GuardProcedures {
  static final List<Definition> ALL =
      List.of(
          Definition.action(
              Access.READ,
              "apoc.util.validate(predicate: BOOLEAN OR NULL, message: STRING OR NULL, params: LIST OR NULL)",
              "Fails with the message unless the predicate is false.",
              call ->
                  Guard.check(
                      "procedure `apoc.util.validate`",
                      call.argument(0),
                      call.argument(1),
                      call.argument(2),
                      call.execution())));

  private GuardProcedures() {}
}
