package keystone.bulk.mapping;

import keystone.model.catalog.Unique;

/** How the ids in a column of ends lead to vertices. */
public sealed interface Lookup {
  /** They are the keys of one label, so there is nothing to look up. */
  record ByKey(String label) implements Lookup {}

  /** They name only vertices of this import. */
  record InFiles(IdTable table) implements Lookup {}

  /**
   * They are a constraint's values. Those that the table lacks may be in the cluster.
   *
   * @param table has every row that the constraint binds, from whichever file
   */
  record ByValue(Unique constraint, IdTable table) implements Lookup {}
}
