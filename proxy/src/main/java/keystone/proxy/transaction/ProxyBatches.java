package keystone.proxy.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.attempt.Attempt;
import keystone.proxy.retry.StaleSnapshot;
import keystone.proxy.waiting.Stage;
import keystone.query.PreparedStatement;
import keystone.query.execution.Work;
import keystone.query.graph.Batches;
import keystone.query.graph.Graph;
import keystone.query.result.Counter;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one {@code CALL { } IN TRANSACTIONS}. Each batch is an auto-commit statement
 * of its own, so it is admitted, replayed and committed as any other is.
 */
final class ProxyBatches implements Batches {
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(10);
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(1);

  private record Part(PreparedStatement.Kind kind, Work work) implements PreparedStatement {
    @Override
    public List<String> columns() {
      return List.of();
    }

    @Override
    public Summary run(
        Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
      return new Summary(work.run(graph), null, null);
    }
  }

  private final AttemptSeries parent;
  private final PreparedStatement.Kind kind;
  private final Runnable screenBatch;
  private final Supplier<ProxyTransaction> beginBatch;
  private String lastId;
  private long committed;

  ProxyBatches(
      AttemptSeries parent,
      String parentId,
      PreparedStatement.Kind kind,
      Runnable screenBatch,
      Supplier<ProxyTransaction> beginBatch) {
    this.screenBatch = screenBatch;
    this.kind = kind;
    this.parent = parent;
    this.lastId = parentId;
    this.beginBatch = beginBatch;
  }

  @Override
  public Map<Counter, Long> commit(Work work) {
    if (parent.readsCheckpoint()) {
      // A new transaction would find the checkpoint by its name, which may be another's by now.
      readLatest(work::run);
      return Map.of();
    }
    return parent.standAside(() -> {
      screenBatch.run();
      try (ProxyTransaction batch = beginBatch.get()) {
        lastId = batch.id();
        Summary summary = batch.runAndCommit(new Part(kind, work), Map.of(), _ -> {});
        committed += kind == PreparedStatement.Kind.READ ? 0 : 1;
        return summary.counters();
      }
    });
  }

  @Override
  public void pauseBeforeRetry(int failures) {
    screenBatch.run();
    long mostNanos = Math.min(LONGEST_PAUSE_NANOS, FIRST_PAUSE_NANOS * failures * failures);
    long nanos = parent.lifeline.loop().random().nextLong(mostNanos / 2, mostNanos);
    parent.standAside(() -> {
      parent.lifeline.sleep(Stage.CONTENTION, nanos);
      return true;
    });
  }

  @Override
  public void startAgain() {
    throw new StaleSnapshot(ErrorCode.CONFLICT, "The statement needs a later version");
  }

  @Override
  public String lastTransactionId() {
    return lastId;
  }

  @Override
  public void readLatest(Consumer<Graph> work) {
    Attempt latest = parent.standAside(parent::newReader);
    try {
      Work reading =
          graph -> {
            work.accept(graph);
            return Map.of();
          };
      latest.run(
          new Part(PreparedStatement.Kind.READ, reading),
          Map.of(),
          parent.inputs.startMillis(),
          _ -> {});
    } finally {
      latest.release();
    }
  }

  /** The failure as the client must hear it: once a batch has committed, a retry is not safe. */
  KeystoneException report(KeystoneException failure) {
    if (committed == 0) {
      return failure;
    }
    if (failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
      return new KeystoneException(
          failure.code(),
          "The first %d transactions were committed, and stay. The next is in doubt, and none ran after it: %s"
              .formatted(committed, failure.getMessage()),
          failure);
    }
    return new KeystoneException(
        failure.code().isRetried() ? ErrorCode.PARTLY_APPLIED : failure.code(),
        "Transactions committed: "
            + committed
            + ". They stay. The statement then failed: "
            + failure.reason(),
        failure);
  }
}
