package keystone.bulk.crew;

import keystone.bulk.BulkException;

/** Pauses between looks for something, for a tenth of the time waited so far. */
public final class Polling {
  private static final long MIN_PAUSE_MILLIS = 5;
  private static final long MAX_PAUSE_MILLIS = 500;

  private long waitedMillis;

  public void pause() {
    long millis = Math.clamp(waitedMillis / 10, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
    waitedMillis += millis;
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BulkException("interrupted", e);
    }
  }
}
