package keystone.bench.workload;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import keystone.bench.graph.EdgeList;
import keystone.bench.graph.FraudGraph;
import keystone.bench.graph.GraphSpec;
import keystone.bench.graph.Period;
import keystone.bench.graph.Permutation;
import keystone.bench.graph.Seeds;

/** Fills one schedule: the shares of the operations, and how their parameters are chosen. */
final class RequestDrawer {
  /** The ranks are dealt anew this often, so that no few accounts decide a run's result. */
  private static final int RESHUFFLE_SECONDS = 3;

  private static final int EXPIRY_PERIOD_SECONDS = 5;

  /** With locality, one write in so many changes whether an account is flagged. */
  private static final int WRITES_PER_FLAG = 1_000;

  /**
   * The writes renew about this share of the window's device use. Sent to the devices that are
   * shared most, it keeps those as shared as they were, and so keeps a traversal's size.
   */
  private static final double POPULAR_SHARE_OF_USES = 0.3;

  /** By then a write has been answered or given up, so a delete cannot overtake it. */
  private static final long SETTLED_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final FraudGraph graph;
  private final GraphSpec spec;
  private final Mix mix;
  private final long rankSeed;
  private final int startSeconds;
  private final GraphClock clock;
  private final SplittableRandom random;
  private final Zipf zipf;
  private final EdgeList edges = new EdgeList();
  private final LongLinkedOpenHashSet flipped = new LongLinkedOpenHashSet();
  private final Permutation hotSets;
  private Permutation accountsByRank;
  private int shuffle = -1;
  private boolean forYears;
  private long firstActive;
  private long dueNanos;
  private int tsSeconds;
  private double nextExpirySeconds = Double.POSITIVE_INFINITY;

  /** All threads share {@code rankSeed}, so that they agree on which accounts are hot. */
  RequestDrawer(
      FraudGraph graph, Mix mix, long rankSeed, long ownSeed, int startSeconds, GraphClock clock) {
    this.clock = clock;
    this.graph = graph;
    this.spec = graph.spec();
    this.mix = mix;
    this.rankSeed = rankSeed;
    this.startSeconds = startSeconds;
    this.random = new SplittableRandom(ownSeed);
    this.zipf = new Zipf(spec.activeAccounts());
    this.accountsByRank = new Permutation(spec.activeAccounts(), rankSeed);
    this.hotSets = accountsByRank;
  }

  /** Makes this the one schedule that also expires the edges which are over a year old. */
  void expireOldEdges() {
    nextExpirySeconds = 0;
  }

  /** See {@link Workload#runForYears}. */
  void runForYears() {
    forYears = true;
  }

  Schedule draw(double perSecond, int seconds) {
    return draw(perSecond, seconds, 0);
  }

  /** Draws the cold stream alone. */
  Schedule drawCold(double perSecond, int seconds) {
    return draw(perSecond, seconds, 1 + mix.writesPerTraversal());
  }

  private Schedule draw(double perSecond, int seconds, double leastPick) {
    double expected = perSecond * seconds;
    Schedule schedule = new Schedule((int) (expected + 8 * Math.sqrt(expected) + 16));
    double now = random.nextExponential() / perSecond;
    while (now < seconds && !schedule.isFull()) {
      advanceTo(now);
      if (now >= nextExpirySeconds) {
        add(schedule, Traffic.WRITES, Operation.EXPIRE, since(Period.YEAR));
        nextExpirySeconds += EXPIRY_PERIOD_SECONDS;
        continue;
      }
      double pick =
          leastPick + random.nextDouble(1 + mix.writesPerTraversal() + mix.coldPerTraversal());
      if (pick < 1) {
        addTraversal(schedule, Traffic.TRAVERSALS, startAccount(), spec.locality());
      } else if (pick < 1 + mix.writesPerTraversal()) {
        addWrite(schedule);
      } else if (spec.locality() && random.nextBoolean()) {
        long dormant = account(random.nextLong(spec.activeAccounts(), spec.accounts()));
        addTraversal(schedule, Traffic.COLD, dormant, false);
      } else {
        addTraversal(schedule, Traffic.COLD, activeAccount(), false);
      }
      now += random.nextExponential() / perSecond;
    }
    return schedule;
  }

