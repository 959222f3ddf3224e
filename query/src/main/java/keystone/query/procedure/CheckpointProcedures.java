package keystone.query.procedure;

import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import keystone.cypher.ast.Procedure.Access;
import keystone.model.value.CypherDuration;
import keystone.query.batch.Columns;
import keystone.query.graph.Checkpoints;
import org.jspecify.annotations.Nullable;

/** The procedures that take, list and drop checkpoints. */
final class CheckpointProcedures {
  private static final String COLUMNS =
      " (name: STRING, version: INTEGER, time: DATE_TIME, expires: DATE_TIME, state: STRING)";

  static final List<Definition> ALL =
      List.of(
          Definition.of(
              Access.WRITE_SYSTEM,
              "keystone.checkpoint(name: STRING, retention?: DURATION OR NULL)" + COLUMNS,
              "Keeps the present version, for transactions to read with asOf and for restores.",
              call ->
                  Stream.of(
                      row(
                          call.management()
                              .checkpoints()
                              .take(call.name(0), retention(call.argument(1)))))),
          Definition.of(
              Access.READ_SYSTEM,
              "keystone.checkpoints()" + COLUMNS,
              "The checkpoints, oldest first.",
              call ->
                  call.management().checkpoints().list().stream().map(CheckpointProcedures::row)),
          Definition.action(
              Access.WRITE_SYSTEM,
              "keystone.dropCheckpoint(name: STRING)",
              "Ends a named checkpoint.",
              call -> call.management().checkpoints().drop(call.name(0))));

  private CheckpointProcedures() {}

  private static List<?> row(Checkpoints.Listed checkpoint) {
    return List.of(
        checkpoint.name(),
        checkpoint.version(),
        checkpoint.time().atZone(ZoneOffset.UTC),
        checkpoint.expires().atZone(ZoneOffset.UTC),
        checkpoint.ready() ? "READY" : "TAKING");
  }

  private static @Nullable Duration retention(@Nullable Object argument) {
    return switch (argument) {
      case null -> null;
      case CypherDuration length -> Duration.ofSeconds(ExpiryProcedures.seconds(length));
      case Object other -> throw Columns.mismatch("a duration, or null", other);
    };
  }
}
