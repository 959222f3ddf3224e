package keystone.proxy.records;

import java.util.function.BiFunction;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.graph.Graph;

/**
 * How much the next transaction of some background work takes on. No size is small enough for all
 * keys, nodes and rivals, so it halves after each conflict or refusal, down to one, and grows back
 * slowly.
 */
public final class BatchSize {
  private static final int GROWTH_DIVISOR = 8;

  private final int most;
  private int size;

  public BatchSize(int most) {
    this.most = most;
    this.size = most;
  }

  /** As {@link Transactor#transact}, for work that is told how much to do. */
  public <T> T transact(Transactor transactor, long ticket, BiFunction<Graph, Integer, T> work) {
    while (true) {
      try {
        T result = transactor.transact(ticket, graph -> work.apply(graph, size), this::noteRetry);
        size = Math.min(most, size + Math.ceilDiv(size, GROWTH_DIVISOR));
        return result;
      } catch (KeystoneException e) {
        if (size == 1
            || (e.code() != ErrorCode.LIMIT_EXCEEDED && e.code() != ErrorCode.OVERLOADED)) {
          throw e;
        }
        halve();
      }
    }
  }

  /** A passing lack of room ends with the next flush, and no sooner for a smaller batch. */
  private void noteRetry(KeystoneException failure) {
    if (failure.code() == ErrorCode.CONFLICT) {
      halve();
    }
  }

  private void halve() {
    size = Math.ceilDiv(size, 2);
  }
}
