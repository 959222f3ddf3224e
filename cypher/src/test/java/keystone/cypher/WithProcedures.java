package keystone.cypher;

import java.util.Map;
import keystone.cypher.ast.Procedure;

/** Compiles with a couple of procedures, since the real ones are the executor's. */
final class WithProcedures {
  private static final Map<String, Procedure> KNOWN =
      Map.of(
          "db.labels", Procedure.parse(Procedure.Access.READ, "db.labels() (label: STRING)"),
          "keystone.indexes",
              Procedure.parse(
                  Procedure.Access.READ, "keystone.indexes() (name: STRING, state: STRING)"));

  private WithProcedures() {}

  static CheckedStatement compile(String text) {
    return Cypher.compile(text, Map.of(), KNOWN::get);
  }
}
