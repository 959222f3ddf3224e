package keystone.query.procedure;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.model.io.Level;
import keystone.model.read.Limit;
import keystone.model.read.Projection;
import keystone.model.read.ReadInput;
import keystone.model.read.ReadSpec;
import keystone.model.read.Rows;
import keystone.query.execution.Execution;
import keystone.query.graph.Read;

/**
 * The order in which SHOW CONSTRAINTS lists keys. The {@code <apply/>} of neo4j-migrations drops
 * constraints in that order, and below level 3 fails at a key with vertices. With those first, it
 * has then dropped nothing. A database that the library has never used is not read for this.
 */
final class KeyOrder {
  /** That library keeps a vertex of this label just while it runs. */
  private static final String MIGRATION_LOCK = "__Neo4jMigrationsLock";

  private static final Projection VERTICES = new Projection(true, false, new int[0], false, false);

  private KeyOrder() {}

  static Stream<Catalog.Key> of(Catalog catalog, Execution execution) {
    int lock = catalog.labels().token(MIGRATION_LOCK);
    if (lock == Catalog.UNKNOWN
        || execution.graph().isAt(Level.THIRD)
        || !hasVertices(lock, execution)) {
      return catalog.keys().stream();
    }
    List<Catalog.Key> used =
        catalog.keys().stream().filter(key -> hasVertices(key.label(), execution)).toList();
    return Stream.concat(used.stream(), catalog.keys().stream()).distinct();
  }

  private static boolean hasVertices(int label, Execution execution) {
    if (!execution.graph().visibility().showsSomeVertices(label)) {
      return false;
    }
    ReadSpec any =
        new ReadSpec.Scan(label, List.of(), new Limit(1, Limit.ANY_ORDER, false, false), VERTICES);
    try (Read read = execution.open(any, ReadInput.NONE)) {
      for (Rows rows = read.next(); rows != null; rows = read.next()) {
        if (rows.size() > 0) {
          return true;
        }
      }
    }
    return false;
  }
}
