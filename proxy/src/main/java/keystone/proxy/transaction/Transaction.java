package keystone.proxy.transaction;

import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.admission.MemoryBudget;
import keystone.query.PreparedStatement;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Statements that read one version and commit together, or not at all.
 *
 * <p>One fiber uses it, and its methods may block that fiber. Each reports failure as a {@link
 * KeystoneException}, after which the transaction can only be closed. Nothing was applied, unless
 * the code is {@link ErrorCode#OUTCOME_UNKNOWN}, or the message says what stays.
 */
public interface Transaction extends AutoCloseable {
  /** What a client is given for a {@link #version}. */
  static String bookmark(long version) {
    return "keystone:" + version;
  }

  PreparedStatement prepare(String text);

  /** Runs a statement to its end. Its rows and counters count as seen by the client. */
  Summary run(PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink);

  /**
   * Runs a transaction's only statement, and commits. If the statement writes, the sink gets its
   * rows only after the commit, so that a conflict can be replayed whatever comes out.
   */
  Summary runAndCommit(
      PreparedStatement statement, Map<String, @Nullable Object> parameters, RowSink sink);

  /** Commits. A conflict is replayed, and commits if all that the client has seen still holds. */
  void commit();

  /** Comes before each row goes to the client. Throws if the user may no longer have it. */
  void checkRights();

  /**
   * Takes the account of the client's requests and replies, so that it is not taken for a rival.
   */
  default void countMemoryWith(MemoryBudget.Account client) {}

  /**
   * A failure as the client must hear it, given what has taken effect. Whoever reports one that
   * arose elsewhere passes it through here. The transaction's own come back as they are.
   */
  KeystoneException explain(KeystoneException failure);

  /** The version that it committed at if it wrote, or else the one that it read, or else 0. */
  long version();

  /** The part of its life that tells of the cluster's delays, and not of its own size. */
  long idleNanos();

  /**
   * Waits for a slow client without counting as running. Whoever makes the condition true unparks
   * the fiber. Throws if the transaction is terminated meanwhile.
   */
  void awaitClient(BooleanSupplier ready);

  /**
   * Makes the transaction fail with this reason, unless it has asked to commit. Unlike the other
   * methods, anything on the loop may call it.
   */
  void terminate(KeystoneException reason);

  /** Rolls back unless it has committed, and frees what it holds. Never blocks. */
  @Override
  void close();

  /** Thrown by a sink to end a statement that only reads, early and without failing. */
  final class NoMoreRowsWanted extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public NoMoreRowsWanted() {
      super(null, null, false, false);
    }
  }
}
