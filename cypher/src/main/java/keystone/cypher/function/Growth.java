package keystone.cypher.function;

/**
 * Counts a value while it is being built, before its memory is taken, and lets other statements run
 * meanwhile. Closing it ends the count, since the caller of a function counts its result.
 */
public final class Growth implements AutoCloseable {
  /** A reference, and a boxed number. */
  public static final int ELEMENT_BYTES = 24;

  /** A reference and a short string, or an entry of a set and its key. */
  public static final int ENTRY_BYTES = 64;

  private static final int STEP_BYTES = 64 << 10;

  private final Environment environment;
  private long uncountedBytes;
  private long countedBytes;

  public Growth(Environment environment) {
    this.environment = environment;
  }

  /** One for a value whose size is known beforehand. */
  static Growth of(long bytes, Environment environment) {
    Growth growth = new Growth(environment);
    growth.add(bytes);
    return growth;
  }

  /** Throws if the statement must end, or may not have so much more. */
  public void add(long bytes) {
    uncountedBytes += bytes;
    if (uncountedBytes >= STEP_BYTES) {
      long step = uncountedBytes;
      uncountedBytes = 0;
      countedBytes += step;
      environment.charge(step);
      environment.checkpoint();
    }
  }

  @Override
  public void close() {
    if (countedBytes > 0) {
      environment.charge(-countedBytes);
    }
  }
}
