package keystone.query.plan;

import keystone.cypher.ast.Clause;

/** How a pattern's rows keep their order whatever the schema. No pattern is planned without one. */
sealed interface RowOrder {
  /** For a pattern that is part of no clause, or whose plan is only tried. */
  enum Fixed implements RowOrder {
    /** Its rows are used as a set, or it has only one route, as a single node has. */
    ANY_ROUTE,
    /** It always takes the plain route. */
    PLAIN_ROUTE
  }

  /**
   * Its route is compared with the plain plan's, in which the same clause has the same identity.
   *
   * @param part which of the clause's patterns it is, if the clause is planned more than once
   */
  record OfClause(Clause clause, int part) implements RowOrder {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof OfClause that && clause == that.clause && part == that.part;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(clause) + part;
    }
  }

  static OfClause of(Clause clause) {
    return new OfClause(clause, 0);
  }
}
