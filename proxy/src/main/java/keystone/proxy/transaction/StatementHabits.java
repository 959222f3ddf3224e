package keystone.proxy.transaction;

/**
 * What one loop has learned of each statement, so that it seldom starts work that is thrown away.
 * Only speed depends on it, so statements whose texts hash alike share an entry.
 */
public final class StatementHabits {
  private static final int ENTRIES = 1 << 12;

  /** A speculative write that fails wastes about as much as this many that succeed save. */
  private static final int COST_OF_FAILURE = 3;

  /** After its credit has run out, a statement is run this often without speculating. */
  private static final int MAX_CREDIT = 32;

  private final byte[] credits = new byte[ENTRIES];
  private final boolean[] alone = new boolean[ENTRIES];

  static int entryOf(String text) {
    int hash = text.hashCode();
    return (hash ^ (hash >>> 16)) & (ENTRIES - 1);
  }

  /** Whether to try a speculative write (W11) this time. */
  boolean trySpeculativeWrite(int entry) {
    if (credits[entry] >= 0) {
      return true;
    }
    credits[entry]++;
    return false;
  }

  void noteSpeculativeWrite(int entry, boolean worked) {
    int credit = credits[entry] + (worked ? 1 : -COST_OF_FAILURE);
    credits[entry] = (byte) (credit < 0 && !worked ? -MAX_CREDIT : Math.min(MAX_CREDIT, credit));
  }

  /** Whether the last explicit transaction that began with it went straight on to commit. */
  boolean comesAlone(int entry) {
    return alone[entry];
  }

  void noteAlone(int entry, boolean wasAlone) {
    alone[entry] = wasAlone;
  }
}
