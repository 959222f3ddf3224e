package keystone.cypher.parse;

import java.util.ArrayList;
import java.util.List;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import keystone.cypher.ast.Query;
import org.antlr.v4.runtime.ParserRuleContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AlterDatabaseContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.AlterDatabaseOptionContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicAliasNameOrParameterContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SymbolicNameStringContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.WaitClauseContext;

/** Converts ALTER DATABASE into a call for each option that it sets or removes. */
record DatabaseConverter(Conversion conversion) {
  Query alter(AlterDatabaseContext context) {
    List<Clause> calls = new ArrayList<>();
    for (ParserRuleContext part : context.getRuleContexts(ParserRuleContext.class)) {
      switch (part) {
        case AlterDatabaseOptionContext set ->
            calls.add(
                call(context, set.symbolicNameString(), conversion.expression(set.expression())));
        case SymbolicNameStringContext removed ->
            calls.add(call(context, removed, new Expression.Literal(null)));
        case SymbolicAliasNameOrParameterContext _, WaitClauseContext _ -> {}
        default -> throw conversion.unsupported(part);
      }
    }
    return new Query.Single(List.copyOf(calls));
  }

  private Clause call(
      AlterDatabaseContext context, SymbolicNameStringContext option, Expression value) {
    SymbolicAliasNameOrParameterContext database = context.symbolicAliasNameOrParameter();
    return conversion.at(
        context,
        new Clause.CallProcedure(
            conversion.procedure(context, "keystone.setDatabaseOption"),
            List.of(
                database.parameter() == null
                    ? new Expression.Literal(conversion.name(database))
                    : conversion.parameter(database.parameter()),
                new Expression.Literal(conversion.name(option)),
                value,
                new Expression.Literal(context.EXISTS() != null)),
            List.of(),
            null));
  }
}
