package keystone.sim.workload;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import keystone.blob.BlobException.Kind;
import keystone.query.PreparedStatement;
import keystone.query.graph.Batches;
import keystone.query.graph.Graph;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A statement that runs on a graph which a test has tampered with. */
record AlteredStatement(PreparedStatement statement, UnaryOperator<Graph> alter)
    implements PreparedStatement {
  /** Runs a task after each batch, on the statement's fiber. */
  static AlteredStatement afterEachBatch(PreparedStatement statement, Runnable task) {
    UnaryOperator<Object> pause =
        counters -> {
          task.run();
          return counters;
        };
    return new AlteredStatement(
        statement,
        graph ->
            changing(
                Graph.class,
                graph,
                "batches",
                real -> changing(Batches.class, (Batches) real, "commit", pause)));
  }

  /** Deletes every vertex in stages, however few edges it has. */
  static AlteredStatement staged(PreparedStatement statement) {
    return new AlteredStatement(
        statement, graph -> changing(Graph.class, graph, "needsStages", _ -> true));
  }

  @Override
  public Kind kind() {
    return statement.kind();
  }

  @Override
  public List<String> columns() {
    return statement.columns();
  }

  @Override
  public boolean runsInBatches() {
    return statement.runsInBatches();
  }

  @Override
  public Summary run(
      Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    return statement.run(alter.apply(graph), parameters, sink);
  }

  /** The same object, but for the result of one method. */
  private static <T> T changing(Class<T> type, T real, String name, UnaryOperator<Object> change) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              try {
                Object result = method.invoke(real, arguments);
                return method.getName().equals(name) ? change.apply(result) : result;
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            }));
  }
}
