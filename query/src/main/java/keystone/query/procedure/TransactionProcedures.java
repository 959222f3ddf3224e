package keystone.query.procedure;

import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import keystone.model.value.CypherDuration;
import keystone.query.batch.Columns;
import keystone.query.graph.Graph;
import keystone.query.graph.OpenTransaction;
import org.jspecify.annotations.Nullable;

/** SHOW TRANSACTIONS and TERMINATE TRANSACTIONS, with Neo4j's column names and messages. */
final class TransactionProcedures {
  private TransactionProcedures() {}

  static List<List<?>> show(Graph graph, List<@Nullable Object> arguments) {
    List<?> wanted = arguments.isEmpty() ? null : ids(arguments.getFirst());
    return graph.management().transactions().stream()
        .filter(open -> wanted == null || wanted.contains(open.id()))
        .<List<?>>map(TransactionProcedures::row)
        .toList();
  }

  static List<List<?>> terminate(Graph graph, @Nullable Object ids) {
    return ids(ids).stream()
        .<List<?>>map(id ->
            Arrays.<@Nullable Object>asList(
                id,
                id instanceof String text && graph.management().terminateTransaction(text)
                    ? "Transaction terminated."
                    : "Transaction not found."))
        .toList();
  }

  private static List<?> row(OpenTransaction open) {
    return List.of(
        open.id(),
        open.user(),
        open.query(),
        open.status(),
        open.startTime().atZone(ZoneOffset.UTC),
        CypherDuration.of(0, 0, 0, open.elapsed().toNanos()),
        open.metadata());
  }

  /** A null is the id of no transaction. */
  private static List<?> ids(@Nullable Object value) {
    List<?> ids = value instanceof List<?> list ? list : Collections.singletonList(value);
    if (ids.stream().allMatch(id -> id == null || id instanceof String)) {
      return ids;
    }
    throw Columns.mismatch("a transaction's id, or a list of them", value);
  }
}
