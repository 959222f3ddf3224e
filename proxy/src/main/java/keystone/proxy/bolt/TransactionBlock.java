package keystone.proxy.bolt;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** What a client takes for one transaction, with the results that it has yet to consume. */
final class TransactionBlock {
  private static final int MAX_OPEN_RESULTS = 1000;

  enum Mode {
    /** One RUN outside a transaction. */
    AUTO_COMMIT,
    /**
     * Auto-commit statements between a BEGIN and a COMMIT, which is how JDBC's driver sends them.
     * Each commits by itself, since that COMMIT comes late, and its failure may go unnoticed.
     */
    IMPLICIT,
    EXPLICIT
  }

  private final Mode mode;
  private final Supplier<Transaction> begin;
  private final ResultStream.Outlet outlet;
  private final Map<Long, ResultStream> openResults = new HashMap<>();
  private final List<Transaction> transactions = new ArrayList<>(1);

  /** The one that the request being served is about. */
  private @Nullable Transaction active;

  private long statementCount;
  private long version;
  private long idleNanos;

  TransactionBlock(Mode mode, Supplier<Transaction> begin, ResultStream.Outlet outlet) {
    this.mode = mode;
    this.begin = begin;
    this.outlet = outlet;
    if (mode == Mode.EXPLICIT) {
      beginTransaction();
    }
  }

  void run(Request.Run run) {
    if (openResults.size() == MAX_OPEN_RESULTS) {
      throw new KeystoneException(
          ErrorCode.LIMIT_EXCEEDED,
          "A transaction may have at most " + MAX_OPEN_RESULTS + " unconsumed results");
    }
    Transaction own = mode == Mode.EXPLICIT ? requireNonNull(active) : beginTransaction();
    own.countMemoryWith(outlet.memory());
    long queryId = statementCount++;
    ResultStream result = new ResultStream(outlet, own, own.prepare(run.text()), mode, queryId);
    boolean consumed = result.run(run.parameters());
    if (!consumed) {
      openResults.put(queryId, result);
    }
    endRequest(queryId, consumed);
  }

  void resume(Request.Demand demand) {
    long queryId =
        demand.queryId() == Request.Demand.LATEST ? statementCount - 1 : demand.queryId();
    ResultStream result = openResults.get(queryId);
    if (result == null) {
      throw Request.invalid("No result with the query id " + queryId + " is open");
    }
    active = result.transaction();
    endRequest(queryId, result.resume(demand));
  }

  /** Waits for the client, and throws if its oldest transaction is terminated meanwhile. */
  void awaitRequest() {
    if (!transactions.isEmpty()) {
      Transaction between = active;
      active = transactions.getFirst();
      outlet.client().awaitRequest(active);
      active = between;
    }
  }

  /** Returns the bookmark. */
  String commit() {
    if (mode == Mode.EXPLICIT) {
      requireNonNull(active).commit();
      version = active.version();
    }
    return Transaction.bookmark(version);
  }

  /** As {@link Transaction#explain}. */
  KeystoneException explain(KeystoneException failure) {
    return active == null ? failure : active.explain(failure);
  }

  /** As {@link Transaction#terminate}, which may run the session's fiber before it returns. */
  void terminate(KeystoneException reason) {
    List.copyOf(transactions).forEach(transaction -> transaction.terminate(reason));
  }

  /** As {@link Transaction#idleNanos}, of those that have been closed. */
  long idleNanos() {
    return idleNanos;
  }

  void close() {
    transactions.forEach(this::close);
    outlet.memory().shrinkTo(0);
  }

  private void close(Transaction ended) {
    idleNanos += ended.idleNanos();
    ended.close();
  }

  private Transaction beginTransaction() {
    active = begin.get();
    transactions.add(active);
    return active;
  }

  private void endRequest(long queryId, boolean consumed) {
    if (consumed) {
      openResults.remove(queryId);
    }
    if (openResults.isEmpty()) {
      outlet.memory().shrinkTo(0);
    }
    if (mode != Mode.EXPLICIT) {
      Transaction own = requireNonNull(active);
      active = null;
      version = Math.max(version, own.version());
      if (consumed) {
        transactions.remove(own);
        close(own);
      }
    }
  }
}
