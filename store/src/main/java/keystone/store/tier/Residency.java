package keystone.store.tier;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import keystone.blob.Urgency;
import keystone.blob.cache.CachingBlobStore;
import keystone.store.manifest.SegmentRef;

/**
 * Moves objects in and out of memory and onto the disk: in each round as a {@link ResidencyPlan}
 * says, and in between as the next one is likely to. Guarded by the {@link ObjectTable}, whose lock
 * the callers of {@link #warm} and {@link #isWarm} hold.
 */
final class Residency {
  /**
   * By now a restarted node has its manifests; and a resident object has outlived the first merges,
   * so that a copy on disk, for the next restart, is worth making.
   */
  private static final int SETTLED_ROUNDS = 120;

  private static final double LEAST_CACHE_SHARE = 0.05;

  /**
   * What comes between two plans may take this much beyond the budget: a merge's output, until its
   * inputs are dropped, and a footer, which every read would otherwise fetch again.
   */
  private static final double BORROWED_SHARE = 0.1;

  private final ObjectTable objects;
  private final MemoryBudget budget;
  private final CachingBlobStore blobs;
  private final Footers footers;
  private final DiskCopies disk;
  private final ObjectLoader loader;
  private final PieceCache cache;
  private final ListHeat listHeat;
  private volatile boolean holdsEverything = true;

  // Kept current between rounds by estimates, and counted afresh in each.
  private long residentBytes;

  // The worker's own.
  private long round;

  Residency(
      ObjectTable objects,
      MemoryBudget budget,
      CachingBlobStore blobs,
      Footers footers,
      DiskCopies disk,
      ObjectLoader loader,
      PieceCache cache,
      ListHeat listHeat) {
    this.objects = objects;
    this.budget = budget;
    this.blobs = blobs;
    this.footers = footers;
    this.disk = disk;
    this.loader = loader;
    this.cache = cache;
    this.listHeat = listHeat;
  }

  boolean holdsEverything() {
    return holdsEverything;
  }

  void assumeTooLittleMemory() {
    holdsEverything = false;
  }

  long residentBytes() {
    synchronized (objects) {
      return residentBytes;
    }
  }

  /** See {@link Tiers#warm}. */
  CompletableFuture<Void> warm(StoredObject object, List<byte[]> written, boolean awaitsDisk) {
    if (object.loading) {
      return loader.whenLoaded(object);
    }
    if (object.replaced && object.pins > 0 && !holdsEverything) {
      return CompletableFuture.completedFuture(null);
    }
    for (Omission omission : List.of(Omission.NONE, listHeat.omission())) {
      if (!object.isResident() && shouldLoadNow(object, omission)) {
        return load(object, written, omission);
      }
    }
    // A standby's footers are left to the next plan, which may have no room for them.
    CompletableFuture<Void> opened =
        object.heat.isStandby() && !lacksSummary(object)
            ? CompletableFuture.completedFuture(null)
            : loader.open(object, written, Urgency.DURABILITY);
    if (object.slabs() != null || DiskCopies.canWait(object)) {
      return opened;
    }
    CompletableFuture<Void> onDisk = disk.keep(object);
    return awaitsDisk ? CompletableFuture.allOf(opened, onDisk) : opened;
  }

  /** See {@link Tiers#isWarm}. */
  boolean isWarm(StoredObject object, boolean awaitsOld) {
    ResidencyPlan.Choice planned = object.planned;
    if (object.isResident() || holdsEverything || lacksSummary(object)) {
      return object.isResident();
    }
    return !DiskCopies.isAwaited(object)
        || (planned != null
            && planned.standby() == object.heat.isStandby()
            && !planned.body()
            && (object.isOpen() || !planned.footer())
            && object.diskCopy != null
            && ((!awaitsOld && object.age() == SegmentRef.Age.OLD)
                || (!object.heat.awaitsHotData()
                    && (object.diskCopy.isDone() || hasAsMuchAsPrimary(object)))));
  }

