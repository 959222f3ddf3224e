package keystone.proxy.transaction;

import java.util.Map;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.Strings;
import keystone.model.catalog.Isolation;
import org.jspecify.annotations.Nullable;

/**
 * What a client says when it begins a transaction.
 *
 * @param timeoutMillis how long the transaction may last, or {@link #DEFAULT_TIMEOUT}
 */
public record TransactionOptions(
    boolean readOnly,
    long timeoutMillis,
    Map<String, ? extends @Nullable Object> metadata,
    Client client) {
  /** How a client connects and from where, and what it calls itself. */
  public record Client(String protocol, String host, String agent) {
    public static final Client UNKNOWN = new Client("", "", "");
    private static final int MAX_AGENT_CHARS = 200;

    public Client {
      agent = Strings.cut(agent, MAX_AGENT_CHARS);
    }
  }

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

  public TransactionOptions(
      boolean readOnly, long timeoutMillis, Map<String, ? extends @Nullable Object> metadata) {
    this(readOnly, timeoutMillis, metadata, Client.UNKNOWN);
  }

  public TransactionOptions from(Client sender) {
    return new TransactionOptions(readOnly, timeoutMillis, metadata, sender);
  }

  /** Null if it leaves that to its user and team. */
  @Nullable Isolation isolation() {
    return Isolation.parse(metadata.get(Isolation.SETTING));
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
