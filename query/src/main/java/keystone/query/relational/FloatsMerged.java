package keystone.query.relational;

/**
 * A sum has met floats after rows were merged, or read in any order for a page. Floats must be
 * added one by one and in order, so the statement has to start again without merging. It has
 * written and returned nothing yet.
 */
public final class FloatsMerged extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean recurs;

  FloatsMerged(boolean recurs) {
    super(null, null, false, false);
    this.recurs = recurs;
  }

  /** Whether any run that meets a float would have to start again. */
  public boolean recurs() {
    return recurs;
  }
}