  private boolean hasAsMuchAsPrimary(StoredObject object) {
    return !object.isYoung() && blobs.cachedBytes(object.name()) >= object.bytesAtPrimary;
  }

  /** Asks for a copy on disk ahead of the next round, if the object is read from there. */
  boolean keepOnDiskIfCold(StoredObject object) {
    synchronized (objects) {
      boolean isCold = object.slabs() == null && !object.loading && !object.dropped;
      if (isCold) {
        disk.keep(object);
      }
      return isCold;
    }
  }

  /** On the worker. */
  void round() {
    budget.askTenants();
    long residentBefore = residentBytes();
    List<StoredObject> live = objects.endRound(this::drop);
    listHeat.endRound(budget.bytes());
    apply(live, residentBefore, new ResidencyPlan(live, budget.bytes(), listHeat.omission()));
    if (++round == SETTLED_ROUNDS) {
      blobs.retainOnly(live.stream().map(StoredObject::name).collect(Collectors.toSet()));
    }
    IntSet cold = new IntOpenHashSet();
    live.stream().filter(each -> each.slabs() == null).forEach(each -> cold.add(each.number));
    int newest = live.isEmpty() ? 0 : live.getLast().number;
    cache.prefer(number -> number > newest || cold.contains(number));
  }

  /** Plans between two rounds, so nothing ages. On the worker. */
  void replan() {
    long residentBefore = residentBytes();
    List<StoredObject> live = objects.all();
    apply(live, residentBefore, new ResidencyPlan(live, budget.bytes(), listHeat.omission()));
  }

  private void apply(List<StoredObject> live, long residentBefore, ResidencyPlan plan) {
    // With nothing installed yet, what a restart was told still stands.
    holdsEverything = live.isEmpty() ? holdsEverything : plan.wholeCount() == live.size();
    long[] keptBytes = {0};
    objects.oneByOne(live, object -> keptBytes[0] += trim(object, plan));
    synchronized (objects) {
      objects.setHasWindow(plan.hasWindow);
      footers.setLimit(
          plan.footerLimitBytes(
              (long) (budget.bytes() * (1 + BORROWED_SHARE - LEAST_CACHE_SHARE))));
      residentBytes += keptBytes[0] - residentBefore;
    }
    loadBodies(plan);
    objects.oneByOne(live, object -> tend(object, plan));
    synchronized (objects) {
      resizeCache();
    }
  }

  /** Evicts what the plan does not keep of an object. Returns what is left, besides its footer. */
  private long trim(StoredObject object, ResidencyPlan plan) {
    if (!plan.bodies.containsKey(object)) {
      object.evict();
    }
    object.keyPages.setKept(plan.keyPages.contains(object));
    if (object.isOpen() && !object.loading && !plan.footers.contains(object)) {
      footers.evict(object);
      object.heat.footerEvicted();
    }
    return object.keyPages.reservedBytes()
        + (object.loading ? object.residentBytes(object.loadingWithout) : object.heldBytes());
  }

  private void loadBodies(ResidencyPlan plan) {
    // A partial copy is read until its replacement is ready, so only a few are replaced at a time.
    long[] replacedBytes = {0};
    Set<StoredObject> bodies = plan.bodies.keySet();
    objects.oneByOne(bodies, object -> replacedBytes[0] += object.loading ? object.heldBytes() : 0);
    objects.oneByOne(
        bodies,
        object ->
            replacedBytes[0] +=
                loadBody(object, requireNonNull(plan.bodies.get(object)), replacedBytes[0]));
  }

  /** Returns the size of the copy that it begins to replace, if any. */
  private long loadBody(StoredObject object, Omission omission, long replacedBytes) {
    object.heat.favoured = true;
    boolean isAsPlanned = object.isResident() && object.omitted() == omission.lists();
    boolean mayStart = object.omitted() == 0 || replacedBytes <= budget.bytes() * BORROWED_SHARE;
    boolean mayRead = object.slabs() != null || (object.users > 0 && loader.hasRoom());
    if (isAsPlanned || object.loading || !mayStart || !mayRead) {
      return 0;
    }
    long heldBytes = object.heldBytes();
    load(object, List.of(), omission);
    return heldBytes;
  }

