package keystone.verify.load;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import keystone.verify.record.Duty;
import keystone.verify.record.Event;
import keystone.verify.record.Event.Outcome;
import keystone.verify.record.Operation;
import keystone.verify.record.Operation.Audit.Way;
import keystone.verify.record.Promise;
import keystone.verify.record.Recorder;
import keystone.verify.record.Write;
import org.jspecify.annotations.Nullable;

/**
 * The client threads: each tied to one proxy, and others for scans, gauges, claims and long reads.
 */
public final class Workload {
  private static final Duration AFTER_ERROR = Duration.ofMillis(100);
  private static final Duration BETWEEN_SURVEYS = Duration.ofMillis(500);
  private static final Duration BETWEEN_READINGS = Duration.ofMillis(15);
  private static final Duration BETWEEN_COPIES = Duration.ofSeconds(10);
  private static final Duration BETWEEN_STOCKS = Duration.ofMillis(40);
  private static final Duration BETWEEN_LEASES = Duration.ofMillis(50);
  private static final Duration BETWEEN_CLAIMS = Duration.ofMillis(80);
  private static final Duration BETWEEN_REFORMS = Duration.ofSeconds(1);
  private static final Duration BETWEEN_DUTIES = Duration.ofMillis(250);
  private static final int SENDERS = 4;
  private static final int CLAIMANTS_PER_PROXY = 2;
  private static final int WRITES_FOR_PROGRESS = 5;
  private static final int READ_BACK_GROUPS = 16;

  /** A proxy that is stopping waits 20 s for its transactions. */
  private static final int PLANNED_READ_SECONDS = 15;

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Proxies proxies;
  private final Recorder recorder;
  private final Generator generator;
  private final Auditor auditor;
  private final Warehouse warehouse;
  private final BadgeOffice badges;
  private final PostOffice post;
  private final Roster roster;
  private final int clients;
  private final AtomicLongArray acknowledged;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;
  private volatile @Nullable Write lastKeyed;

  public Workload(Proxies proxies, Recorder recorder, long seed, int clients) {
    this.proxies = proxies;
    this.recorder = recorder;
    this.generator = new Generator(seed);
    this.auditor = new Auditor(seed, generator);
    this.warehouse = new Warehouse(proxies, seed);
    this.badges = new BadgeOffice(proxies, seed);
    this.post = new PostOffice(seed);
    this.roster = new Roster(seed);
    this.clients = clients;
    this.acknowledged = new AtomicLongArray(clients);
  }

  /** Starts the load. Clients work in bursts, which collide more than an even pace would. */
  public void start(int perSecond, boolean indexes, boolean onlyPlanned) {
    proxies.setUp();
    if (onlyPlanned) {
      recorder.add(new Event.OnlyPlanned());
    }
    int longest = onlyPlanned ? PLANNED_READ_SECONDS : Integer.MAX_VALUE;
    long gapNanos = Duration.ofSeconds(clients).toNanos() / perSecond;
    for (int i = 0; i < clients; i++) {
      int client = i;
      spawn(() -> work(client, gapNanos));
    }
    spawn(() -> survey(indexes));
    spawn(this::changeConstraints);
    for (int i = 0; i < proxies.count(); i++) {
      int proxy = i;
      spawn(() -> repeat(proxy, auditor::nextOnGauges, BETWEEN_READINGS));
      spawn(() -> repeat(proxy, auditor::nextOnLeases, BETWEEN_LEASES));
      for (int rival = 0; rival < CLAIMANTS_PER_PROXY; rival++) {
        spawn(() -> repeat(proxy, auditor::nextClaim, BETWEEN_CLAIMS));
        spawn(() -> repeat(proxy, badges::next, BETWEEN_CLAIMS));
      }
      spawn(() -> repeat(proxy, () -> auditor.nextLongRead(longest), BETWEEN_SURVEYS));
    }
  }