  private void advanceTo(double seconds) {
    int clockSeconds = startSeconds + (int) seconds;
    dueNanos = (long) (seconds * 1e9);
    tsSeconds = clock.at(seconds);
    if (clockSeconds / RESHUFFLE_SECONDS != shuffle) {
      shuffle = clockSeconds / RESHUFFLE_SECONDS;
      accountsByRank = new Permutation(spec.activeAccounts(), Seeds.derive(rankSeed, shuffle));
      if (forYears) {
        int sinceLoad = clock.at(shuffle * RESHUFFLE_SECONDS - startSeconds) - Period.END_SECONDS;
        firstActive = Math.max(0, sinceLoad) * spec.accounts() / Period.YEAR.lengthSeconds();
      }
    }
  }

  private void addTraversal(Schedule schedule, Traffic stream, long account, boolean windowed) {
    int percent = random.nextInt(100);
    Operation operation =
        percent < 40
            ? Operation.SHARED_DEVICES
            : percent < 65
                ? Operation.TOP_PAYEES
                : percent < 85 ? Operation.REACH : Operation.RINGS;
    long id = graph.accountId(account);
    if (windowed) {
      add(schedule, stream, operation.windowed(), id, since(Period.RECENT));
    } else if (operation == Operation.TOP_PAYEES) {
      add(schedule, stream, operation, id, since(Period.HALF_YEAR));
    } else {
      add(schedule, stream, operation, id);
    }
  }

  /** With locality, the last days are those before the clock's time. */
  private int since(Period lastDays) {
    return spec.locality() ? tsSeconds - lastDays.lengthSeconds() : lastDays.fromSeconds();
  }

  private void addWrite(Schedule schedule) {
    if (spec.locality() && random.nextInt(WRITES_PER_FLAG) == 0) {
      addFlagChange(schedule);
      return;
    }
    long account = amongActive() ? activeAccount() : random.nextLong(spec.accounts());
    long id = graph.accountId(account);
    int percent = random.nextInt(100);
    if (percent < 80) {
      long amount = 1 + random.nextLong(FraudGraph.MAX_AMOUNT_CENTS);
      long payee = graph.accountId(payeeOf(account));
      add(schedule, Traffic.WRITES, Operation.ADD_TRANSFER, id, payee, tsSeconds, amount);
    } else if (percent < 90) {
      add(schedule, Traffic.WRITES, Operation.USE_DEVICE, id, graph.deviceId(device()), tsSeconds);
    } else if (percent < 95) {
      add(schedule, Traffic.WRITES, Operation.SET_RISK, id, random.nextInt(FraudGraph.RISK_LEVELS));
    } else if (!forYears || !addDeletionOfOwn(schedule)) {
      addDeletion(schedule, account);
    }
  }

  /** Half of the changes take back an earlier one, so that flags are both set and cleared. */
  private void addFlagChange(Schedule schedule) {
    long account =
        !flipped.isEmpty() && random.nextBoolean() ? flipped.firstLong() : deviceSharer();
    boolean flips = !flipped.remove(account) && flipped.add(account);
    long value = graph.flagged(account) != flips ? 1 : 0;
    add(schedule, Traffic.WRITES, Operation.SET_FLAGGED, graph.accountId(account), value);
  }

  /**
   * An account whose flag the traversals of this moment read: it shares a device with one that they
   * start at. Once the generated uses have left the window, any active account is as likely.
   */
  private long deviceSharer() {
    for (int tries = 0; tries < 20; tries++) {
      long start = startAccount();
      graph.devicesOf(start, edges);
      long device = anyRecentEnd();
      if (device >= 0) {
        graph.usersOf(device, edges);
        long user = anyRecentEnd();
        if (user != start) {
          return user;
        }
      }
    }
    return activeAccount();
  }

