package keystone.sim.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import keystone.query.PreparedStatement;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/**
 * A write that gets a higher {@code $run} each time that it runs. Nothing else shows the order in
 * which a group has run its statements.
 */
record NumberedStatement(PreparedStatement statement, LongSupplier runs)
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
  public Summary run(
      keystone.query.graph.Graph graph,
      Map<String, ? extends @Nullable Object> parameters,
      RowSink sink) {
    Map<String, @Nullable Object> numbered = new HashMap<>(parameters);
    numbered.put("run", (double) runs.getAsLong());
    return statement.run(graph, numbered, sink);
  }
}
