package keystone.proxy.transaction;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import keystone.model.KeystoneException;
import keystone.proxy.access.Identity;
import keystone.proxy.admission.TeamAccount;
import keystone.wire.directory.KnownProxy;
import org.jspecify.annotations.Nullable;

/** The database as one loop of a proxy offers it. Use it only on that loop. */
public interface Database {
  /** How long a driver may use an answer of {@link #proxies}. */
  long ROUTE_TTL_SECONDS = 5;

  /**
   * Checks Bolt's credentials, blocking the calling fiber. Any thread may ask if the client has
   * left.
   *
   * @param host where the client connects from
   */
  Identity signIn(Map<String, @Nullable Object> credentials, String host, BooleanSupplier hasLeft);

  /** The identity of a client's transaction as another user. It may block the calling fiber. */
  default Identity impersonate(Identity own, String user, String host) {
    throw KeystoneException.unsupported("Impersonation here");
  }

  /** The team that a connection's buffers count against, if any. */
  default @Nullable TeamAccount teamOf(Identity identity) {
    return null;
  }

  /** Starts a transaction, without waiting. It takes its snapshot at its first statement. */
  Transaction begin(TransactionOptions options, Identity identity);

  default Transaction begin(TransactionOptions options) {
    return begin(options, Identity.ANONYMOUS);
  }

  /** Notes, for the metrics, that a client is being told of an error. */
  default void countError(KeystoneException failure) {}

  /** How long to leave a client unanswered after telling it of an overload. */
  long restAfterRefusalNanos();

  /**
   * The proxies for a driver's table, or nothing if there has only ever been this one.
   *
   * @param choice picks them from all of the cluster's
   */
  List<KnownProxy> proxies(UnaryOperator<List<KnownProxy>> choice);

  /** The cluster's proxies as last heard of, without waiting. */
  List<KnownProxy> lastKnownProxies();
}
