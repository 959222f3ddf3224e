package keystone.verify.record;

/**
 * Counts the tickets of a book, writes to the book's desk, and adds a ticket. Only the write to the
 * desk keeps two claims apart, so a lost update shows as two claims that saw the same count.
 *
 * @param serial its ticket's key. Each {@link #PER_BOOK} serials in a row make a book
 */
public record Claim(long serial, Count count, Lock lock, Order order) implements Operation {
  public static final int PER_BOOK = Long.SIZE;
  public static final int DESKS = 16;

  /** How it counts. */
  public enum Count {
    SCAN,
    KEYS,
    PROPERTY,
    HOP,
    EDGE_SCAN
  }

  /** How it writes to the desk. Most ways change nothing. */
  public enum Lock {
    SET,
    SET_TO_NULL,
    REMOVE,
    ADD_NOTHING,
    ON_MATCH,
    IN_FOREACH
  }

  /** How the steps are divided into statements. */
  public enum Order {
    ONE_STATEMENT,
    COUNT_FIRST,
    LOCK_FIRST
  }

  public long book() {
    return serial / PER_BOOK;
  }

  /** Every third book is guarded by its desk's edge, in place of the desk. */
  public boolean locksEdge() {
    return book() % 3 == 2;
  }
}
