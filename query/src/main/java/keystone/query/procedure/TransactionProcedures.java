package keystone.query.procedure;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.value.CypherDuration;
import keystone.query.batch.Columns;
import keystone.query.execution.CreationStamps;
import keystone.query.graph.OpenTransaction;
import keystone.query.graph.StatementCost;
import org.jspecify.annotations.Nullable;

/** SHOW TRANSACTIONS and TERMINATE TRANSACTIONS, with Neo4j's column names and messages. */
final class TransactionProcedures {
  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.READ,
              "keystone.transactions(ids?: STRING|LIST OR NULL) (transactionId: STRING,"
                  + " username: STRING, currentQuery: STRING, status: STRING, startTime: DATE_TIME,"
                  + " elapsedTime: DURATION, metaData: MAP, cpuTime: DURATION,"
                  + " estimatedUsedHeapMemory: INTEGER, clientAddress: STRING, userAgent: STRING,"
                  + " team: STRING, proxy: STRING, parameters: MAP, resourceInformation: MAP)",
              "What SHOW TRANSACTIONS calls.",
              TransactionProcedures::show),
          Definition.of(
              Access.READ,
              "keystone.costliestStatements() (team: STRING, statement: STRING, calls: INTEGER,"
                  + " cpuMillis: FLOAT, elapsedMillis: FLOAT, coldReads: INTEGER)",
              "What each team's statements have cost in the last 10 to 20 minutes.",
              call -> call.management().statementCosts().stream().map(TransactionProcedures::cost)),
          Definition.of(
              Access.READ,
              "keystone.hotVertices() (node: NODE, conflicts: INTEGER)",
              "The vertices at which most conflicts were lost in the last 10 to 20 minutes.",
              TransactionProcedures::hotVertices),
          Definition.of(
              Access.TERMINATE,
              "keystone.terminateTransactions(ids: STRING|LIST OR NULL)"
                  + " (transactionId: STRING OR NULL, message: STRING)",
              "What TERMINATE TRANSACTIONS calls.",
              TransactionProcedures::terminate));

  private TransactionProcedures() {}

  private static Stream<List<?>> show(Call call) {
    List<OpenTransaction> all = call.management().transactions();
    Set<String> unwanted = new HashSet<>();
    if (!call.arguments().isEmpty()) {
      all.forEach(open -> unwanted.add(open.id()));
      ids(call.argument(0)).forEach(unwanted::remove);
    }
    return all.stream()
        .filter(open -> !unwanted.contains(open.id()))
        .map(open -> row(open, showsValues(call, open), call.read().contains("parameters")));
  }

  private static Stream<List<?>> hotVertices(Call call) {
    if (call.visibility().hidesAnything()) {
      // A conflict at a vertex that shows may have been over a property or an edge that does not.
      throw new KeystoneException(
          ErrorCode.FORBIDDEN, "Only a user who may read the whole graph may list hot vertices");
    }
    Map<VertexId, Long> conflicts = call.management().lostConflicts();
    return CreationStamps.stampsOf(call.execution(), List.copyOf(conflicts.keySet()))
        .keySet()
        .stream()
        .sorted(
            Comparator.comparing((VertexId vertex) -> conflicts.getOrDefault(vertex, 0L))
                .reversed()
                .thenComparing(Comparator.naturalOrder()))
        .map(vertex -> List.of(vertex, conflicts.getOrDefault(vertex, 0L)));
  }

  private static Stream<List<?>> terminate(Call call) {
    return ids(call.argument(0)).stream()
        .map(id ->
            Arrays.<@Nullable Object>asList(
                id,
                id instanceof String text && call.management().terminateTransaction(text)
                    ? "Transaction terminated."
                    : "Transaction not found."));
  }

  /** Another user's literals and parameters may hold what is hidden from this one. */
  private static boolean showsValues(Call call, OpenTransaction open) {
    return open.user().equals(call.execution().graph().userName())
        || !call.visibility().hidesAnything();
  }

  private static List<?> row(OpenTransaction open, boolean withValues, boolean readsParameters) {
    return List.of(
        open.id(),
        open.user(),
        withValues ? open.query() : open.redactedQuery(),
        open.status(),
        Instant.ofEpochMilli(open.startMillis()).atZone(ZoneOffset.UTC),
        CypherDuration.of(0, 0, 0, open.elapsedNanos()),
        open.metadata(),
        CypherDuration.of(0, 0, 0, open.cpuNanos()),
        open.memoryBytes(),
        open.clientHost(),
        open.clientAgent(),
        open.team(),
        open.proxy(),
        withValues && readsParameters ? open.parameters() : Map.of(),
        open.waiting());
  }

  private static List<?> cost(StatementCost cost) {
    return List.of(
        cost.team(),
        cost.statement(),
        cost.calls(),
        cost.cpuNanos() / 1e6,
        cost.elapsedNanos() / 1e6,
        cost.coldReads());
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
