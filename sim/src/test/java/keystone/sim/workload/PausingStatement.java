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

/** A statement in batches that runs a task after each of them, on its own fiber. */
record PausingStatement(PreparedStatement statement, Runnable afterBatch)
    implements PreparedStatement {
  @Override
  public Kind kind() {
    return statement.kind();
  }

  @Override
  public List<String> columns() {
    return statement.columns();
  }

  @Override
  public boolean writesInBatches() {
    return true;
  }

  @Override
  public Summary run(
      Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    Batches pausing =
        changing(
            Batches.class,
            graph.batches(),
            "commit",
            counters -> {
              afterBatch.run();
              return counters;
            });
    return statement.run(changing(Graph.class, graph, "batches", _ -> pausing), parameters, sink);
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
