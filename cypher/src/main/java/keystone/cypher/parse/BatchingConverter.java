package keystone.cypher.parse;

import java.util.List;
import keystone.cypher.ast.Clause;
import keystone.cypher.ast.Expression;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryInTransactionsErrorParametersContext;
import org.neo4j.cypher.internal.parser.v25.Cypher25Parser.SubqueryInTransactionsParametersContext;

/** Converts the options of {@code CALL { } IN TRANSACTIONS}. */
final class BatchingConverter {
  private static final long DEFAULT_ROWS = 1000;

  private static final long DEFAULT_RETRY_SECONDS = 30;

  private final Conversion conversion;

  BatchingConverter(Conversion conversion) {
    this.conversion = conversion;
  }

  /** CONCURRENT allows batches to overlap, and does not oblige them to, so it is dropped. */
  Clause.Batching convert(SubqueryInTransactionsParametersContext context) {
    conversion.refuse(context.subqueryInTransactionsDisjointByParameters(0));
    var size = atMostOne(context.subqueryInTransactionsBatchParameters());
    var error = atMostOne(context.subqueryInTransactionsErrorParameters());
    var report = atMostOne(context.subqueryInTransactionsReportParameters());
    Clause.OnError onError =
        error != null && error.CONTINUE() != null
            ? Clause.OnError.CONTINUE
            : error != null && error.BREAK() != null ? Clause.OnError.BREAK : Clause.OnError.FAIL;
    if (report != null && onError == Clause.OnError.FAIL) {
      throw conversion.invalid(report, "REPORT STATUS needs ON ERROR CONTINUE or ON ERROR BREAK");
    }
    return new Clause.Batching(
        size == null
            ? new Expression.Literal(DEFAULT_ROWS)
            : conversion.expression(size.expression()),
        retrySeconds(error),
        onError,
        report == null ? null : conversion.name(report.variable()));
  }

  private Expression retrySeconds(@Nullable SubqueryInTransactionsErrorParametersContext error) {
    if (error == null || error.RETRY() == null) {
      return new Expression.Literal(0L);
    }
    var time = error.subqueryInTransactionsRetryParameters();
    return time == null
        ? new Expression.Literal(DEFAULT_RETRY_SECONDS)
        : conversion.expression(time.expression());
  }

  private <T extends ParserRuleContext> @Nullable T atMostOne(List<T> options) {
    if (options.size() > 1) {
      throw conversion.invalid(options.get(1), "An option of IN TRANSACTIONS is given twice");
    }
    return options.isEmpty() ? null : options.getFirst();
  }
}
