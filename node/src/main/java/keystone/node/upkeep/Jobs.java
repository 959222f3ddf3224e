package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import keystone.directory.client.NodeAgent;
import keystone.model.catalog.Catalog;
import keystone.node.bucket.BucketWatch;
import keystone.node.primary.Primaries;
import keystone.node.primary.Primary;
import keystone.node.replica.Copy;
import keystone.node.replica.NodeParts;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts flushes and merges for this node's primaries, and logs the manifests that they give (F1,
 * F2). The store does the work, and also builds index files in its merges.
 *
 * <p>Flushes go by memory and log pressure, longest log first. A job that outlives its term is
 * thrown away (P4). Call it on the node's loop only.
 */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
  private static final int MAX_FLUSHES = 256;

  /**
   * A backup or an erasure has every partition flushed. All at once, that would starve the queries.
   */
  private static final int BACKUP_FLUSH_TICKS = 60;

  /** A process's first flushes run uncompiled, so they come early, while they are small. */
  private static final int REHEARSALS = 100;

  private static final int TICKS_A_REHEARSAL = 3;
  private static final double REHEARSE_ABOVE_SHARE = 1.0 / 128;

  /** Small merges mostly wait for the blob store, so more of them may run at once. */
  private static final int MAX_MERGES = 12;

  private static final int MAX_LARGE_MERGES = 4;
  private static final long WARNING_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A queue that is always being emptied is not flushed for its deletes more often than this. */
  private static final long DELETES_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeParts node;
  private final NodeAgent agent;
  private final Primaries primaries;
  private final Garbage garbage;
  private final BucketWatch bucket;
  private final List<Term> mergeQueue = new ArrayList<>();
  private @Nullable Term[] terms = new Term[0];
  private final FlushHorizon horizon;
  private final Pins pins;
  private final RunningJobs running = new RunningJobs();
  private final Sweeps sweeps;
  private long ticks;
  private long flushThrough;
  private int merges;
  private long mergingBytes;
  private long flushCount;
  private long mergeCount;
  private long lastWarningNanos;

  /** The jobs of one primary. */
  private static final class Term {
    final Primary primary;
    boolean hasRunJobs;
    boolean flushing;
    // Its flush has uploaded, and only waits for its proof, so it leaves room for another.
    boolean proving;
    boolean merging;
    // The log's size when its flush began, until that flush is installed.
    int flushingBytes;
    long flushedAtNanos;
    // The cutoffs of this version are wanted for a merge.
    long expiryVersion;
    final JobFailures flushFailures;
    final JobFailures mergeFailures;
    // Apart from those of merges, which an index that cannot be built must not hold up.
    final JobFailures indexFailures;
    boolean owesIndexFiles;
    // What was last found to need no merge.
    @Nullable Manifest settledManifest;
    long settledCatalog;

    Term(Primary primary, long nowNanos) {
      this.primary = primary;
      this.flushedAtNanos = nowNanos;
      flushFailures = new JobFailures("the flush of partition " + primary.partition(), nowNanos);
      mergeFailures = new JobFailures("a merge of partition " + primary.partition(), nowNanos);
      indexFailures =
          new JobFailures("an index build of partition " + primary.partition(), nowNanos);
    }
  }

  public Jobs(
      NodeParts node,
      NodeAgent agent,
      Primaries primaries,
      Garbage garbage,
      BucketWatch bucket,
      FlushHorizon horizon,
      Pins pins) {
    this.pins = pins;
    this.horizon = horizon;
    this.node = node;
    this.agent = agent;
    this.primaries = primaries;
    this.garbage = garbage;
    this.bucket = bucket;
    this.sweeps = new Sweeps(node, agent, garbage, running);
    this.lastWarningNanos = node.loop().nowNanos() - WARNING_GAP_NANOS;
  }

  public long flushCount() {
    return flushCount;
  }

  public long mergeCount() {
    return mergeCount;
  }

  /** Has every partition flushed through a version, and looks again for merges that are due. */
  void flushThrough(long version) {
    flushThrough = Math.max(flushThrough, version);
    Stream.of(terms).flatMap(Stream::ofNullable).forEach(term -> term.settledManifest = null);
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
        .flatMap(term -> Stream.of(term.flushFailures, term.mergeFailures, term.indexFailures))
        .flatMap(failures -> Stream.ofNullable(failures.setAside()))
        .toList();
  }

  /** Starts the jobs that are due, if the bucket is known to be this cluster's now. */
  public void tick() {
    boolean bucketProven = bucket.permitsWrites();
    if (terms.length == 0) {
      terms = new Term[node.replicas().count()];
    }
    long now = node.loop().nowNanos();
    List<Term> toFlush = new ArrayList<>();
    List<Term> awaited = new ArrayList<>();
    boolean rehearses =
        flushCount < REHEARSALS
            && ++ticks % TICKS_A_REHEARSAL == 0
            && node.pressure().usedShare() > REHEARSE_ABOVE_SHARE;
    Term longest = null;
    int led = 0;
    int flushes = 0;
    long flushingBytes = 0;
    mergeQueue.clear();
    for (int partition = 0; partition < terms.length; partition++) {
      Term term = termOf(partition, now);
      if (term == null) {
        continue;
      }
      led++;
      pins.releaseEnded(term.primary);
      boolean installed = term.primary.copy().uninstalled().isEmpty();
      term.flushingBytes = term.flushing || !installed ? term.flushingBytes : 0;
      flushes += term.flushing && !term.proving ? 1 : 0;
      flushingBytes += term.proving ? 0 : term.flushingBytes;
      if (bucketProven && mayStart(term)) {
        boolean mayFlush = !term.flushing && term.flushFailures.mayStart(now);
        if (mayFlush && needsFlush(term, now)) {
          toFlush.add(term);
        } else if (mayFlush && isAwaited(term)) {
          awaited.add(term);
        } else if (mayFlush
            && rehearses
            // It could wait, and would cut from the log what a replica that is away has missed.
            && agent.image().isSettled(term.primary.placement())
            && (longest == null || logBytes(term) > logBytes(longest))) {
          longest = term;
        }
        if (!term.merging && term.mergeFailures.mayStart(now) && !isSettled(term, now)) {
          mergeQueue.add(term);
        }
      }
    }
    toFlush.addAll(
        awaited.subList(0, Math.min(awaited.size(), Math.ceilDiv(led, BACKUP_FLUSH_TICKS))));
    if (longest != null && toFlush.isEmpty()) {
      toFlush.add(longest);
    }
    startFlushes(toFlush, flushes, flushingBytes);
    sweeps.tick();
    // Those with the most segments are taken first, from the end.
    mergeQueue.sort(
        Comparator.comparingInt(term -> term.primary.copy().data().manifest().segments().size()));
    startMerges();
  }

  private @Nullable Term termOf(int partition, long now) {
    Primary primary = primaries.get(partition);
    Term known = terms[partition];
    if (primary == null || known == null || !known.primary.equals(primary)) {
      terms[partition] = primary == null ? null : new Term(primary, now);
      if (primary != null) {
        sweeps.termBegan(primary);
      }
    }
    return terms[partition];
  }

  private static boolean mayStart(Term term) {
    return term.primary.copy().uninstalled().isEmpty() && term.primary.isEstablished();
  }

  private static int logBytes(Term term) {
    return term.primary.copy().flushableBytes();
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
        || copy.data().hasCrowdedVertex()
        || (now - term.flushedAtNanos > DELETES_GAP_NANOS && copy.data().hasCostlyDeletes())
        || copy.importVersion() > copy.data().manifest().version();
  }

  private void startFlushes(List<Term> wanted, int runningFlushes, long runningBytes) {
    wanted.sort(Comparator.comparingInt(term -> -logBytes(term)));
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
    long version = reach;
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
    run(
        term,
        term.flushFailures,
        prefix ->
            node.store()
                .flush(copy.data(), version, pins.versions(), prefix, catalog())
                .whenCompleteAsync((_, _) -> term.proving = true, node.loop()),
        () -> {
          term.flushing = false;
          term.proving = false;
          term.flushedAtNanos = node.loop().nowNanos();
          primary.setUnflushable(term.flushFailures.setAside() != null);
          flushCount++;
        });
    return true;
  }

  private boolean isSettled(Term term, long now) {
    Manifest manifest = term.primary.copy().data().manifest();
    return manifest.segments().isEmpty()
        || (manifest.equals(term.settledManifest)
            && catalog().version() == term.settledCatalog
            && !(term.owesIndexFiles && term.indexFailures.mayStart(now))
            && !term.primary.copy().data().hasCostlyDeadRows());
  }

  private void startMerges() {
    while (!mergeQueue.isEmpty()
        && merges
            < (mergingBytes < node.settings().unflushedBytes() / 4
                ? MAX_MERGES
                : MAX_LARGE_MERGES)) {
      Term term = mergeQueue.removeLast();
      Copy copy = term.primary.copy();
      if (!term.primary.isInOffice() || !copy.uninstalled().isEmpty()) {
        continue;
      }
      boolean merge = node.store().wantsRewrite(copy.data(), catalog());
      term.owesIndexFiles = !merge && node.store().wantsMerge(copy.data(), catalog());
      if (!merge && !term.owesIndexFiles) {
        term.indexFailures.clear();
      }
      if (!merge && !(term.owesIndexFiles && term.indexFailures.mayStart(node.loop().nowNanos()))) {
        term.settledManifest = copy.data().manifest();
        term.settledCatalog = catalog().version();
        term.mergeFailures.clear();
        if (term.expiryVersion <= copy.data().manifest().version()
            && node.store().wantsFlushForExpiry(copy.data(), catalog())) {
          term.expiryVersion = catalog().version();
        }
        continue;
      }
      long bytes = copy.data().manifest().sizeBytes();
      mergingBytes += bytes;
      merges++;
      term.merging = true;
      run(
          term,
          merge ? term.mergeFailures : term.indexFailures,
          prefix -> node.store().merge(copy.data(), prefix, catalog()),
          () -> {
            term.merging = false;
            mergingBytes -= bytes;
            merges--;
            mergeCount++;
            startMerges();
          });
    }
  }

  private void run(
      Term term,
      JobFailures failures,
      Function<String, CompletableFuture<ManifestEdit>> job,
      Runnable ended) {
    Primary primary = term.primary;
    if (!term.hasRunJobs && primary.term() > 1) {
      sweeps.later(primary);
    }
    term.hasRunJobs = true;
    long number = running.start();
    long nonce = node.loop().random().nextLong();
    String prefix = sweeps.layout().jobPrefix(primary.partition(), primary.term(), number, nonce);
    bucket
        .confirmJob(primary.partition(), job.apply(prefix))
        .whenComplete((edit, failure) ->
            node.loop()
                .execute(() -> {
                  if (failure == null) {
                    failures.clear();
                    log(primary, edit);
                  } else {
                    failures.failed(failure, node.loop().nowNanos());
                    failed(term, prefix, failure);
                  }
                  running.end(number);
                  ended.run();
                }));
  }

  private void log(Primary primary, ManifestEdit edit) {
    Manifest next = primary.isInOffice() ? edit.applyTo(primary.copy().latestManifest()) : null;
    if (next == null) {
      garbage.add(edit.objectNames());
    } else {
      primary.logManifest(next);
    }
  }

  private void failed(Term term, String prefix, Throwable failure) {
    long now = node.loop().nowNanos();
    garbage.addAllUnder(prefix);
    if (term.primary.isInOffice() && now - lastWarningNanos >= WARNING_GAP_NANOS) {
      lastWarningNanos = now;
      LOG.warn("The job {} failed, and will be tried again", prefix, failure);
    }
  }

  private Catalog catalog() {
    return agent.image().catalog();
  }
}
