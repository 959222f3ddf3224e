package keystone.cypher.function;

/**
 * What a call does besides giving its result. Each function and procedure declares these, and they
 * decide what the planner may drop, move or run for many rows at once.
 */
public record Traits(int bits) {
  /** Gives a value for all arguments of the types that the checker allows, and does no more. */
  public static final Traits TOTAL = new Traits(0);

  /** Fails for some arguments. */
  public static final Traits MAY_FAIL = new Traits(1);

  /** May give different results for equal arguments within one statement. */
  public static final Traits VARIES = MAY_FAIL.and(new Traits(1 << 1));

  /** Is called in order to fail, so it must run even if nothing reads its result. */
  public static final Traits GUARDS = MAY_FAIL.and(new Traits(1 << 2));

  /** Reads any property of the vertices and edges in its arguments. */
  public static final Traits READS_PROPERTIES = MAY_FAIL.and(new Traits(1 << 3));

  /** Reads the labels of the vertices in its arguments. */
  public static final Traits READS_LABELS = MAY_FAIL.and(new Traits(1 << 4));

  /** May read anything. */
  public static final Traits READS_GRAPH =
      READS_PROPERTIES.and(READS_LABELS).and(new Traits(1 << 5));

  /** Changes something at once that later calls see, and that no rollback puts back. */
  public static final Traits ACTS = VARIES.and(new Traits(1 << 6));

  /** Changes the graph, the schema, a user or a team, or ends a transaction. */
  public static final Traits WRITES = MAY_FAIL.and(new Traits(1 << 7));

  public Traits and(Traits other) {
    return new Traits(bits | other.bits);
  }

  /** Whether it has all of those. */
  public boolean has(Traits other) {
    return (bits & other.bits) == other.bits;
  }

  /** Whether it must run though nothing reads its result. */
  public boolean mustRun() {
    return has(GUARDS) || has(ACTS);
  }

  /** Whether it could show if it ran for other rows than the text says, or more often. */
  public boolean isUnrepeatable() {
    return has(VARIES) || has(GUARDS);
  }
}
