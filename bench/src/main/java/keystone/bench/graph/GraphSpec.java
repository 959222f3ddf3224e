package keystone.bench.graph;

/**
 * Everything that decides a generated graph.
 *
 * @param size millions of accounts
 * @param locality whether the last 18 days' edges gather on the active vertices
 * @param hubTransfers how many other accounts each pay the last one, as they would a merchant
 * @param windowShare with locality, the share of all edges that are in those days
 */
public record GraphSpec(
    double size,
    double transfersPerAccount,
    boolean locality,
    long seed,
    long hubTransfers,
    double windowShare) {
  /** The window's share if every day has as many edges: about 5%. */
  public static final double EVEN_WINDOW_SHARE = Period.RECENT.shareOfYear();

  private static final double MAX_WINDOW_SHARE = 0.25;
  private static final double MIN_SIZE = 0.001;
  private static final double MAX_SIZE = 100_000;
  private static final double MAX_TRANSFERS = 200;
  private static final long MAX_HUB_TRANSFERS = 200_000_000;

  public GraphSpec {
    if (!(size >= MIN_SIZE && size <= MAX_SIZE)) {
      throw new IllegalArgumentException("the size must be from 0.001 to 100000, not " + size);
    }
    if (!(transfersPerAccount >= 1 && transfersPerAccount <= MAX_TRANSFERS)) {
      throw new IllegalArgumentException(
          "transfers an account must be from 1 to 200, not " + transfersPerAccount);
    }
    if (hubTransfers < 0 || hubTransfers > Math.min(MAX_HUB_TRANSFERS, size * 1_000_000 - 1)) {
      throw new IllegalArgumentException(
          "the hub needs fewer transfers than there are accounts, and 200 million at most, not "
              + hubTransfers);
    }
    if (!(windowShare >= EVEN_WINDOW_SHARE && windowShare <= MAX_WINDOW_SHARE)) {
      throw new IllegalArgumentException("the window must hold from 5% to 25% of the edges");
    }
  }

  public GraphSpec(
      double size, double transfersPerAccount, boolean locality, long seed, long hubTransfers) {
    this(size, transfersPerAccount, locality, seed, hubTransfers, EVEN_WINDOW_SHARE);
  }

  /** A graph without a hub. */
  public GraphSpec(double size, double transfersPerAccount, boolean locality, long seed) {
    this(size, transfersPerAccount, locality, seed, 0);
  }

  public long accounts() {
    return Math.round(size * 1_000_000);
  }

  public long devices() {
    return Math.round(size * 600_000);
  }

  /** Accounts with an index below this are the active ones. Without locality, all are. */
  public long activeAccounts() {
    return active(accounts());
  }

  public long activeDevices() {
    return active(devices());
  }

  /** A tenth, and more in step with a larger window, so that a traversal keeps its size. */
  private long active(long vertices) {
    return locality
        ? (long) ((double) Math.floorDiv(vertices, 10) * (windowShare / EVEN_WINDOW_SHARE))
        : vertices;
  }

  /** How many transfers the generated window has for each of its seconds. */
  public double recentTransfersPerSecond() {
    return accounts() * transfersPerAccount * windowShare / Period.RECENT.lengthSeconds();
  }
}