  private void tend(StoredObject object, ResidencyPlan plan) {
    object.planned =
        new ResidencyPlan.Choice(
            plan.bodies.containsKey(object),
            plan.footers.contains(object),
            object.heat.isStandby());
    if (object.loading) {
      return;
    }
    if ((object.slabs() == null && !DiskCopies.canWait(object))
        || needsDiskAtOnce(object)
        || object.diskCopy != null
        || takesTurnForDisk(object)) {
      disk.keep(object);
    }
    // A job's output that no manifest took up is deleted before its handle is forgotten.
    boolean wanted = plan.footers.contains(object) || lacksSummary(object);
    if (wanted && !object.isOpen() && object.users > 0 && loader.hasRoom()) {
      loader.openAhead(object);
    }
  }

  /** Every hop in the window needs it, so it is read once even where the footer cannot stay. */
  private static boolean lacksSummary(StoredObject object) {
    return object.age() == SegmentRef.Age.OLD
        && !object.isSummarised()
        && (!object.heat.isStandby() || object.heat.isSuccessor());
  }

  /** Where memory is short, any plan may evict it. */
  private boolean needsDiskAtOnce(StoredObject object) {
    return !holdsEverything && DiskCopies.isEssential(object);
  }

  /** Objects that were loaded together, or put off together, are copied in different seconds. */
  private static boolean takesTurnForDisk(StoredObject object) {
    int period = SETTLED_ROUNDS / 2;
    return ++object.roundsWithoutCopy > period
        && object.roundsWithoutCopy % period == object.number % period;
  }

  /** Foresees the next plan, which corrects any wrong guess. */
  private boolean shouldLoadNow(StoredObject object, Omission omission) {
    if (holdsEverything && objects.storedBytes() <= budget.bytes() * ResidencyPlan.RESIDENT_SHARE) {
      return true;
    }
    Heat heat = object.heat;
    long neededBytes =
        footers.sizeBytes()
            + residentBytes
            + object.footerMemoryBytes
            + object.residentBytes(omission);
    boolean inWindow =
        objects.hasWindow() && object.isYoung() && (!heat.isStandby() || heat.leadsAsStandby());
    if (!omission.isNone() && !inWindow) {
      return false;
    }
    if (heat.isPinned() || inWindow || (heat.favoured && (object.isYoung() || holdsEverything))) {
      return neededBytes <= budget.bytes() * (1 + BORROWED_SHARE);
    }
    return object.isYoung()
        && (!heat.isStandby() || heat.isSuccessor())
        && neededBytes <= budget.bytes() * ResidencyPlan.SPARE_SHARE;
  }

  private CompletableFuture<Void> load(
      StoredObject object, List<byte[]> written, Omission omission) {
    object.loading = true;
    object.loadingWithout = omission;
    residentBytes += object.residentBytes(omission) - object.heldBytes();
    resizeCache();
    // It is then downloaded only once.
    CompletableFuture<Void> onDisk =
        written.isEmpty() && object.slabs() == null && needsDiskAtOnce(object)
            ? disk.keep(object)
            : CompletableFuture.completedFuture(null);
    return loader.load(
        object,
        written,
        onDisk,
        slabs -> object.load(slabs, omission.lists(), listHeat),
        () -> loaded(object));
  }

  private void loaded(StoredObject object) {
    synchronized (objects) {
      object.loading = false;
      if (object.dropped) {
        object.evict();
      }
    }
  }

  private void drop(StoredObject object) {
    footers.evict(object);
    blobs.forget(object.name());
    object.evict();
  }

  private void resizeCache() {
    long leftBytes = budget.bytes() - footers.sizeBytes() - residentBytes;
    cache.resize(Math.max(leftBytes, (long) (budget.bytes() * LEAST_CACHE_SHARE)));
  }
}
