package keystone.query.graph;

import java.util.Map;
import java.util.function.Consumer;
import keystone.query.result.Counter;

/** The further transactions of a statement with a {@code CALL { } IN TRANSACTIONS}. */
public interface Batches {
  /** A batch's work. It may be run several times, each time from the start. */
  @FunctionalInterface
  interface Work {
    /** Returns its update counters. */
    Map<Counter, Long> run(Graph graph);
  }

  /** Runs the work in a new transaction, commits it, and returns the counters. */
  Map<Counter, Long> commit(Work work);

  /** Waits after so many failures of one batch. Throws if the statement may begin no more. */
  void pauseBeforeRetry(int failures);

  /** Has the statement run again from its start, at a new version. Only before the first batch. */
  void startAgain();

  /** The id of the transaction that {@link #commit} began last. */
  String lastTransactionId();

  /** Runs work, once, that reads a version which has every batch so far. */
  void readLatest(Consumer<Graph> work);
}
