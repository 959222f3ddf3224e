package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.node.bucket.BucketWatch;
import keystone.node.history.Spills;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.Agenda;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.store.job.JobKind;
import keystone.wire.storage.AppendReply;
import org.jspecify.annotations.Nullable;

/**
 * Starts the flushes of this node's primaries (F1), and offers them to the queues of background
 * jobs. Flushes go by memory and log pressure, longest log first. Call it on the node's loop only.
 */
public final class Jobs {

  private static final int MAX_FLUSHES = 256;

  /** Past this, writers are told not to wait for the room that a flush would make (W14). */
  private static final int STALLED_FLUSH_TICKS = 20;

  /**
   * A backup or an erasure has every partition flushed. All at once, that would starve the queries.
   */
  private static final int BACKUP_FLUSH_TICKS = 60;

  /** A process's first flushes run uncompiled, so they come early, while they are small. */
  private static final int REHEARSALS = 100;

  private static final int TICKS_A_REHEARSAL = 3;
  private static final double REHEARSE_ABOVE_SHARE = 1.0 / 128;

  /** A queue that is always being emptied is not flushed for its deletes more often than this. */
  private static final long DELETES_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long HELD_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Comparator<Term> LONGEST_LOG_FIRST =
      Comparator.comparingInt(term -> -logBytes(term));

  private final NodeParts node;
  private final NodeAgent agent;
  private final Primaries primaries;

  private final BucketWatch bucket;
  private final JobRunner runner;
  private final List<BackgroundQueue> queues;
  private @Nullable Term[] terms = new Term[0];
  private final FlushHorizon horizon;
  private final Pins pins;
  private final Spills spills;
  private final RunningJobs running = new RunningJobs();
  private final FlushBacklog turns = new FlushBacklog();
  private final Sweeps sweeps;
  private final PlanBasis basis = new PlanBasis();
  private final Agenda agenda;

  /** Its clock is the start of the history. */
  private final Agenda keptImports;

  private long ticks;
  private long flushThrough;
  private long flushCount;

  /** Since the last tick. Those that wait for their turn then no longer count as stalled. */
  private boolean hasFlushed;

  public Jobs(
      NodeParts node,
      NodeAgent agent,
      Primaries primaries,
      Garbage garbage,
      BucketWatch bucket,
      FlushHorizon horizon,
      Pins pins,
      Spills spills) {
    this.spills = spills;
    this.pins = pins;
    this.horizon = horizon;
    this.node = node;
    this.agent = agent;
    this.primaries = primaries;

    this.bucket = bucket;
    agenda = node.replicas().agendas().add("jobs", this::dueAtNanos);
    keptImports =
        node.replicas().agendas().addIgnoringWrites("kept imports", this::firstKeptImport);
    this.sweeps = new Sweeps(node, agent, garbage, running, spills::bounds);
    runner = new JobRunner(node, garbage, bucket, running, sweeps);
    queues =
        JobKind.BACKGROUND.stream().map(kind -> new BackgroundQueue(kind, node, runner)).toList();
  }

  public long flushCount() {
    return flushCount;
  }

  public long mergeCount() {
    return queues.stream().mapToLong(BackgroundQueue::endedCount).sum();
  }

  /** Has every partition flushed through a version, and looks again for merges that are due. */
  void flushThrough(long version) {
    flushThrough = Math.max(flushThrough, version);
    basis.planAgain();
  }

  RunningJobs running() {
    return running;
  }

  Sweeps sweeps() {
    return sweeps;
  }

  /** The jobs that are set aside, each with its cause. */
  public List<String> setAside() {
    return Stream.of(terms)
        .flatMap(Stream::ofNullable)
        .filter(term -> term.primary.isInOffice())
        .flatMap(term -> Stream.of(JobKind.values()).map(term::failures))
        .flatMap(failures -> Stream.ofNullable(failures.setAside()))
        .toList();
  }

