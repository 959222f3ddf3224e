package keystone.query;

import java.util.List;
import java.util.Map;
import keystone.cypher.ast.SchemaCommand;
import keystone.query.graph.Graph;
import keystone.query.result.Counter;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A command that changes the catalog. The graph carries it out. */
record SchemaStatement(String redactedText, SchemaCommand command) implements PreparedStatement {
  @Override
  public Kind kind() {
    return Kind.SCHEMA;
  }

  @Override
  public List<String> columns() {
    return List.of();
  }

  @Override
  public Summary run(
      Graph graph, Map<String, ? extends @Nullable Object> parameters, RowSink sink) {
    if (!graph.management().changeSchema(command)) {
      return Summary.EMPTY;
    }
    Counter counter =
        switch (command) {
          case SchemaCommand.CreateConstraint _ -> Counter.CONSTRAINTS_ADDED;
          case SchemaCommand.DropConstraint _ -> Counter.CONSTRAINTS_REMOVED;
          case SchemaCommand.CreateIndex _ -> Counter.INDEXES_ADDED;
          case SchemaCommand.DropIndex _ -> Counter.INDEXES_REMOVED;
        };
    return new Summary(Map.of(counter, 1L), null, null);
  }
}
