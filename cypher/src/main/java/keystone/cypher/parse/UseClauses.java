package keystone.cypher.parse;

import static java.util.stream.Collectors.joining;

import java.util.List;
import keystone.model.DatabaseName;
import keystone.model.Strings;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.ClauseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.GraphReferenceContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SingleQueryContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.UseClauseContext;

/** {@code USE}, which can only name the one graph, and so is checked and dropped. */
record UseClauses(Conversion conversion) {

  void check(@Nullable UseClauseContext use) {
    if (use == null) {
      return;
    }
    GraphReferenceContext graph = use.graphReference();
    while (graph.graphReference() != null) {
      graph = graph.graphReference();
    }
    if (graph.symbolicAliasName() == null) {
      throw conversion.unsupported(graph, "USE of a graph that a function finds");
    }
    DatabaseName.require(
        Strings.lowerAscii(
            graph.symbolicAliasName().symbolicNameString().stream()
                .map(conversion::name)
                .collect(joining("."))));
  }

  /** A query's other clauses. */
  List<ClauseContext> dropFrom(SingleQueryContext query) {
    List<ClauseContext> all = query.clause();
    for (int i = 0; i < all.size(); i++) {
      ClauseContext clause = all.get(i);
      if (clause.useClause() != null) {
        boolean followsImports = i == 1 && all.getFirst().withClause() != null && isNested(query);
        if ((i > 0 && !followsImports) || i == all.size() - 1) {
          throw conversion.invalid(clause, "USE must begin a query, and other clauses must follow");
        }
        check(clause.useClause());
      }
    }
    return without(all);
  }

  static List<ClauseContext> without(List<ClauseContext> clauses) {
    return clauses.stream().filter(clause -> clause.useClause() == null).toList();
  }

  /** Whether it is within a clause of another query. */
  static boolean isNested(ParserRuleContext query) {
    ParserRuleContext outer = query.getParent();
    return outer != null && (outer instanceof ClauseContext || isNested(outer));
  }
}
