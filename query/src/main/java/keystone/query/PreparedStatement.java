package keystone.query;

import java.util.List;
import java.util.Map;
import java.util.Set;
import keystone.query.graph.Graph;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A planned statement. Immutable, so any number of fibers may run it at once. */
public interface PreparedStatement {
  /** What a statement may do. */
  enum Kind {
    READ,
    /** Writes, and returns no columns. */
    WRITE,
    READ_WRITE,
    SCHEMA,
    /** Writes no data, but changes users or teams, or ends transactions. It must run to its end. */
    ADMINISTRATIVE;

    /** How clients are told of it. */
    public String code() {
      return switch (this) {
        case READ -> "r";
        case WRITE -> "w";
        case READ_WRITE -> "rw";
        case SCHEMA, ADMINISTRATIVE -> "s";
      };
    }
  }

  Kind kind();

  /** The kind that clients are told. EXPLAIN only reads, but reports that of what it explains. */
  default Kind reportedKind() {
    return kind();
  }

  List<String> columns();

  /**
   * Whether it may change anything that is no vertex or edge, such as the schema, a user or a
   * checkpoint. It may write to the graph as well.
   */
  default boolean isCommand() {
    return kind() == Kind.SCHEMA;
  }

  /**
   * The names of the procedures that it calls, if they all change users or the like, and it writes
   * nothing else. Otherwise none.
   */
  default Set<String> onlySystemChanges() {
    return Set.of();
  }

  /** The start of its text, without literals, for logs. */
  default String redactedText() {
    return "";
  }

  /** The names of the parameters that it uses. A client may send others too. */
  default Set<String> parameters() {
    return Set.of();
  }

  /** Whether it uses {@link Graph#batches()}, and only reads the graph it is given. */
  default boolean runsInBatches() {
    return false;
  }

  /** Whether it counts its own work, which it can report only if it runs to its end. */
  default boolean isProfiled() {
    return false;
  }

  /** The memory that it takes while it is kept. */
  default int sizeBytes() {
    return 0;
  }

  /**
   * Runs the statement to its end on the calling fiber, leaving its changes in the graph's write
   * set. If it throws, the transaction must not commit. No other statement of the transaction may
   * run meanwhile.
   *
   * @throws KeystoneException for any failure that the client should hear of
   */
  Summary run(Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink);
}
