package keystone.bench.control;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import keystone.directory.client.CommitOutcome;
import keystone.directory.client.ProxySession;
import keystone.directory.client.ReadVersion;
import keystone.model.TransactionId;
import keystone.runtime.Loop;
import keystone.wire.directory.LogPosition;

/**
 * A real session with open-loop traffic and no queries. A write takes a version, spends a while as
 * if preparing, commits, and finishes once its outcomes would have been synced. It passes on the
 * log positions of its replicas both times. Every version is checked to hold the commits that any
 * stand-in had been told of when it was asked for.
 */
final class StandInProxy {
  private static final long STEP_NANOS = MICROSECONDS.toNanos(500);
  private static final long STORAGE_NANOS = MILLISECONDS.toNanos(2);

  /** Otherwise commits would come in step with the ticks, and hide their wait for one. */
  private static final long PREPARE_SPREAD_NANOS = MILLISECONDS.toNanos(12);

  /** Outcomes wait for company on their way to the replicas (W5), so they end out of order. */
  private static final long OUTCOME_SPREAD_NANOS = MILLISECONDS.toNanos(20);

  /** Each end of an edge has three. */
  private static final int REPLICAS_PER_WRITE = 6;

  private record Waiting(long dueNanos, TransactionId id) {}

  private final Loop loop;
  private final ProxySession session;
  private final Meters meters;
  private final HollowLogs logs;
  private final AtomicLong acknowledged;
  private final double readsPerSecond;
  private final double writesPerSecond;
  private final PriorityQueue<Waiting> preparing =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNanos));
  private final PriorityQueue<Waiting> finishing =
      new PriorityQueue<>(Comparator.comparingLong(Waiting::dueNanos));
  private long nextArrivalNanos;
  private long sequenceSession;
  private long sequence;

  StandInProxy(
      Loop loop,
      ProxySession session,
      Meters meters,
      HollowLogs logs,
      AtomicLong acknowledged,
      double readsPerSecond,
      double writesPerSecond) {
    this.loop = loop;
    this.session = session;
    this.meters = meters;
    this.logs = logs;
    this.acknowledged = acknowledged;
    this.readsPerSecond = readsPerSecond;
    this.writesPerSecond = writesPerSecond;
  }

  /** Call it on the loop. */
  void start() {
    session.nextVersion(_ -> {
      nextArrivalNanos = loop.nowNanos();
      if (readsPerSecond + writesPerSecond > 0) {
        step();
      }
    });
  }

  private void step() {
    long now = loop.nowNanos();
    double rate = readsPerSecond + writesPerSecond;
    long mustSee = acknowledged.get();
    for (;
        nextArrivalNanos - now <= 0;
        nextArrivalNanos += (long) (loop.random().nextExponential() * 1e9 / rate)) {
      long startNanos = nextArrivalNanos;
      // As from a large pool, whose connections are mostly idle.
      loop.pacer().requested(0, Long.MAX_VALUE);
      boolean writes = loop.random().nextDouble() * rate < writesPerSecond;
      session.nextVersion(version -> begin(version, mustSee, startNanos, writes));
    }
    while (!preparing.isEmpty() && preparing.peek().dueNanos - now <= 0) {
      Waiting write = preparing.remove();
      passOnPositions(write);
      session.commit(write.id, 0, List.of(), outcome -> decided(write, now, outcome));
    }
    while (!finishing.isEmpty() && finishing.peek().dueNanos - now <= 0) {
      Waiting write = finishing.remove();
      passOnPositions(write);
      session.finished(write.id);
    }
    loop.schedule(loop.pacer().turnAtOrAfter(now + STEP_NANOS) - loop.nowNanos(), this::step);
  }

  private void passOnPositions(Waiting write) {
    // Hollow nodes start once each, so their incarnations count from 1.
    int nodes = session.latest().image().nodes().size();
    List<LogPosition> positions = new ArrayList<>(REPLICAS_PER_WRITE);
    for (int i = 0; i < REPLICAS_PER_WRITE; i++) {
      positions.add(logs.position(1 + loop.random().nextInt(nodes), write.dueNanos));
    }
    session.replicated(positions);
  }

  private void begin(ReadVersion version, long mustSee, long startNanos, boolean writes) {
    if (version.version() < mustSee) {
      throw new AssertionError(
          "version " + version.version() + " lacks the acknowledged commit at " + mustSee);
    }
    long now = loop.nowNanos();
    meters.versionNanos.recordValue(now - startNanos);
    if (version.session() != sequenceSession) {
      sequenceSession = version.session();
      sequence = 0;
    }
    if (writes) {
      long delayNanos = STORAGE_NANOS + loop.random().nextLong(PREPARE_SPREAD_NANOS);
      preparing.add(new Waiting(now + delayNanos, new TransactionId(sequenceSession, ++sequence)));
    }
  }

  private void decided(Waiting write, long askedNanos, CommitOutcome outcome) {
    meters.commitNanos.recordValue(loop.nowNanos() - askedNanos);
    if (outcome instanceof CommitOutcome.Committed(long version)) {
      if (version > acknowledged.get()) {
        acknowledged.accumulateAndGet(version, Math::max);
      }
      meters.commits.increment();
    } else {
      meters.aborts.increment();
    }
    long delayNanos = STORAGE_NANOS + loop.random().nextLong(OUTCOME_SPREAD_NANOS);
    finishing.add(new Waiting(loop.nowNanos() + delayNanos, write.id));
  }
}
