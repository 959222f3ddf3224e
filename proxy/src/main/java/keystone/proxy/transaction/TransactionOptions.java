package keystone.proxy.transaction;

import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import org.jspecify.annotations.Nullable;

/**
 * What a client says when it begins a transaction.
 *
 * @param timeoutMillis how long the transaction may last, or {@link #DEFAULT_TIMEOUT}
 */
public record TransactionOptions(
    boolean readOnly, long timeoutMillis, Map<String, ? extends @Nullable Object> metadata) {
  /** Stands for the proxy's own setting. */
  public static final long DEFAULT_TIMEOUT = -1;

  /** Stands for no limit, as it does in Bolt. */
  public static final long NO_TIMEOUT = 0;

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(false, DEFAULT_TIMEOUT, Map.of());

  private static final String AS_OF = "asOf";

  /** A transaction that reads a checkpoint cannot write. */
  public TransactionOptions {
    readOnly |= metadata.get(AS_OF) != null;
  }

  /** The name of the checkpoint to read, if any. */
  @Nullable String checkpoint() {
    return switch (metadata.get(AS_OF)) {
      case null -> null;
      case String name -> name;
      default ->
          throw new KeystoneException(
              ErrorCode.ARGUMENT,
              "The metadata's asOf must be the name of a checkpoint. CALL keystone.checkpoints() lists them");
    };
  }
}
