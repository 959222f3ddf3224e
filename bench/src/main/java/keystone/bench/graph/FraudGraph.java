package keystone.bench.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import keystone.bench.graph.PowerLawLayer.End;
import keystone.bench.graph.Sockets.Law;

/**
 * The benchmark's graph of accounts, devices, transfers and device use. It is never held: any
 * vertex's edges, in either direction, are computed from the seed. Safe for any thread.
 *
 * <p>Vertices are numbered densely from zero (their <em>index</em>); a database sees only their
 * <em>ids</em>, which are scattered over 40 bits. No account pays itself, and no account has two
 * USED edges to one device, so SQL joins give Cypher's answers without comparing edge identities.
 */
public final class FraudGraph {
  public static final int MAX_AMOUNT_CENTS = 1 << 20;
  public static final int RISK_LEVELS = 1_000;
  public static final long ID_SPACE = 1L << 40;

  /**
   * With locality, the share of recent edges that are drawn among active vertices only. The others
   * are drawn among all, a tenth of whom are active, so 95% of recent ends are active.
   */
  public static final double ACTIVE_ONLY_SHARE = 0.85 / 0.9;

  private static final int DEVICES_PER_ACCOUNT = 3;
  private static final int ACTIVE_LAYER = 1;
  private static final int PARALLEL_PERCENT = 5;
  private static final Law PAYERS = new Law(2.5, 475);
  private static final Law PAYEES = new Law(2.5, 5_000);
  private static final Law USERS = new Law(4, 12);
  private static final Law DEVICES = new Law(2.5, 2_000);
  private static final List<String> COUNTRIES =
      List.of("US", "GB", "DE", "FR", "BR", "IN", "JP", "NG", "MX", "CA", "AU", "ES", "SG", "PL");

  private final GraphSpec spec;
  private final Permutation accountIds;
  private final Permutation deviceIds;
  private final long flagSeed;
  private final long riskSeed;
  private final long countrySeed;
  private final RingLayer rings;
  private final List<Layer> transfers = new ArrayList<>();
  private final List<PowerLawLayer> uses = new ArrayList<>();

  public FraudGraph(GraphSpec spec) {
    this.spec = spec;
    this.accountIds = new Permutation(ID_SPACE, Seeds.derive(spec.seed(), 0));
    this.deviceIds = new Permutation(ID_SPACE, Seeds.derive(spec.seed(), 1));
    this.flagSeed = Seeds.derive(spec.seed(), 2);
    this.riskSeed = Seeds.derive(spec.seed(), 3);
    this.countrySeed = Seeds.derive(spec.seed(), 4);
    long accounts = spec.accounts();
    if (spec.locality()) {
      double recent = spec.windowShare();
      long active = spec.activeAccounts();
      addLayers(accounts, spec.devices(), 1 - recent, Period.BEFORE_RECENT);
      addLayers(active, spec.activeDevices(), recent * ACTIVE_ONLY_SHARE, Period.RECENT);
      addLayers(accounts, spec.devices(), recent * (1 - ACTIVE_ONLY_SHARE), Period.RECENT);
      transfers.add(
          new RingLayer(
              accounts, Period.BEFORE_RECENT, Seeds.derive(spec.seed(), 5), endNumber(transfers)));
      this.rings =
          new RingLayer(active, Period.RECENT, Seeds.derive(spec.seed(), 6), endNumber(transfers));
    } else {
      addLayers(accounts, spec.devices(), 1, Period.YEAR);
      this.rings =
          new RingLayer(accounts, Period.YEAR, Seeds.derive(spec.seed(), 6), endNumber(transfers));
    }
    transfers.add(rings);
    if (spec.hubTransfers() > 0) {
      transfers.add(
          new HubLayer(
              hub(), spec.hubTransfers(), Seeds.derive(spec.seed(), 7), endNumber(transfers)));
    }
  }

  private static long endNumber(List<? extends Layer> layers) {
    return layers.isEmpty() ? 0 : layers.getLast().endNumber();
  }