  /**
   * Copies in each way in turn until the load stops, and after that if any has yet to work. The
   * follower's turn is skipped until there is one.
   */
  public void startCopies(Proxies.Copies copies, BooleanSupplier hasFollower) {
    spawn(() -> {
      List<Way> ways = List.of(Way.EXPORTED, Way.REPLAYED, Way.RESTORED, Way.FOLLOWED);
      Set<Way> missing = EnumSet.copyOf(ways);
      boolean last = false;
      while (!last && !(stopped && missing.isEmpty())) {
        last = stopped;
        for (Way way : ways) {
          if (way == Way.FOLLOWED && !hasFollower.getAsBoolean()) {
            continue;
          }
          Thread.sleep(BETWEEN_COPIES);
          List<Operation> others = way != Way.EXPORTED ? onRestored() : List.of();
          if (proxies.sendToCopy(copies, auditor.nextCopy(way), others).outcome() == Outcome.DONE) {
            missing.remove(way);
          }
        }
      }
      recorder.observe(Promise.COVERAGE, missing.isEmpty(), "no copy was " + missing);
    });
  }

  /** A backup also holds the indexes' files, and the idempotency keys. */
  private List<Operation> onRestored() {
    List<Operation> operations = new ArrayList<>(auditor.nextLookups());
    operations.add(badges.inspection(true));
    Write keyed = lastKeyed;
    if (keyed != null) {
      operations.add(new Operation.Repeat(keyed));
    }
    return operations;
  }

  /** Changes the catalog in every way, beside writes that stay open and within writes. */
  public void startParcels() {
    proxies.setUp(ParcelStatements.SET_UP);
    for (int i = 0; i < SENDERS; i++) {
      int sender = i;
      spawn(() ->
          repeat(sender / 2 % proxies.count(), () -> post.nextParcel(sender), BETWEEN_CLAIMS));
    }
    spawn(() -> repeat(0, post::nextReform, BETWEEN_REFORMS));
    spawn(() -> repeat(0, post::nextRetention, BETWEEN_CLAIMS));
    spawn(() -> repeat(proxies.count() - 1, post::nextTrace, BETWEEN_READINGS));
  }

  /** Adds serializable transactions, which need format level 3. */
  public void startDuties() {
    for (int i = 0; i < SENDERS; i++) {
      int proxy = i % proxies.count();
      spawn(() -> repeat(proxy, () -> onTheBeat(roster.nextDuty()), Duration.ZERO));
    }
    spawn(() -> repeat(0, roster::nextInspection, BETWEEN_CLAIMS));
  }

  /** Holds it back until all such clients go together. */
  private static Operation onTheBeat(Operation operation) {
    long gapNanos = BETWEEN_DUTIES.toNanos();
    LockSupport.parkNanos(gapNanos - Math.floorMod(System.nanoTime(), gapNanos));
    return operation;
  }

  /** Imports until the load stops, and after that until one has worked. */
  public void startImports(Proxies.Imports imports) {
    spawn(() -> {
      boolean worked = false;
      for (int spare = 10; !stopped || (!worked && spare-- > 0); Thread.sleep(BETWEEN_SURVEYS)) {
        worked |= warehouse.importOne(imports);
      }
      recorder.observe(Promise.COVERAGE, worked, "no import worked");
    });
    for (int i = 0; i < proxies.count(); i++) {
      int proxy = i;
      spawn(() -> repeat(proxy, warehouse::nextStock, BETWEEN_STOCKS));
    }
  }

  /** Waits until every client has had several more writes acknowledged, and says whether it had. */
  public boolean awaitProgress(Instant deadline) throws InterruptedException {
    long[] before = IntStream.range(0, clients).mapToLong(acknowledged::get).toArray();
    for (int client = 0; client < clients; client++) {
      while (acknowledged.get(client) < before[client] + WRITES_FOR_PROGRESS) {
        if (Instant.now().isAfter(deadline)) {
          return false;
        }
        Thread.sleep(50);
      }
    }
    return true;
  }

  public long acknowledgedWrites() {
    return IntStream.range(0, clients).mapToLong(acknowledged::get).sum();
  }

  public void stop() throws InterruptedException {
    stopped = true;
    proxies.hurry();
    join();
  }

