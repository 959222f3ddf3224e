package keystone.query.relational;

/**
 * A sum has met floats after rows were merged. Floats must be added one by one and in order, so the
 * statement has to start again without merging. It has written and returned nothing yet.
 */
public final class FloatsMerged extends RuntimeException {
  private static final long serialVersionUID = 1L;

  FloatsMerged() {
    super(null, null, false, false);
  }
}
