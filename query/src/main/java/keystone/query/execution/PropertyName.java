package keystone.query.execution;

import keystone.model.catalog.Catalog;

/**
 * A property's name, with its token if it had one when the plan was made. A statement can create
 * the token as it runs, through {@code SET n += $map}.
 */
public record PropertyName(String name, int plannedToken) {
  /** The token now, or {@link Catalog#UNKNOWN}. */
  public int token(Execution execution) {
    return plannedToken != Catalog.UNKNOWN ? plannedToken : execution.names().property(name);
  }
}
