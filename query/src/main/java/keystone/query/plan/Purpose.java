package keystone.query.plan;

import keystone.cypher.CheckedStatement;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Query;
import keystone.query.PreparedStatement.Kind;

/** What a query may do if it runs, as far as its text tells. */
public record Purpose(Kind kind, boolean readsGraph) {
  public static Purpose of(CheckedStatement statement, Query query) {
    if (statement.writes()) {
      return new Purpose(query.columns().isEmpty() ? Kind.WRITE : Kind.READ_WRITE, true);
    }
    Mentions mentions = Mentions.of(query);
    return new Purpose(
        mentions.writes ? Kind.ADMINISTRATIVE : Kind.READ,
        mentions.matches || mentions.procedures.stream().anyMatch(Procedure::readsGraph));
  }
}
