package keystone.proxy.bolt;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.BooleanSupplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.packstream.Dialect;
import keystone.proxy.packstream.PackStreamWriter;
import keystone.proxy.transaction.Transaction;
import keystone.runtime.Fiber;
import org.jspecify.annotations.Nullable;

/**
 * A session's two directions, and Bolt's rule that ties them: each request gets exactly one
 * summary, in order. Only the session's fiber uses it.
 */
final class Conversation {
  private final RequestQueue requests;
  private final Responses responses;
  private final BooleanSupplier hasRequest;
  private boolean summaryOwed;

  Conversation(RequestQueue requests, Responses responses) {
    this.requests = requests;
    this.responses = responses;
    this.hasRequest = requests::hasNext;
  }

  static KeystoneException interruption() {
    return new KeystoneException(ErrorCode.TERMINATED, "The client ended the transaction");
  }

  /** Waits until {@link #take} would not. */
  void awaitRequest() {
    while (!requests.hasNext() || responses.isBackedUp()) {
      responses.flushSoon();
      Fiber.park();
    }
  }

  /** Waits for a request to arrive, and throws if the transaction is terminated meanwhile. */
  void awaitRequest(Transaction transaction) {
    if (!requests.hasNext()) {
      responses.flushSoon();
      transaction.awaitClient(hasRequest);
    }
  }

  /** Waits for the next request, which is then owed a summary. */
  Request take() {
    awaitRequest();
    summaryOwed = true;
    return requests.take();
  }

  /** Waits for the next request in the middle of a statement, and does not take it. */
  Request peek(Transaction transaction) {
    try {
      awaitRequest(transaction);
      failIfInterrupted();
    } catch (KeystoneException e) {
      // A PULL is answered even before a RESET, since its statement may have committed.
      if (!isInterrupted() || !requests.isDemandNext()) {
        throw e;
      }
    }
    Request next = requests.peek();
    if (!requests.isDemandNext()) {
      failIfInterrupted();
    }
    return next;
  }

  boolean isInterrupted() {
    return requests.isInterrupted();
  }

  boolean isSummaryOwed() {
    return summaryOwed;
  }

  /** Sends a row, waiting first if the client has stopped reading. */
  void record(Transaction transaction, @Nullable Object[] row) {
    if (responses.isBackedUp()) {
      transaction.awaitClient(() -> !responses.isBackedUp() || isInterrupted());
    }
    failIfInterrupted();
    responses.record(row);
  }

  void speak(Dialect dialect) {
    responses.speak(dialect);
  }

  /** Starts a SUCCESS. The caller writes its entries, and then calls {@link #endSuccess}. */
  PackStreamWriter startSuccess(int entries) {
    return responses.startSuccess(entries);
  }

  void endSuccess() {
    responses.end();
    summaryOwed = false;
  }

  void success(Map<String, ?> metadata) {
    responses.success(metadata);
    summaryOwed = false;
  }

  void failure(KeystoneException failure) {
    responses.failure(failure);
    summaryOwed = false;
  }

  void ignored() {
    responses.ignored();
    summaryOwed = false;
  }

  /** Sends a finished transaction's responses without waiting for those pipelined behind it. */
  void endOfTransaction() {
    requests.releaseTaken();
    responses.flushSoon();
  }

  void close() {
    responses.flushAndClose();
  }

  /** Closes the connection without waiting for the client to read. */
  void hangUp() {
    responses.channel().close();
  }

  /** Any thread may ask. */
  boolean hasLeft() {
    return !responses.channel().isActive();
  }

  String host() {
    return responses.channel().remoteAddress() instanceof InetSocketAddress far
        ? far.getHostString()
        : "";
  }

  private void failIfInterrupted() {
    if (requests.isInterrupted()) {
      throw interruption();
    }
  }
}
