package keystone.wire.health;

/**
 * Keeps one loop's hedges to a twentieth of its requests. In an overload every node is late by
 * turns, and repeating their work would deepen it. A slow node's requests are hedged regardless,
 * since only a few nodes can be slow at once.
 */
public final class HedgeBudget {
  private static final int REQUESTS_PER_HEDGE = 20;

  /** Enough for all that a busy loop has out at a node when that stalls. */
  private static final int SAVED_HEDGES = 256;

  private int earnedRequests = SAVED_HEDGES * REQUESTS_PER_HEDGE;

  public void countRequest() {
    earnedRequests = Math.min(earnedRequests + 1, SAVED_HEDGES * REQUESTS_PER_HEDGE);
  }

  public boolean hasRoom() {
    return earnedRequests >= REQUESTS_PER_HEDGE;
  }

  /** The hedge's own request earns nothing. */
  public void countHedge() {
    earnedRequests = Math.max(0, earnedRequests - REQUESTS_PER_HEDGE - 1);
  }
}
