package keystone.query;

import java.util.List;
import java.util.Map;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.catalog.Catalog;
import keystone.query.graph.Graph;
import keystone.query.result.Counter;
import keystone.query.result.RowSink;
import keystone.query.result.Summary;
import org.jspecify.annotations.Nullable;

/** A command that changes the catalog. The graph carries it out. */
record SchemaStatement(String redactedText, SchemaCommand command) implements PreparedStatement {
  private static final Summary.Notice EXISTS =
      new Summary.Notice(
          "00NA0",
          "IndexOrConstraintAlreadyExists",
          "The command has no effect",
          "Nothing was created, since an index or a constraint already has that name or that effect.");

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
      return command instanceof SchemaCommand.CreateConstraint
              || command instanceof SchemaCommand.CreateIndex
          ? new Summary(Map.of(), null, null, List.of(), EXISTS)
          : Summary.EMPTY;
    }
    Counter counter =
        switch (command) {
          case SchemaCommand.CreateConstraint _ -> Counter.CONSTRAINTS_ADDED;
          case SchemaCommand.DropConstraint _ -> Counter.CONSTRAINTS_REMOVED;
          case SchemaCommand.CreateIndex _ -> Counter.INDEXES_ADDED;
          case SchemaCommand.DropIndex _ -> Counter.INDEXES_REMOVED;
        };
    return new Summary(
        Map.of(counter, 1L), null, null, List.of(), noticeOfKey(graph.draftCatalog()));
  }

  /** IS UNIQUE did not ask for a key. */
  private Summary.@Nullable Notice noticeOfKey(Catalog catalog) {
    if (!(command instanceof SchemaCommand.CreateConstraint made)
        || !made.mayBeKey()
        || made.type().requiresValues()) {
      return null;
    }
    String property = made.properties().getFirst();
    Catalog.Key key = catalog.key(catalog.labels().token(made.label()));
    if (key == null || key.property() != catalog.properties().token(property)) {
      return null;
    }
    String text =
        !key.yieldsToWrites()
            ? ("`%s` is now the key of `%s`: every such node must have it, as an integer or a string, and cannot change it."
                    + " To make it only unique, drop the constraint and create it with OPTIONS {key: false}.")
                .formatted(property, made.label())
            : ("`%s` is now the key of `%s`, and so is part of each such node's id. The first write that changes it or leaves it out"
                    + " waits until the label has been rebuilt without a key. Say IS KEY to refuse such writes, or OPTIONS {key: false} to have no key.")
                .formatted(property, made.label());
    return new Summary.Notice(
        "03000", "UniqueConstraintIsKey", "The constraint is its label's key", text);
  }
}