  /** The far end of one of the listed edges that are in the window, or -1 if none is. */
  private long anyRecentEnd() {
    long chosen = -1;
    int recent = 0;
    for (int edge = 0; edge < edges.size(); edge++) {
      if (edges.tsSeconds(edge) >= since(Period.RECENT) && random.nextInt(++recent) == 0) {
        chosen = edges.far(edge);
      }
    }
    return chosen;
  }

  /** Deletes a generated transfer. One that was deleted before is looked for and not found. */
  private void addDeletion(Schedule schedule, long account) {
    graph.transfersFrom(account, edges);
    if (edges.size() > 0) {
      int edge = random.nextInt(edges.size());
      long id = graph.accountId(account);
      long payee = graph.accountId(edges.far(edge));
      add(schedule, Traffic.WRITES, Operation.DELETE_TRANSFER, id, payee, edges.tsSeconds(edge));
    }
  }

  /** Deletes a transfer of any age up to a year, unless that is older than this schedule. */
  private boolean addDeletionOfOwn(Schedule schedule) {
    double ageNanos = random.nextDouble(Period.YEAR.lengthSeconds()) / clock.speed() * 1e9;
    long addedNanos = dueNanos - Math.max(SETTLED_NANOS, (long) ageNanos);
    int request = addedNanos < 0 ? -1 : (int) ((double) addedNanos / dueNanos * schedule.size());
    while (request >= 0 && schedule.operation(request) != Operation.ADD_TRANSFER) {
      request--;
    }
    if (request >= 0) {
      long[] transfer = new long[Operation.DELETE_TRANSFER.parameters().size()];
      schedule.copyArguments(request, transfer);
      add(schedule, Traffic.WRITES, Operation.DELETE_TRANSFER, transfer);
    }
    return request >= 0;
  }

  private long payeeOf(long payer) {
    long payee;
    do {
      payee = amongActive() ? hotAccount() : random.nextLong(spec.accounts());
    } while (payee == payer);
    return payee;
  }

  /** Half are generated devices. The others come from as many again, which MERGE creates. */
  private long device() {
    boolean active = amongActive();
    long device = random.nextLong(active ? spec.activeDevices() : spec.devices());
    if (!random.nextBoolean()) {
      return spec.devices() + device;
    }
    return spec.locality() && active ? graph.popularDevice(POPULAR_SHARE_OF_USES, random) : device;
  }

  private boolean amongActive() {
    return !spec.locality() || random.nextDouble() < FraudGraph.ACTIVE_ONLY_SHARE;
  }

  private long startAccount() {
    return switch (mix.starts()) {
      case Starts.Reshuffled _ -> hotAccount();
      case Starts.Uniform _ -> activeAccount();
      case Starts.HotSet set -> memberOf(set);
    };
  }

  private long memberOf(Starts.HotSet set) {
    long size = Math.min(set.accounts(), spec.activeAccounts());
    long jumps = set.jumpsBy(startSeconds + (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos));
    long position = (jumps * size + new Zipf(size).next(random)) % spec.activeAccounts();
    return account(hotSets.apply(position));
  }

  private long hotAccount() {
    return account(accountsByRank.apply(zipf.next(random)));
  }

  private long activeAccount() {
    return account(random.nextLong(spec.activeAccounts()));
  }

  /** Counts from the first of the active accounts. */
  private long account(long position) {
    return (firstActive + position) % spec.accounts();
  }

  private void add(Schedule schedule, Traffic stream, Operation operation, long... arguments) {
    if (mix.operations().contains(operation)) {
      schedule.add(dueNanos, stream, operation, arguments);
    }
  }
}
