package keystone.proxy.transaction;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.query.PreparedStatement;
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
  /** What the batches need of the statement's own transaction. */
  interface Parent {
    /** A transaction of the same user, with the same options. */
    ProxyTransaction beginBatch();

    /** Does something without counting as running. From then on it cannot be replayed. */
    <T> T standAside(Supplier<T> work);

    /** A new attempt that only reads. The caller releases it. */
    Attempt attemptAtNewVersion();
  }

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

  private final Parent parent;
  private final long startMillis;
  private @Nullable ProxyTransaction running;
  private String lastId = "";
  private long committed;

  ProxyBatches(Parent parent, long startMillis) {
    this.parent = parent;
    this.startMillis = startMillis;
  }

  @Override
  public Map<Counter, Long> commit(Work work) {
    return parent.standAside(() -> {
      try (ProxyTransaction batch = parent.beginBatch()) {
        running = batch;
        lastId = batch.id();
        Summary summary =
            batch.runAndCommit(new Part(PreparedStatement.Kind.WRITE, work), Map.of(), _ -> {});
        committed++;
        return summary.counters();
      } finally {
        running = null;
      }
    });
  }

  @Override
  public String lastTransactionId() {
    return lastId;
  }

  @Override
  public void readLatest(Consumer<Graph> work) {
    Attempt latest = parent.standAside(parent::attemptAtNewVersion);
    try {
      Work reading =
          graph -> {
            work.accept(graph);
            return Map.of();
          };
      latest.run(new Part(PreparedStatement.Kind.READ, reading), Map.of(), startMillis, _ -> {});
    } finally {
      latest.release();
    }
  }

  void terminate(KeystoneException reason) {
    if (running != null) {
      running.terminate(reason);
    }
  }

  /** The failure as the client must hear it: once a batch has committed, a retry is not safe. */
  KeystoneException report(KeystoneException failure) {
    if (committed == 0) {
      return failure;
    }
    return new KeystoneException(
        failure.code().isTransient() ? ErrorCode.PARTLY_APPLIED : failure.code(),
        "Transactions committed: "
            + committed
            + ". They stay. The statement then failed: "
            + failure.getMessage(),
        failure);
  }
}
