package keystone.blob;

/**
 * A read's priority and deadline. The deadline counts from the call, so that the caller and the
 * store need share no clock.
 *
 * @param team the {@link keystone.model.catalog.Team#badge} of those whose share it takes
 */
public record Urgency(Priority priority, long timeoutMillis, int team) {
  /** The timeout of a read that waits for as long as the store keeps trying. */
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  public static final Urgency DURABILITY = new Urgency(Priority.DURABILITY, NO_TIMEOUT);
  public static final Urgency BACKGROUND = new Urgency(Priority.BACKGROUND, NO_TIMEOUT);

  /** For the system's own reads. */
  public Urgency(Priority priority, long timeoutMillis) {
    this(priority, timeoutMillis, 0);
  }

  /** A read for a query that has this long left. */
  public static Urgency query(long timeoutMillis) {
    return new Urgency(Priority.QUERY, timeoutMillis);
  }

  public boolean hasTimeout() {
    return timeoutMillis != NO_TIMEOUT;
  }
}