  /** Starts the jobs that are due, if the bucket is known to be this cluster's now. */
  public void tick() {
    boolean bucketLeased = bucket.permitsWrites();
    flushThrough = Math.max(flushThrough, spills.bounds().inheritedAt());
    if (terms.length == 0) {
      terms = new Term[node.replicas().count()];
    }
    long now = node.loop().nowNanos();
    List<Term> toFlush = new ArrayList<>();
    List<Term> awaited = new ArrayList<>();
    List<Term> backlog = new ArrayList<>();
    boolean rehearses =
        flushCount < REHEARSALS
            && ++ticks % TICKS_A_REHEARSAL == 0
            && node.pressure().usedShare() > REHEARSE_ABOVE_SHARE;
    int led = primaries.count();
    boolean stalled = false;
    int flushes = 0;
    long flushingBytes = 0;
    List<Term> ready = new ArrayList<>();
    for (int partition : keptImports.due(spills.bounds().start())) {
      spills.releaseImports(primaries.inOffice(partition));
    }
    for (int partition : dueTerms(now)) {
      Term term = termOf(partition, now);
      if (term == null) {
        continue;
      }
      term.review(now);
      pins.releaseEnded(term.primary);
      boolean heldUp = !bucketLeased || !term.failures(JobKind.FLUSH).mayStart(now);
      term.owedFlushTicks =
          term.flushing || ((heldUp || term.owedFlushTicks > 0) && needsFlush(term, now))
              ? term.owedFlushTicks + 1
              : 0;
      stalled = stalled || term.owedFlushTicks > STALLED_FLUSH_TICKS;

      boolean installed = term.primary.copy().uninstalled().isEmpty();
      term.flushingBytes = term.flushing || !installed ? term.flushingBytes : 0;
      flushes += term.flushing && !term.proving ? 1 : 0;
      flushingBytes += term.proving ? 0 : term.flushingBytes;
      if (bucketLeased && term.mayStartJobs()) {
        boolean mayFlush = mayFlush(term, now);
        if (mayFlush && needsFlush(term, now)) {
          (!isBacklogThatCanWait(term) ? toFlush : isAwaited(term) ? awaited : backlog).add(term);
        } else if (mayFlush && (isAwaited(term) || term.isFlushOverdue(now))) {
          awaited.add(term);
        }
        ready.add(term);
      }
    }
    toFlush.addAll(
        awaited.subList(0, Math.min(awaited.size(), Math.ceilDiv(led, BACKUP_FLUSH_TICKS))));
    backlog.sort(LONGEST_LOG_FIRST);
    toFlush.addAll(turns.next(backlog, led, bucket.isOutOfReach()));
    if (hasFlushed) {
      hasFlushed = false;
      backlog.forEach(term -> term.owedFlushTicks = 0);
    }
    if (rehearses && bucketLeased && toFlush.isEmpty()) {
      longestToRehearse(now).ifPresent(toFlush::add);
    }
    startFlushes(toFlush, flushes, flushingBytes);
    primaries.setFlushesStalled(stalled);
    sweeps.tick();
    queues.forEach(queue -> queue.offer(ready, led));
  }

  private int[] dueTerms(long now) {
    basis.follow(catalog());
    agenda.dependOn(List.of(basis.serial(), flushThrough, pins.changes()));
    int askedAboveBytes = primaries.leastFlushAboveBytes();
    if (askedAboveBytes != AppendReply.NO_PRESSURE) {
      node.replicas()
          .written()
          .filter(replica -> replica.flushableBytes() > askedAboveBytes)
          .forEach(replica -> agenda.wake(replica.partition()));
    }
    return agenda.due(now);
  }

  private long dueAtNanos(int partition) {
    Primary primary = primaries.get(partition);
    Term term = terms[partition];
    if (term == null || !term.primary.equals(primary)) {
      return Agenda.nowIf(term != null || primary != null);
    }
    boolean asked =
        needsFlush(term, node.loop().nowNanos())
            || isAwaited(term)
            || pins.hasEndedIn(term.primary.copy().latestManifest());
    return asked ? Agenda.NOW : term.dueAtNanos();
  }

  private long firstKeptImport(int partition) {
    Primary primary = primaries.get(partition);
    return primary == null
        ? Agenda.NEVER
        : primary.copy().latestManifest().history().firstImportVersion();
  }

  private Optional<Term> longestToRehearse(long now) {
    Optional<Term> longest =
        node.replicas()
            .written()
            .map(Replica::partition)
            .flatMap(partition -> Stream.ofNullable(terms[partition]))
            .filter(term -> term.mayStartJobs() && mayFlush(term, now) && mayCutLog(term))
            .filter(term -> !needsFlush(term, now))
            .max(Comparator.comparingInt(Jobs::logBytes));
    longest.ifPresent(term -> agenda.wake(term.primary.partition()));
    return longest;
  }

  private static boolean mayFlush(Term term, long now) {
    return !term.flushing && term.failures(JobKind.FLUSH).mayStart(now);
  }

  private @Nullable Term termOf(int partition, long now) {
    Primary primary = primaries.get(partition);
    Term known = terms[partition];
    if (primary == null || known == null || !known.primary.equals(primary)) {
      terms[partition] = primary == null ? null : begin(primary, now);
      if (known != null) {
        sweeps.termEnded(known.primary);
      }
    }
    return terms[partition];
  }

  private Term begin(Primary primary, long now) {
    Term term = new Term(primary, basis, now);
    term.owesSweep = !sweeps.wasHandedOver(primary);
    sweeps.termBegan(primary);
    return term;
  }

  private static int logBytes(Term term) {
    return term.primary.copy().flushableBytes();
  }

