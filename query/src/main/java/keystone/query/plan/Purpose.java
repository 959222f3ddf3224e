package keystone.query.plan;

import java.util.Set;
import java.util.stream.Collectors;
import keystone.cypher.CheckedStatement;
import keystone.cypher.ast.Procedure;
import keystone.cypher.ast.Query;
import keystone.query.PreparedStatement.Kind;

/**
 * What a query may do if it runs, as far as its text tells.
 *
 * @param reportedKind the kind that clients are told, which is Neo4j's for the same statement
 * @param isCommand whether it calls a procedure that changes anything but vertices and edges
 * @param onlySystemChanges the procedures that it calls, if they all change users or the like
 */
public record Purpose(
    Kind kind, Kind reportedKind, boolean isCommand, Set<String> onlySystemChanges) {
  public static Purpose of(CheckedStatement statement, Query query) {
    Mentions mentions = Mentions.of(query);
    boolean isCommand =
        mentions.procedures.stream()
            .anyMatch(each ->
                each.administers()
                    && each.access() != Procedure.Access.WRITE
                    && each.access() != Procedure.Access.BATCHES);
    // Beside batches, administrative calls act at once.
    if (statement.writes() || (statement.batches() && mentions.writes)) {
      Kind kind = query.columns().isEmpty() ? Kind.WRITE : Kind.READ_WRITE;
      return new Purpose(kind, kind, isCommand, Set.of());
    }
    return new Purpose(
        mentions.writes ? Kind.ADMINISTRATIVE : Kind.READ,
        mentions.procedures.stream().anyMatch(Purpose::isSystemCall)
            ? Kind.ADMINISTRATIVE
            : Kind.READ,
        isCommand,
        mentions.procedures.stream()
                .allMatch(each -> each.access() == Procedure.Access.WRITE_SYSTEM)
            ? mentions.procedures.stream().map(Procedure::name).collect(Collectors.toSet())
            : Set.of());
  }

  /** Neo4j types a call by what it concerns, the system or a database, not by what it changes. */
  private static boolean isSystemCall(Procedure procedure) {
    return switch (procedure.access()) {
      case READ_SYSTEM, SCHEMA, WRITE_SYSTEM -> true;
      case READ, GUARD, PROJECT, WRITE, BATCHES, TERMINATE -> false;
    };
  }
}
