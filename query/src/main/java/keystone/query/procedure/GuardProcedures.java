package keystone.query.procedure;

import java.util.List;
import keystone.cypher.ast.Procedure.Access;
import keystone.cypher.function.Guard;
import keystone.cypher.function.Operators;
import keystone.model.PropertyMap;

/** The procedures with which a statement makes sure of a condition before it goes on. */
final class GuardProcedures {
  static final List<Definition> ALL =
      List.of(
          Definition.action(
              Access.GUARD,
              "apoc.util.validate(predicate: BOOLEAN OR NULL, message: STRING OR NULL, params: LIST OR NULL)",
              "Fails with the message unless the predicate is false.",
              call ->
                  Guard.check(
                      "procedure `apoc.util.validate`",
                      call.argument(0),
                      call.argument(1),
                      call.argument(2),
                      call.execution())),
          lock("apoc.lock.nodes(nodes: LIST)"),
          lock("apoc.lock.rels(rels: LIST)"),
          lock("apoc.lock.all(nodes: LIST, rels: LIST)"),
          lock("apoc.lock.read.nodes(nodes: LIST)"),
          lock("apoc.lock.read.rels(rels: LIST)"));

  private GuardProcedures() {}

  private static Definition lock(String signature) {
    return Definition.action(
        Access.WRITE,
        signature,
        "Holds elements against other writers, as a SET that changes nothing does.",
        call ->
            call.arguments().stream()
                .flatMap(list -> Operators.asList(list).stream())
                .forEach(element -> {
                  call.execution().checkpoint();
                  call.patch(element, PropertyMap.EMPTY);
                }));
  }
}
