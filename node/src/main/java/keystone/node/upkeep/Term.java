package keystone.node.upkeep;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import keystone.model.catalog.Catalog;
import keystone.node.primary.Primary;
import keystone.node.replica.Agenda;
import keystone.store.job.JobKind;
import keystone.store.job.JobOwner;
import keystone.store.job.JobPlan;
import keystone.store.manifest.Manifest;
import keystone.store.partition.Partition;
import keystone.wire.directory.Placement;
import org.jspecify.annotations.Nullable;

/** The jobs of one primary. For the node's loop, but for what a running job asks. */
final class Term implements JobOwner {
  /** By now the partition's first target is not about to take the lead back. */
  private static final long STAND_IN_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** It bounds what exists only on nodes' disks, and the unflushed changes that reads walk. */
  private static final long FLUSH_WITHIN_NANOS = TimeUnit.MINUTES.toNanos(5);

  final Primary primary;
  private final long startNanos;
  // Its predecessor's process is gone, with its queue of garbage.
  boolean owesSweep;
  boolean flushing;

  // Since a flush was first due or begun, with none logged since.
  int owedFlushTicks;
  // Its flush has uploaded, and only waits for its proof, so it leaves room for another.
  boolean proving;
  // The log's size when its flush began, until that flush is installed.
  int flushingBytes;
  long flushedAtNanos;
  // The cutoffs of this version are wanted for a purge.
  long expiryVersion;
  long backgroundJobAtNanos;

  final Map<JobKind, JobPlan> running = new EnumMap<>(JobKind.class);

  /** The kinds that were found not to be due, under this manifest and catalog. */
  final Set<JobKind> settled = EnumSet.noneOf(JobKind.class);

  /** Its index job was found to build nothing, likewise, and waits for its turn. */
  boolean onlyDropsFiles;

  private @Nullable Manifest settledManifest;
  private long settledSerial;
  private boolean hadCommits;
  private final PlanBasis basis;

  private final JobFailures[] failures;

  Term(Primary primary, PlanBasis basis, long nowNanos) {
    this.basis = basis;
    this.primary = primary;
    startNanos = nowNanos;
    flushedAtNanos = nowNanos;
    backgroundJobAtNanos = nowNanos;
    failures =
        Stream.of(JobKind.values())
            .map(kind -> new JobFailures(kind, primary.partition(), nowNanos))
            .toArray(JobFailures[]::new);
  }

  /** Catches up with its copy and the catalog. Call it first, whenever the term is due. */
  void review(long nowNanos) {
    if (!isPlannedOnLatest()) {
      boolean hasNewManifest = !data().manifest().equals(settledManifest);
      settled.removeIf(kind -> hasNewManifest || basis.hasChanged(kind, settledSerial));
      onlyDropsFiles = false;
      settledManifest = data().manifest();
      settledSerial = basis.serial();
    }
    if (!hadCommits) {
      // Whole periods without a commit do not count against the next one.
      flushedAtNanos = nowNanos - (nowNanos - flushedAtNanos) % FLUSH_WITHIN_NANOS;
    }
    hadCommits = hasCommits();
  }

  /** When it next needs a look for its own sake, if nobody asks for a flush. */
  long dueAtNanos() {
    boolean busy =
        flushing
            || flushingBytes > 0
            || owedFlushTicks > 0
            || failures(JobKind.FLUSH).hasFailed()
            || !running.isEmpty()
            || !mayStartJobs()
            || !isPlannedOnLatest()
            || hadCommits != hasCommits()
            || settled.size() < JobKind.BACKGROUND.size()
            || data().hasCostlyDeadRows()
            || data().hasCostlyDeletes();
    return busy ? Agenda.NOW : hadCommits ? flushedAtNanos + FLUSH_WITHIN_NANOS : Agenda.NEVER;
  }

  private boolean isPlannedOnLatest() {
    return settledSerial == basis.serial() && data().manifest().equals(settledManifest);
  }

  private boolean hasCommits() {
    return primary.hasCommitsThrough(Long.MAX_VALUE);
  }

  Catalog catalogForPlans(JobKind kind) {
    return basis.forPlans(kind);
  }

  @Override
  public Catalog catalog() {
    return basis.catalog();
  }

  @Override
  public boolean wantsResult() {
    return primary.isInOffice();
  }

  Partition data() {
    return primary.copy().data();
  }

  /** A job is planned on the installed manifest, so none starts while a later one is logged. */
  boolean mayStartJobs() {
    return primary.copy().uninstalled().isEmpty() && primary.isEstablished();
  }

  /** Whether it has commits that may have waited long enough for a flush. */
  boolean isFlushOverdue(long nowNanos) {
    return hadCommits && nowNanos - flushedAtNanos >= FLUSH_WITHIN_NANOS;
  }

  /** A stand-in has no old data on its disk, and would lose a long job with the lead. */
  boolean isStandIn(long nowNanos) {
    Placement placement = primary.placement();
    return placement.targets().getFirst() != placement.primary().node()
        && nowNanos - startNanos < STAND_IN_NANOS;
  }

  /** Each kind has its own, so that an index that cannot be built holds up no merge. */
  @SuppressWarnings("EnumOrdinal")
  JobFailures failures(JobKind kind) {
    return failures[kind.ordinal()];
  }
}
