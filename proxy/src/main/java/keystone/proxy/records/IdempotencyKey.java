package keystone.proxy.records;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.PropertyMap;
import keystone.model.VertexId;
import keystone.model.catalog.Unique;
import keystone.model.change.Change;
import keystone.model.change.KeyUse;
import keystone.model.change.UsedKeys;
import keystone.model.column.VertexColumn;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.query.graph.Graph;
import keystone.query.graph.Guess;
import keystone.query.graph.Read;
import keystone.wire.history.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * A client's name for a write that must be applied at most once.
 *
 * <p>The transaction creates the key's records along with its own changes, and holds them
 * exclusively. A repeat that runs beside the first conflicts with it and is replayed until the
 * first is decided, so it finds a record exactly if the first committed (W9). It is answered only
 * once the work that follows that commit has ended too (W30).
 */
public final class IdempotencyKey {
  /** The entry of {@code tx_metadata} that carries the key. */
  public static final String METADATA_NAME = "idempotencyKey";

  private static final long PROMISED_MILLIS = HOURS.toMillis(24);

  /** The rest covers the time between a key's stamp and its commit. */
  private static final long KEPT_MILLIS = PROMISED_MILLIS + MINUTES.toMillis(10);

  private static final int MAX_LENGTH = 256;

  private final String text;

  /** The team's, and then perhaps the user's. */
  private final List<VertexId> records;

  /** The key's transaction has committed, but its call could not have returned yet. */
  public static final class Unfinished extends KeystoneException {
    /** A repeat looks again after so long. */
    public static final long PAUSE_NANOS = OrphanedDeletes.PERIOD_NANOS;

    private static final long serialVersionUID = 1;

    private Unfinished(String key, String work) {
      super(
          ErrorCode.OUTCOME_UNKNOWN,
          "A transaction with the idempotency key '%s' has committed, but %s. Repeat it to wait for the end"
              .formatted(key, work));
    }
  }

  private IdempotencyKey(String text, List<VertexId> records) {
    this.text = text;
    this.records = records;
  }

  /** The key in a transaction's metadata, if there is one. Each team has keys of its own. */
  public static @Nullable IdempotencyKey of(
      String team, Map<String, ? extends @Nullable Object> metadata) {
    return switch (metadata.get(METADATA_NAME)) {
      case null -> null;
      case String text when !text.isEmpty() && text.length() <= MAX_LENGTH ->
          new IdempotencyKey(text, List.of(recordOf("", team, text)));
      default ->
          throw new KeystoneException(
              ErrorCode.ARGUMENT,
              METADATA_NAME + " must be a string of 1 to " + MAX_LENGTH + " characters");
    };
  }

  /** The same key, which also stays used for this user in any other team. From level 3. */
  public IdempotencyKey following(String userId) {
    return new IdempotencyKey(text, List.of(records.getFirst(), recordOf("user ", userId, text)));
  }

  /**
   * Throws if a transaction with this key had committed by the graph's version, and has not come to
   * nothing since.
   *
   * @throws Unfinished if it is too early to tell, or to say so
   */
  public void requireUnused(Graph graph) {
    for (VertexId record : records) {
      PropertyMap row = exists(record, graph) ? Records.fetch(graph, record) : null;
      if (row != null && stands(KeyUse.of(row), record, graph)) {
        throw new KeystoneException(
            ErrorCode.ALREADY_APPLIED,
            "A transaction with the idempotency key '" + text + "' has already been applied");
      }
    }
  }

  public void markUsed(Graph graph, KeyUse use) {
    PropertyMap row = use.row();
    records.forEach(record -> graph.writes().putVertex(record, row));
  }

  /** Takes back the mark of an early prepare, whose writes may since have cancelled out. */
  public void unmark(Graph graph) {
    records.forEach(graph.writes()::forget);
  }

  /** Lets the key outlive the loss of its partition wherever the transaction does (Q6). */
  public void addWitnesses(KeyUse use, Collection<List<Change>> shares) {
    records.forEach(record -> UsedKeys.addWitnesses(record, !use.written().isEmpty(), shares));
  }

  /** Deletes the keys that have been kept long enough, and their revocations. */
  public static void expireAll(Transactor transactor) {
    Records.expireAll(
        transactor,
        Records.IDEMPOTENCY_KEY,
        KeyUse.STAMP,
        () -> transactor.earliestMillis() - KEPT_MILLIS);
  }

  /** What a checkpoint knows the key by. It is never 0, and differs between teams. */
  public long takerKey() {
    return records.getFirst().hash() | 1;
  }

  /** Whether a call under this key took the checkpoint, so lately that a repeat is still one. */
  public boolean hasTaken(Checkpoint checkpoint, long nowMillis) {
    return checkpoint.takerKey() == takerKey()
        && nowMillis - checkpoint.timeMillis() < PROMISED_MILLIS;
  }

  /** What the list of deletes knows the key by. Another that shares it only has to wait. */
  long digest() {
    return VertexId.of(Records.IDEMPOTENCY_KEY, text).hash();
  }

  private boolean stands(KeyUse use, VertexId record, Graph graph) {
    if (DeleteList.mayHaveAnyOf(this, graph)) {
      throw new Unfinished(text, "the cluster is still completing a delete in the background");
    }
    KeyUse.Build build = use.build();
    Unique declared = build == null ? null : graph.catalog().unique(build.name());
    if (declared != null && declared.state() == Unique.State.BUILDING) {
      throw new Unfinished(text, "its constraint is still being built");
    }
    if (declared != null && KeyUse.Build.of(declared).equals(build)) {
      return true;
    }
    return (build == null && use.written().isEmpty())
        || use.revocations(record).anyMatch(revocation -> Records.fetch(graph, revocation) == null);
  }

  private static boolean exists(VertexId record, Graph graph) {
    try (Read read =
        graph.open(ReadSpec.Fetch.EXISTENCE, ReadInput.of(VertexColumn.of(record)), Guess.ABSENT)) {
      return read.next() != null;
    }
  }

  private static VertexId recordOf(String kind, String owner, String text) {
    return VertexId.of(Records.IDEMPOTENCY_KEY, kind + owner.length() + ":" + owner + text);
  }
}