  /** A flush that could wait must not cut from the log what a replica that is away has missed. */
  private boolean mayCutLog(Term term) {
    return agent.image().isSettled(term.primary.placement());
  }

  /** After an outage every flush is due at once. While there is room, they take turns. */
  private boolean isBacklogThatCanWait(Term term) {
    return turns.givesTurns()
        && (node.replicas().swappedBytes() > 0
            || !(node.pressure().isHigh() || term.primary.isFull()))
        && !node.pressure().isNearlyOutOfRoom()
        && !node.pressure().isRoomWanted()
        && logBytes(term) <= node.settings().partitionLogBytes();
  }

  /**
   * Whether a flush that an outage held up would cut only a small part of its log. Every replica
   * would copy the rest, for all such partitions at once, just before the next flush takes it.
   */
  private boolean isOutgrown(Term term, long startNanos) {
    return node.loop().nowNanos() - startNanos > HELD_UP_NANOS
        && logBytes(term) > 2 * term.flushingBytes
        && isBacklogThatCanWait(term)
        && !isAwaited(term);
  }

  private boolean isAwaited(Term term) {
    return isWantedBy(term, Long.MAX_VALUE)
        || pins.isAwaitedAfter(term.primary.copy().data().manifest());
  }

  /** Whether a flush at a version would pass one that an erasure or an expiry waits for. */
  private boolean isWantedBy(Term term, long version) {
    long flushed = term.primary.copy().data().manifest().version();
    return (flushed < flushThrough && flushThrough <= version)
        || (flushed < term.expiryVersion && term.expiryVersion <= version);
  }

  private boolean needsFlush(Term term, long now) {
    Primary primary = term.primary;
    Copy copy = primary.copy();
    return copy.flushableBytes()
            > Math.min(node.settings().partitionLogBytes(), primary.flushAboveBytes())
        || (term.failures(JobKind.FLUSH).hasFailed()
            && primary.flushAboveBytes() != AppendReply.NO_PRESSURE
            && primary.hasCommitsThrough(Long.MAX_VALUE))
        || copy.data().hasCrowdedVertex()
        || (now - term.flushedAtNanos > DELETES_GAP_NANOS && copy.data().hasCostlyDeletes())
        || copy.importVersion() > copy.data().manifest().version();
  }

  private void startFlushes(List<Term> wanted, int runningFlushes, long runningBytes) {
    wanted.sort(LONGEST_LOG_FIRST);
    int flushes = runningFlushes;
    long bytes = runningBytes;
    for (Term term : wanted) {
      boolean hurry = node.pressure().isHigh() || term.primary.isFull();
      long boundBytes = node.settings().unflushedBytes() / 16;
      if (flushes < MAX_FLUSHES && (flushes < 2 || bytes < boundBytes) && flush(term, hurry)) {
        flushes++;
        bytes += term.flushingBytes;
      }
    }
  }

  /** F1: a pending transaction commits above its snapshot, so none can commit at or below F. */
  private boolean flush(Term term, boolean hurry) {
    Primary primary = term.primary;
    Copy copy = primary.copy();
    long reach =
        horizon.reach(
            node.pressure().isNearlyFull()
                || primary.isFull()
                || copy.flushableBytes() > 3L * node.settings().partitionLogBytes());
    for (Copy.Pending pending : copy.pending().values()) {
      reach = Math.min(reach, pending.snapshot());
    }
    long version =
        isAwaited(term) || copy.hasUnsettledImport() ? reach : spills.cheapestEnd(primary, reach);
    boolean worthIt =
        primary.isWorthFlushingAt(version)
            || (hurry && primary.hasCommitsThrough(version))
            || pins.isAwaitedBetween(copy.data().manifest(), version)
            || isWantedBy(term, version);
    if (version <= copy.data().manifest().version() || !worthIt) {
      return false;
    }
    primary.floor().raise(Math.min(version, horizon.reach(false)));
    term.flushing = true;
    term.flushingBytes = copy.flushableBytes();
    long startNanos = node.loop().nowNanos();
    runner.run(
        term,
        JobKind.FLUSH,
        bucket::confirm,
        prefix ->
            spills
                .beside(
                    node.store().flush(copy.data(), version, pins.versions(), prefix, catalog()),
                    copy,
                    version)
                .whenCompleteAsync((_, _) -> term.proving = true, node.loop()),
        () -> !isOutgrown(term, startNanos),
        () -> {
          term.flushing = false;
          term.proving = false;
          if (!copy.uninstalled().isEmpty()) {
            term.owedFlushTicks = 0;
            hasFlushed = true;
          }
          term.flushedAtNanos = node.loop().nowNanos();
          primary.setUnflushable(term.failures(JobKind.FLUSH).setAside() != null);
          flushCount++;
        });
    return true;
  }

  private Catalog catalog() {
    return agent.image().catalog();
  }
}
