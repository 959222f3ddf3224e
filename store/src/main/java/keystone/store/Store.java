package keystone.store;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keystone.blob.BlobStore;
import keystone.model.TransactionId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.change.Change;
import keystone.model.value.RowLimit;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.column.Shapes;
import keystone.store.job.ExpiredRows;
import keystone.store.job.FlushJob;
import keystone.store.job.HeapReserve;
import keystone.store.job.IndexJob;
import keystone.store.job.IndexRoom;
import keystone.store.job.JobContext;
import keystone.store.job.JobKind;
import keystone.store.job.JobMemory;
import keystone.store.job.JobOwner;
import keystone.store.job.JobPace;
import keystone.store.job.JobPlan;
import keystone.store.job.JobPlanner;
import keystone.store.job.MergeJob;
import keystone.store.job.MergePlan;
import keystone.store.job.PurgeSchedule;
import keystone.store.job.RowSizes;
import keystone.store.job.Run;
import keystone.store.job.SurveyJob;
import keystone.store.locate.LocatorSpace;
import keystone.store.locate.PartitionValues;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.ManifestEdit;
import keystone.store.memory.Conflicts;
import keystone.store.memory.EntryEncoder;
import keystone.store.partition.Layer;
import keystone.store.partition.Partition;
import keystone.store.partition.PartitionView;
import keystone.store.read.PartitionReader;
import keystone.store.read.ValueCache;
import keystone.store.tier.HotData;
import keystone.store.tier.StoredObject;
import keystone.store.tier.Tier;
import keystone.store.tier.TierStatus;
import keystone.store.tier.Tiers;
import keystone.store.tier.WorkingMemory;
import org.jspecify.annotations.Nullable;

/**
 * What all the partitions on one storage node share. The node's core loop calls it; jobs and
 * loading run on a worker loop, where their futures complete.
 */
public final class Store {
  /** Twice the largest row. */
  private static final int RESERVE_BYTES = 2 * RowLimit.BYTES;

  private final StoreSettings settings;
  private final Loop worker;
  private final Shapes shapes = new Shapes();
  private final ValueCache values;
  private final WorkingMemory working;
  private final Tiers tiers;
  private final Partition.Tools tools;
  private final LongAdder readCount = new LongAdder();
  private final JobPace pace;
  private final JobMemory memory;
  private final JobPlanner planner;
  private final HeapReserve reserve;
  private final IndexRoom indexRoom;
  private final PurgeSchedule purges;
  private final RowSizes rowSizes = new RowSizes(this::measure);
  private long borrowedBytes;

  public Store(BlobStore blobs, StoreSettings settings, Loop worker) {
    this.settings = settings;
    this.worker = worker;
    values = new ValueCache(settings.memoryBytes());
    working = WorkingMemory.of(settings.workingBytes());
    tiers =
        new Tiers(
            blobs,
            shapes,
            Math.max(0, settings.memoryBytes() - values.memoryBytes()),
            working,
            worker);
    pace = new JobPace(worker, readCount::sum);
    memory = new JobMemory(settings.memoryBytes(), working);
    reserve =
        new HeapReserve(settings.workingBytes() == StoreSettings.UNCHECKED ? 0 : RESERVE_BYTES);
    indexRoom =
        new IndexRoom(settings.memoryBytes() / 2 + settings.workingBytes() / 4, tiers::tenantBytes);
    purges = new PurgeSchedule(settings.eraseWithin());
    planner =
        new JobPlanner(settings.mergePolicy(), purges, memory, settings.segmentLimits().jobBytes());
    tools = new Partition.Tools(tiers, new EntryEncoder(shapes), new Conflicts(shapes));
  }

  /** An empty partition, which the caller closes when it drops or replaces it. */
  public Partition newPartition(int id, int partitionCount) {
    return new Partition(id, partitionCount, tools);
  }

