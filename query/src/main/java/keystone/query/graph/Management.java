package keystone.query.graph;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keystone.cypher.ast.SchemaCommand;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.TimeProperty;
import keystone.query.gds.GraphsInUse;

/**
 * What a statement may do to the database, and not to the graph. Every change waits for the commit,
 * and only a termination and the release of a key act at once.
 */
public interface Management {
  /** The graphs that the user has projected in this proxy. */
  GraphsInUse.Own projectedGraphs();

  /** Returns false if IF EXISTS or IF NOT EXISTS left nothing to do. */
  boolean changeSchema(SchemaCommand command);

  /**
   * Declares the property by which an edge type's lists are ordered, and how far back edges count
   * as recent (0 for none).
   */
  void setTimeProperty(String type, String property, long recentWindow);

  /** Turns the key of that name into an ordinary constraint, unless it is one. */
  default void releaseKey(String name) {
    throw KeystoneException.unsupported("Releasing a key here");
  }

  void changeExpiry(ExpiryChange change);

  /** With cutoffs that are known to be up to date. */
  List<TimeProperty> timeProperties();

  /** Waits until the cluster's latest catalog passes a test. Returns false if time runs out. */
  boolean awaitCatalog(Predicate<Catalog> test, Duration timeout);

  default Teams teams() {
    throw KeystoneException.unsupported("Managing teams here");
  }

  default ChangeFeed feed() {
    throw KeystoneException.unsupported("The change feed here");
  }

  default Checkpoints checkpoints() {
    throw KeystoneException.unsupported("Managing checkpoints here");
  }

  default Policies policies() {
    throw KeystoneException.unsupported("Managing sign-on and the audit here");
  }

  default Roles roles() {
    throw KeystoneException.unsupported("Managing roles here");
  }

  default Users users() {
    throw KeystoneException.unsupported("Managing users");
  }

  /**
   * What the statements of the teams that the user may see have lately cost, the costliest first.
   */
  default List<StatementCost> statementCosts() {
    return List.of();
  }

  /** How many conflicts the same teams have lately lost at each of the busiest vertices. */
  default Map<VertexId, Long> lostConflicts() {
    return Map.of();
  }

  /** The cluster's open transactions that the user may see. */
  default List<OpenTransaction> transactions() {
    return List.of();
  }

  /** Makes a transaction fail, and returns whether there was one that the user may end. */
  default boolean terminateTransaction(String id) {
    return false;
  }
}