  /** Adds a share of all transfers and device use, among the first vertices, within a period. */
  private void addLayers(long accounts, long devices, double share, Period period) {
    long seed = Seeds.derive(spec.seed(), 100L + uses.size());
    transfers.add(
        new PowerLawLayer(
            new End(accounts, PAYERS),
            new End(accounts, PAYEES),
            share * spec.accounts() * spec.transfersPerAccount(),
            PARALLEL_PERCENT,
            period,
            Seeds.derive(seed, 0),
            endNumber(transfers)));
    uses.add(
        new PowerLawLayer(
            new End(accounts, USERS),
            new End(devices, DEVICES),
            share * spec.accounts() * DEVICES_PER_ACCOUNT,
            0,
            period,
            Seeds.derive(seed, 1),
            endNumber(uses)));
  }

  public GraphSpec spec() {
    return spec;
  }

  /** Every transfer's number is below this. */
  public long transferNumbers() {
    return endNumber(transfers);
  }

  /** Every USED edge's number is below this. */
  public long useNumbers() {
    return endNumber(uses);
  }

  /** The account that receives {@link GraphSpec#hubTransfers}. With locality, it is dormant. */
  public long hub() {
    return spec.accounts() - 1;
  }

  public long accountId(long account) {
    return accountIds.apply(account);
  }

  public long accountOf(long id) {
    return accountIds.invert(id);
  }

  /** Also gives ids to indexes past the generated devices, for the ones that writes create. */
  public long deviceId(long device) {
    return deviceIds.apply(device);
  }

  public long deviceOf(long id) {
    return deviceIds.invert(id);
  }

  public boolean flagged(long account) {
    return Seeds.below(100, flagSeed, account) == 0;
  }

  public int risk(long account) {
    return (int) Seeds.below(RISK_LEVELS, riskSeed, account);
  }

  public String country(long account) {
    return COUNTRIES.get((int) Seeds.below(COUNTRIES.size(), countrySeed, account));
  }

  /**
   * Draws one of the active devices that had the most users in the generated window, by how many it
   * had. Needs locality.
   *
   * @param shareOfUses how much of the window's device use those devices had beyond the others'
   */
  public long popularDevice(double shareOfUses, RandomGenerator random) {
    return uses.get(ACTIVE_LAYER).targets().vertexOfLast(shareOfUses, random);
  }

  /** Returns an account that starts a planted ring. */
  public long ringMember() {
    return rings.firstMember(0);
  }

  /** Fills the list with the transfers that an account made. */
  public void transfersFrom(long account, EdgeList edges) {
    edges.clear();
    transfers.forEach(layer -> layer.addOutgoing(account, edges));
    removeLoops(account, edges);
  }

  /** Fills the list with the transfers that an account received. */
  public void transfersTo(long account, EdgeList edges) {
    edges.clear();
    transfers.forEach(layer -> layer.addIncoming(account, edges));
    removeLoops(account, edges);
  }

  /** Fills the list with the devices that an account used. Amounts mean nothing here. */
  public void devicesOf(long account, EdgeList edges) {
    edges.clear();
    uses.forEach(layer -> layer.addOutgoing(account, edges));
    keepLatestOfEachPair(edges);
  }

  /** Fills the list with the accounts that used a device. Amounts mean nothing here. */
  public void usersOf(long device, EdgeList edges) {
    edges.clear();
    uses.forEach(layer -> layer.addIncoming(device, edges));
    keepLatestOfEachPair(edges);
  }

  private static void removeLoops(long account, EdgeList edges) {
    for (int loop = edges.indexOf(account); loop >= 0; loop = edges.indexOf(account)) {
      edges.remove(loop);
    }
  }

  private static boolean isLater(EdgeList edges, int one, int other) {
    int order = Integer.compare(edges.tsSeconds(one), edges.tsSeconds(other));
    return order == 0 ? edges.number(one) > edges.number(other) : order > 0;
  }

  /** The rule does not depend on the list's order, so both ends keep the same edge. */
  private static void keepLatestOfEachPair(EdgeList edges) {
    int edge = 0;
    while (edge < edges.size()) {
      int first = edges.indexOf(edges.far(edge));
      if (first == edge) {
        edge++;
      } else if (isLater(edges, first, edge)) {
        edges.remove(edge);
      } else {
        edges.remove(first);
        edge = first;
      }
    }
  }
}