  /** Reads every group again, and takes a census. Gives up on a read that fails for too long. */
  public void readBack(Duration patience) throws InterruptedException {
    recorder.add(new Event.ReadBack());
    AtomicInteger next = new AtomicInteger();
    int groups = generator.groups();
    for (int i = 0; i < clients; i++) {
      spawn(() -> {
        int from;
        while ((from = next.getAndAdd(READ_BACK_GROUPS)) < groups) {
          var batch = IntStream.range(from, Math.min(groups, from + READ_BACK_GROUPS));
          if (!insist(
              new Operation.Read(batch.boxed().toList(), Operation.Read.Form.AUTO_COMMIT),
              patience)) {
            return;
          }
        }
      });
    }
    join();
    boolean counted = true;
    for (int lot : warehouse.lots()) {
      counted = counted && insist(new Operation.Stock(List.of(lot)), patience);
    }
    recorder.observe(Promise.COVERAGE, counted, "the last stocktaking");
    boolean inspected = true;
    for (int shift = 0; shift < roster.shifts(); shift++) {
      inspected = inspected && insist(new Duty.InspectShift(shift), patience);
    }
    recorder.observe(Promise.COVERAGE, inspected, "the last inspection of the rotas");
    recorder.observe(Promise.COVERAGE, insist(new Operation.Census(), patience), "the last census");
  }

  private void work(int client, long gapNanos) throws InterruptedException {
    while (!stopped) {
      long start = System.nanoTime();
      Operation operation = generator.next();
      Event.Reply reply = proxies.send(client % proxies.count(), operation);
      if (operation instanceof Write write) {
        repeatIfKeyed(client, write, reply);
        if (reply.outcome() == Outcome.DONE) {
          acknowledged.incrementAndGet(client);
        } else if (write.kind() == Write.Kind.FOUND) {
          generator.abandon(write.group());
        }
      }
      if (!reply.error().isEmpty() && !reply.error().startsWith("Neo.TransientError.Transaction")) {
        Thread.sleep(AFTER_ERROR);
      }
      long nextBeat = start - Math.floorMod(start, gapNanos) + gapNanos;
      Thread.sleep(Duration.ofNanos(nextBeat - System.nanoTime()));
    }
  }

  private void repeat(int proxy, Supplier<Operation> next, Duration rest)
      throws InterruptedException {
    while (!stopped) {
      boolean failed = !proxies.send(proxy, next.get()).error().isEmpty();
      Thread.sleep(failed ? rest.plus(AFTER_ERROR) : rest);
    }
  }

  /** Goes to the next proxy, while the first may still be deciding. */
  private void repeatIfKeyed(int client, Write write, Event.Reply reply)
      throws InterruptedException {
    boolean mayHaveApplied =
        reply.outcome() == Outcome.UNKNOWN
            || (reply.outcome() == Outcome.DONE
                && !reply.results().getOrDefault(Event.Step.SAW, List.of()).isEmpty());
    if (write.mode() == Write.Mode.KEYED && mayHaveApplied) {
      if (reply.outcome() == Outcome.DONE && write.kind() == Write.Kind.APPEND) {
        lastKeyed = write;
      }
      proxies.send((client + 1) % proxies.count(), new Operation.Repeat(write));
    }
  }

  /** Rests at least as long as it works, so that scans of a grown graph don't take over. */
  private void survey(boolean indexes) throws InterruptedException {
    for (int turn = 0; !stopped; turn++) {
      long start = System.nanoTime();
      proxies.send(turn % proxies.count(), generator.nextSurvey(indexes));
      long restNanos = Math.min(System.nanoTime() - start, Duration.ofSeconds(5).toNanos());
      Thread.sleep(BETWEEN_SURVEYS.plusNanos(restNanos));
    }
  }

  private void changeConstraints() throws InterruptedException {
    for (int turn = 0; !stopped; turn++) {
      badges.changeConstraint(turn % proxies.count());
      Thread.sleep(BETWEEN_SURVEYS);
    }
  }

  private boolean insist(Operation operation, Duration patience) throws InterruptedException {
    Instant deadline = Instant.now().plus(patience);
    for (int turn = operation.hashCode() & 0xffff; Instant.now().isBefore(deadline); turn++) {
      if (proxies.send(turn % proxies.count(), operation).outcome() == Outcome.DONE) {
        return true;
      }
      Thread.sleep(AFTER_ERROR);
    }
    return false;
  }

  private void spawn(Task task) {
    Runnable guarded =
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            recorder.observe(Promise.COVERAGE, false, "a client ended with " + e);
          }
        };
    threads.add(Thread.ofPlatform().daemon().start(guarded));
  }

  private void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    threads.clear();
  }
}