  public LocatorSpace locatorSpace() {
    return new LocatorSpace(
        worker,
        new PartitionValues(tiers.footers(), shapes),
        settings.memoryBytes() / 4,
        tiers::addTenant);
  }

  /** Any thread may call. */
  public WorkingMemory workingMemory() {
    return working;
  }

  /** A reader for one thread. Any thread may call. */
  public PartitionReader newReader() {
    return new PartitionReader(tiers, values, shapes, settings.readLimits(), readCount);
  }

  /**
   * Brings a manifest's objects into memory as far as they would be if it were installed. Reads do
   * not need this, so the future completes normally even if loading failed.
   */
  public CompletableFuture<Void> warm(int partition, Manifest manifest) {
    return warm(partition, manifest, Set.of());
  }

  /** The same, but only for the objects that the manifest would add to a partition. */
  public CompletableFuture<Void> warmAdded(Partition partition, Manifest manifest) {
    return warm(partition.id(), manifest, Set.copyOf(partition.manifest().objectNames()));
  }

  private CompletableFuture<Void> warm(int partition, Manifest manifest, Set<String> skipped) {
    return CompletableFuture.allOf(
        manifest.segments().stream()
            .map(ref -> Layer.of(tiers, partition, ref, null))
            .flatMap(layer ->
                layer.objects().stream()
                    .filter(object -> !skipped.contains(object.name()))
                    .map(object ->
                        tiers.warm(
                            object, List.of(), object.isYoung() || !layer.segment().isYoung())))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Whether reads of a partition would find everything as near as it is going to get. */
  public boolean isWarm(Partition partition) {
    return isWarm(partition, true);
  }

  /**
   * The same for reads within a recent window. Older edges may be a read of the blob store away.
   */
  public boolean isWindowWarm(Partition partition) {
    return isWarm(partition, false);
  }

  private boolean isWarm(Partition partition, boolean awaitsOld) {
    return objectsOf(partition).allMatch(object -> tiers.isWarm(object, awaitsOld));
  }

  private static Stream<StoredObject> objectsOf(Partition partition) {
    return partition.view().layers().stream().flatMap(layer -> layer.objects().stream());
  }

  /** Whether the node has lately had many reads. Any thread may call. */
  public boolean isServing() {
    return pace.isServing();
  }

  /** Whether all of the node's objects fit in memory. */
  public boolean holdsEverything() {
    return tiers.holdsEverything();
  }

  /** How much the disk cache is fetching for the partitions that this node is to serve. */
  public long awaitedBytes() {
    return tiers.awaitedBytes();
  }

  /** Tells what is being read of some partitions. See {@link HotData#give}. */
  public CompletableFuture<HotData.Step> giveHotData(
      List<Partition> partitions, int from, boolean whole, boolean withBlocks) {
    return CompletableFuture.supplyAsync(
            () -> partitions.stream().flatMap(Store::objectsOf).toList(), worker)
        .thenComposeAsync(some -> tiers.hotData().give(some, from, whole, withBlocks), worker);
  }

  /** Takes in what another node's {@link #giveHotData} gave. */
  public CompletableFuture<Void> takeHotData(byte[] data) {
    return CompletableFuture.runAsync(() -> tiers.hotData().take(data), worker);
  }

  /** Says whether the primary has yet to tell what is being read of a partition. */
  public void setAwaitsHotData(int partition, boolean awaits) {
    tiers.heats().toMark(partition).setAwaitsHotData(awaits);
  }

  /**
   * Writes a partition's changes through a version, and takes in the imports committed by then. No
   * pending transaction may have a snapshot below that version.
   *
   * @param namePrefix starts the name of each new object, and is never used again
   */
  public CompletableFuture<ManifestEdit> flush(
      Partition partition, long version, String namePrefix, Catalog catalog) {
    return flush(partition, version, Collections.emptySortedSet(), namePrefix, catalog);
  }

  /** The same, leaving readable each of the pinned versions that the flush passes. */
  public CompletableFuture<ManifestEdit> flush(
      Partition partition, long version, SortedSet<Long> pins, String namePrefix, Catalog catalog) {
    PartitionView view = partition.view();
    List<Long> passed = List.copyOf(pins.subSet(view.snapshotVersion(), version));
    JobContext context = newJob(partition, namePrefix, JobKind.FLUSH, () -> catalog);
    Layer absorbable = partition.claimNewestForFlush();
    long absorbedBytes =
        absorbable == null
            ? 0
            : Math.min(absorbable.ref().sizeBytes(), settings.segmentLimits().absorbedBytes());
    return run(
        context,
        () ->
            memory.flush(
                context,
                view,
                absorbedBytes,
                () ->
                    FlushJob.run(
                        context, view, version, worker.epochMillis(), passed, absorbable)));
  }

  /**
   * Whether a partition's share of a transaction, of so many encoded bytes, leaves rows too large.
   */
  public RowSizes.Verdict checkRows(
      Partition partition, TransactionId id, int part, List<Change> changes, int encodedBytes) {
    return rowSizes.check(partition, id, part, changes, encodedBytes);
  }

  /**
   * The job of a kind that is due, beside those that the partition is running. Only a new manifest
   * or catalog, {@link Partition#hasCostlyDeadRows}, or the time for a purge changes the answer.
   */
  public @Nullable JobPlan plan(
      JobKind kind, Partition partition, Catalog catalog, Collection<JobPlan> running) {
    return planner.next(kind, partition, catalog, running, worker.epochMillis());
  }

  /** The first job of any kind that is due, for a caller that runs one at a time. */
  public Optional<JobPlan> plan(Partition partition, Catalog catalog) {
    return JobKind.BACKGROUND.stream()
        .map(kind -> plan(kind, partition, catalog, List.of()))
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Whether any job but a flush is due. */
  public boolean wantsMerge(Partition partition, Catalog catalog) {
    return plan(partition, catalog).isPresent();
  }

  /** Runs the job that {@link #wantsMerge} found. A flush may run beside it. */
  public CompletableFuture<ManifestEdit> merge(
      Partition partition, String namePrefix, Catalog catalog) {
    return start(plan(partition, catalog).orElseThrow(), partition, namePrefix, () -> catalog);
  }

  /**
   * Whether a purge would be due for expired edges, were the partition flushed past the catalog.
   */
  public boolean wantsFlushForExpiry(Partition partition, Catalog catalog) {
    ExpiredRows expired = new ExpiredRows(catalog, Long.MAX_VALUE);
    return MergePlan.forExpiry(Run.of(partition.view().layers()), expired, _ -> false) != null;
  }

  /** Runs a job that has just been planned. */
  public CompletableFuture<ManifestEdit> start(
      JobPlan plan, Partition partition, String namePrefix, JobOwner owner) {
    JobContext context = newJob(partition, namePrefix, plan.kind(), owner);
    List<Layer> layers = plan.inputs();
    MergePlan merge = plan.merge();
    if (merge == null) {
      Supplier<ManifestEdit> survey = () -> SurveyJob.run(context, layers, worker.epochMillis());
      return run(
          context,
          plan.kind() == JobKind.INDEX
              ? () -> IndexJob.run(context, layers, pace, memory)
              : () -> memory.read(context, layers, survey));
    }
    partition.claimForMerge(layers);
    ExpiredRows expired = purges.expiredIn(partition, owner.catalog());
    if (merge.includesOldest()) {
      partition.forgetHiddenRows();
    }
    return run(
        context,
        () ->
            memory.merge(
                context,
                merge,
                () -> {
                  if (plan.kind().takesSteps()) {
                    context.paceBy(rows -> pace.spend(plan.kind(), rows), 0);
                  }
                  return new MergeJob(context, merge, expired).run();
                }));
  }

  /** The time within which what is deleted must have left the bucket and the node's disk. */
  public Duration eraseWithin() {
    return purges.within();
  }

  /** It also holds for what has been deleted already. */
  public void setEraseWithin(Duration time) {
    purges.setWithin(time);
  }

  /** Makes a merge due wherever segments hide data that was deleted at or before a version. */
  public void hurryPurges(long version) {
    hurryPurges(version, List.of());
  }

  /** The same, with the cutoffs that held at the version, which the catalog may have forgotten. */
  public void hurryPurges(long version, List<Expiry> cutoffs) {
    purges.hurry(version, cutoffs);
  }

  /** Completes once the disk cache has no byte of any object that is out of use by now. */
  public CompletableFuture<Void> scrubCaches() {
    return Fiber.submit(worker, tiers::scrub).thenCompose(done -> done);
  }

  /** The slowest place that any of a partition's objects has to be read from. */
  public Tier tierOf(Partition partition) {
    return objectsOf(partition)
        .map(tiers::tierOf)
        .max(Comparator.naturalOrder())
        .orElse(Tier.RESIDENT);
  }

  /** Lets tiers follow heat and the budget. To be called about once a second. */
  public void maintain() {
    worker.execute(pace::observe);
    worker.execute(tiers::rebalance);
    worker.execute(() -> reserve.renew(memory.isInUse()));
  }

  /** Adds to the budget until the next call. The next {@link #maintain} gives back any excess. */
  public void borrow(long bytes) {
    tiers.changeBudget(bytes - borrowedBytes);
    borrowedBytes = bytes;
  }

  public long borrowedBytes() {
    return borrowedBytes;
  }

  /** Keeps a partition resident ahead of all others, or stops doing so. */
  public void pin(int partition, boolean pinned) {
    tiers.heats().toMark(partition).setPinned(pinned);
  }

  /** Says whether another replica is meant to take a partition's reads. Memory goes to it last. */
  public void setStandby(int partition, boolean standby) {
    tiers.heats().toMark(partition).setStandby(standby);
  }

  /** Says whether this standby is the first that reads would turn to. Spare memory goes to it. */
  public void setSuccessor(int partition, boolean successor) {
    tiers.heats().toMark(partition).setSuccessor(successor);
  }

  /** Says whether this standby leads in another replica's place. Its window is then loaded. */
  public void setLeadsAsStandby(int partition, boolean leads) {
    tiers.heats().toMark(partition).setLeadsAsStandby(leads);
  }

  /**
   * How hot each partition is, for the next start; or null if all fit, so that it cannot matter.
   */
  public byte @Nullable [] saveHeat() {
    return tiers.holdsEverything() ? null : tiers.heats().save();
  }

  /** Before any partition is made, takes what {@link #saveHeat} gave. */
  public void restoreHeat(byte[] saved) {
    tiers.restoreHeat(saved);
  }

  public TierStatus status() {
    return tiers.status();
  }

  private JobContext newJob(Partition partition, String namePrefix, JobKind kind, JobOwner owner) {
    return new JobContext(
        worker,
        tiers,
        shapes,
        settings.segmentLimits().at(worker.level()),
        settings.mergePolicy(),
        partition,
        namePrefix,
        kind,
        owner,
        reserve,
        indexRoom);
  }

  private CompletableFuture<RowSizes.Measure> measure(
      Partition partition, PartitionView view, Function<JobContext, RowSizes.Measure> job) {
    JobContext context = newJob(partition, "", JobKind.FLUSH, () -> Catalog.EMPTY);
    return Fiber.submit(worker, () -> memory.flush(context, view, 0, () -> job.apply(context)));
  }

  private CompletableFuture<ManifestEdit> run(JobContext context, Supplier<ManifestEdit> job) {
    return Fiber.submit(worker, () -> job.get().writtenAt(worker.epochMillis()))
        .whenComplete((_, failure) -> {
          worker.execute(context::end);
          if (failure != null) {
            context.abort();
          }
        });
  }
}
