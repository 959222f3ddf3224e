package keystone.proxy.records;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.change.UsedKeys;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import org.jspecify.annotations.Nullable;

/**
 * A client's name for a write that must be applied at most once.
 *
 * <p>The transaction creates the key's record along with its own changes, and holds it exclusively.
 * A repeat that runs beside the first conflicts with it and is replayed until the first is decided,
 * so it finds the record exactly if the first committed.
 */
public final class IdempotencyKey {
  /** The entry of {@code tx_metadata} that carries the key. */
  public static final String METADATA_NAME = "idempotencyKey";

  /** A day is promised. The rest covers the time between a key's stamp and its commit. */
  private static final long KEPT_MILLIS = HOURS.toMillis(24) + MINUTES.toMillis(10);

  private static final int MAX_LENGTH = 256;

  private final String text;
  private final VertexId record;

  private IdempotencyKey(String team, String text) {
    this.text = text;
    this.record = VertexId.of(Records.IDEMPOTENCY_KEY, team.length() + ":" + team + text);
  }

  /** The key in a transaction's metadata, if there is one. Each team has keys of its own. */
  public static @Nullable IdempotencyKey of(
      String team, Map<String, ? extends @Nullable Object> metadata) {
    return switch (metadata.get(METADATA_NAME)) {
      case null -> null;
      case String text when !text.isEmpty() && text.length() <= MAX_LENGTH ->
          new IdempotencyKey(team, text);
      default ->
          throw new KeystoneException(
              ErrorCode.ARGUMENT,
              METADATA_NAME + " must be a string of 1 to " + MAX_LENGTH + " characters");
    };
  }

  /** Throws if a transaction with this key had committed by the graph's version. */
  public void requireUnused(Graph graph) {
    boolean used;
    try (Read read =
        graph.open(ReadSpec.Fetch.EXISTENCE, ReadInput.of(VertexColumn.of(record)), Guess.ABSENT)) {
      used = read.next() != null;
    }
    if (used) {
      throw new KeystoneException(
          ErrorCode.ALREADY_APPLIED,
          "A transaction with the idempotency key '" + text + "' has already been applied");
    }
  }

  /** The time must not be early, or the key is forgotten early. */
  public void markUsed(Graph graph, long nowMillis) {
    graph.writes().putVertex(record, UsedKeys.row(nowMillis));
  }

  /** Takes back the mark of an early prepare, whose writes may since have cancelled out. */
  public void unmark(Graph graph) {
    graph.writes().forget(record);
  }

  /** Lets the key outlive the loss of its partition wherever the transaction does (Q6). */
  public void addWitnesses(Collection<List<Change>> shares) {
    UsedKeys.addWitnesses(record, shares);
  }

  /** Deletes the keys that have been kept long enough. */
  public static void expireAll(Transactor transactor) {
    Records.expireAll(
        transactor,
        Records.IDEMPOTENCY_KEY,
        UsedKeys.CREATED_AT,
        () -> transactor.earliestMillis() - KEPT_MILLIS);
  }
}
