package keystone.monitor.api;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import keystone.model.ErrorCode;
import keystone.monitor.http.Reply;
import org.jspecify.annotations.Nullable;

/** A proxy's transactions that span requests, by their ids. Thread-safe. */
final class Transactions {
  private static final int REMEMBERED = 4_096;

  private final Map<String, OpenTransaction> open = new HashMap<>();
  private final LinkedHashSet<String> rolledBack = new LinkedHashSet<>();

  synchronized @Nullable OpenTransaction find(@Nullable String id) {
    return open.get(id);
  }

  synchronized void keep(String id, OpenTransaction transaction) {
    open.put(id, transaction);
  }

  synchronized void end(String id, boolean mayHaveCommitted) {
    if (open.remove(id) != null && !mayHaveCommitted) {
      rolledBack.add(id);
      if (rolledBack.size() > REMEMBERED) {
        rolledBack.removeFirst();
      }
    }
  }

  /** For one that is not open. A client error would say that nothing of it was applied. */
  synchronized Reply missing(String id, boolean commits) {
    return rolledBack.contains(id)
        ? Exchange.refusal(HttpResponseStatus.NOT_FOUND, "The transaction has been rolled back")
        : Exchange.errors(
            HttpResponseStatus.NOT_FOUND,
            commits ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.INVALID_REQUEST,
            "There is no such transaction. It may have committed or failed, or be on another proxy");
  }
}
