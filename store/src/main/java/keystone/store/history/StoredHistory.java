package keystone.store.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.lease.Markers;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.io.FormatException;
import keystone.runtime.Fiber;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.Dating;
import keystone.wire.history.Epoch;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.history.Lineage;

/** The history that a bucket holds, read with no cluster's help. Call it on a fiber. */
public final class StoredHistory {
  /** Clocks may be wrong, so times choose a point and never order two. */
  public static final Comparator<Entry> IN_ORDER =
      Comparator.comparingInt((Entry entry) -> entry.layout().ownerEpoch())
          .thenComparingLong(Entry::through);

  private final BlobStore blobs;
  private final List<Entry> checkpoints;
  private final Map<Long, List<Entry>> epochs = new HashMap<>();

  private final Set<String> passedOver = new TreeSet<>();

  /** The times that one cluster can be restored to. */
  public record Span(long clusterId, Instant from, Instant to) {}

  /**
   * Lists the checkpoints.
   *
   * @param blobs tries failed reads again
   */
  public StoredHistory(BlobStore blobs) {
    this(blobs, _ -> true);
  }

  /** The same, but passes over some descriptions. */
  public StoredHistory(BlobStore blobs, Predicate<Entry> isUsable) {
    this.blobs = blobs;
    checkpoints = list(HistoryLayout.CHECKPOINTS).stream().filter(isUsable).toList();
  }

  /** Those that have a checkpoint here. */
  public List<Long> clusters() {
    return checkpoints.stream().map(entry -> entry.layout().clusterId()).distinct().toList();
  }

  /** Whether a backup to this bucket has been begun, and its plan is still there. */
  public boolean hasPlannedBackup() {
    return Fiber.await(blobs.list(HistoryLayout.NOTICES)).stream()
        .anyMatch(notice -> !HistoryLayout.isRemoval(notice.name()));
  }

  /** Whether this is, or was, a cluster's own bucket. */
  public boolean hasRunHere(long cluster) {
    return Fiber.await(Markers.hasRunOn(blobs, cluster));
  }

  /** Whether a cluster has ever been written to. */
  public boolean hasGraph(long cluster) {
    Entry last = checkpointsOf(cluster).getLast();
    return ifReadable(last.object(), Description::decode)
            .map(found -> found.catalog().hasNames())
            .orElse(true)
        || at(cluster, Instant.MAX).orElseThrow().catalog().hasNames();
  }

  /** The time of the latest checkpoint in each of a cluster's owner epochs. */
  public List<Instant> latestOfEachOwnerEpoch(long cluster) {
    Map<Integer, Instant> latest = new TreeMap<>();
    checkpointsOf(cluster).forEach(entry -> latest.put(entry.layout().ownerEpoch(), entry.time()));
    return List.copyOf(latest.values());
  }

  public Span span(long cluster) {
    List<Entry> points = points(cluster);
    return new Span(cluster, points.getFirst().time(), points.getLast().time());
  }

  /** A cluster, and all that restores in place have joined it to in this bucket (K8). */
  public Set<Long> family(long cluster) {
    return joinedTo(cluster, heirs());
  }

  /**
   * A cluster's family, and all that have objects in the same folders. A backup brings no record of
   * the restores that came before it.
   */
  public Set<Long> sharers(long cluster) {
    List<Collection<Long>> groups = new ArrayList<>(heirs());
    forEachReadable((owner, description) -> {
      Set<Long> group = BucketLayout.clustersOf(description.objectSizes().keySet());
      group.add(owner);
      groups.add(group);
    });
    return joinedTo(cluster, groups);
  }

  /** The clusters that one has recorded as its own to take over. */
  public List<Long> sourcesOf(long heir) {
    return heirs().stream().filter(pair -> pair.getFirst() == heir).map(List::getLast).toList();
  }

  /** Gives each description with its cluster. */
  void forEachReadable(BiConsumer<Long, Description> action) {
    checkpoints.forEach(entry ->
        ifReadable(entry.object(), Description::decode)
            .ifPresent(found -> action.accept(entry.layout().clusterId(), found)));
  }

  /** Nothing can use an object that is gone or damaged. */
  <T> Optional<T> ifReadable(BlobInfo object, BiFunction<byte[], String, T> decoder) {
    try {
      return Fiber.await(Markers.found(fetch(object)))
          .map(bytes -> decoder.apply(bytes, object.name()));
    } catch (FormatException e) {
      return Optional.empty();
    }
  }

  private List<List<Long>> heirs() {
    return Fiber.await(blobs.list(HistoryLayout.HEIRS)).stream()
        .map(BlobInfo::name)
        .map(name -> List.of(BucketLayout.clusterOf(name), HistoryLayout.sourceOfHeir(name)))
        .toList();
  }

  private static Set<Long> joinedTo(long cluster, List<? extends Collection<Long>> groups) {
    Set<Long> joined = new TreeSet<>(Set.of(cluster));
    for (int before = 0; before < joined.size(); ) {
      before = joined.size();
      groups.stream().filter(group -> !Collections.disjoint(group, joined)).forEach(joined::addAll);
    }
    return joined;
  }

  /**
   * The version at which a restore into a cluster ended, or 0 if one only began. Empty if none did.
   */
  public OptionalLong restoredAt(long cluster) {
    return Fiber.await(blobs.list(new HistoryLayout(cluster, 0).restoreFolder())).stream()
        .mapToLong(mark -> BucketLayout.leadingNumber(mark.name()))
        .max();
  }

  /**
   * The latest checkpoint of that name. It throws if that may be one whose description is damaged.
   * Within an owner epoch, only unnamed backups share a name.
   */
  public Optional<RestorePoint> named(long cluster, String name) {
    FormatException damage = null;
    HistoryLayout ofDamage = null;
    for (Entry entry : checkpointsOf(cluster).reversed()) {
      if (damage != null && (name.equals(Description.BACKUP) || !entry.layout().equals(ofDamage))) {
        break;
      }
      try {
        Description found = describe(entry);
        if (found.name().equals(name)) {
          return Optional.of(new RestorePoint.Builder(entry.layout(), found).build());
        }
      } catch (FormatException e) {
        damage = e;
        ofDamage = entry.layout();
      }
    }
    if (damage != null) {
      throw damage;
    }
    return Optional.empty();
  }

  /**
   * The last point at or before a time, however much earlier. It throws if the bucket lacks an
   * epoch on the way there, or if a later point may be that of the time.
   */
  public Optional<RestorePoint> at(long cluster, Instant time) {
    return timeline(cluster, time).lastUntil(time).map(this::reach);
  }

  /** Throws unless the bucket shows that what {@link #at} gave is the state at that time (A16). */
  public void requireStateAt(Instant time, RestorePoint point) {
    timeline(point.layout().clusterId(), time).requireStateAt(time, point);
  }

  /** Throws if the cluster may have given up what {@link #at} gives for that time (K20). */
  public void requireOneHistory(long cluster, Instant time) {
    timeline(cluster, time).requireOneHistory(time);
  }

  private Timeline timeline(long cluster, Instant time) {
    Forks forks =
        new Forks(
            epochsOf(cluster).reversed(),
            epoch -> ifReadable(epoch.object(), Epoch::decode).map(Epoch::previous).orElse(""));
    return Timeline.surviving(points(cluster), time, this::lineageOf, forks);
  }

  private Lineage lineageOf(Entry point) {
    return (point.isEpoch()
            ? ifReadable(point.object(), Epoch::decode).map(Epoch::lineage)
            : ifReadable(point.object(), Description::decode).map(Description::lineage))
        .orElse(Lineage.UNKNOWN);
  }

  /**
   * A running cluster's latest point, across any takeovers since its last checkpoint (Q3). Only the
   * checkpoints that it lists may be usable.
   *
   * <p>A copy of the cluster may have gone on in an earlier owner epoch. So one of those counts
   * only as far as the logged frontier, and the start of the next.
   *
   * @param now the directory's reply
   */
  public Optional<RestorePoint> latestOwn(HistoryLayout today, HistoryReply now) {
    List<Entry> bases = checkpointsOf(today.clusterId());
    if (bases.isEmpty()) {
      return Optional.empty();
    }
    List<Entry> own = new ArrayList<>();
    HistoryLayout layout = today;
    long limit = Long.MAX_VALUE;
    long shared = now.state().archive().frontier();
    for (Entry epoch : epochsOf(today.clusterId()).reversed()) {
      if (!epoch.layout().equals(layout)
          && now.state().listed().stream()
              .anyMatch(each -> each.ownerEpoch() == epoch.layout().ownerEpoch())) {
        layout = epoch.layout();
        limit = shared;
      }
      if (epoch.layout().equals(layout)
          && epoch.through() <= limit
          && !now.state().isTakenBack(epoch.through())
          && mayBeOwn(epoch, now)) {
        own.add(epoch);
        shared = Math.min(shared, epoch.after());
      }
    }
    Entry base = bases.getLast();
    return Optional.of(
        follow(base, describe(base), own, own.isEmpty() ? 0 : own.getFirst().through()));
  }

  /** A header that is not logged may be from before the cluster was put back (K20). */
  private boolean mayBeOwn(Entry epoch, HistoryReply now) {
    HistoryState.Archive logged = now.state().archive();
    if (epoch.through() < logged.frontier() || epoch.object().name().equals(logged.header())) {
      return true;
    }
    if (epoch.after() > logged.frontier() || epoch.through() > now.version()) {
      return false;
    }
    Lineage lineage = lineageOf(epoch);
    // After a rebuild the directory has no header's name.
    return lineage.equals(Lineage.UNKNOWN)
        ? logged.header().isEmpty() && epoch.through() == logged.frontier()
        : !now.lineage().hadPartedFrom(lineage, epoch.through());
  }

  /** What was wrong with the descriptions that {@link #at} did without. */
  public List<String> passedOver() {
    return List.copyOf(passedOver);
  }

  /** The point of an epoch that ends at a version, if a checkpoint leads there. */
  public Optional<RestorePoint> endingAt(HistoryLayout layout, long version) {
    return epochsOf(layout.clusterId()).stream()
        .filter(end -> end.layout().equals(layout) && end.through() == version)
        .findFirst()
        .flatMap(end ->
            checkpointsOf(layout.clusterId()).reversed().stream()
                .filter(base -> leadsTo(base, end))
                .findFirst()
                .map(base -> reach(base, end)));
  }

  /** The point of an epoch or a checkpoint at a version. */
  public Optional<RestorePoint> ofVersion(HistoryLayout layout, long version) {
    return endingAt(layout, version)
        .or(() ->
            checkpointsOf(layout.clusterId()).stream()
                .filter(base -> base.layout().equals(layout) && base.through() == version)
                .findFirst()
                .map(base -> reach(base, base)));
  }

  /** The latest point that each checkpoint leads to, from the one of this version on. */
  public List<RestorePoint> fromEachCheckpoint(long cluster, long fromVersion) {
    return checkpointsOf(cluster).stream()
        .filter(base -> base.through() >= fromVersion)
        .map(base ->
            reach(
                base,
                epochsOf(cluster).reversed().stream()
                    .filter(epoch -> leadsTo(base, epoch))
                    .findFirst()
                    .orElse(base)))
        .toList();
  }

  /** Those of a cluster's checkpoints at some versions, oldest first. */
  public List<Description> descriptions(long cluster, LongPredicate versions) {
    Map<Long, Entry> byVersion = new TreeMap<>();
    checkpointsOf(cluster).forEach(entry -> byVersion.put(entry.through(), entry));
    return byVersion.values().stream()
        .filter(entry -> versions.test(entry.through()))
        .map(this::describe)
        .toList();
  }

  private static boolean leadsTo(Entry checkpoint, Entry end) {
    return checkpoint.layout().equals(end.layout()) && checkpoint.through() <= end.through();
  }

  /** An earlier checkpoint may lead where one does not that is damaged, or of another history. */
  private RestorePoint reach(Entry end) {
    List<Entry> bases =
        checkpointsOf(end.layout().clusterId()).stream()
            .filter(base -> end.isEpoch() ? leadsTo(base, end) : base.equals(end))
            .toList();
    for (int at = bases.size() - 1; ; at--) {
      try {
        return reach(bases.get(at), end);
      } catch (FormatException e) {
        if (at == 0) {
          throw e;
        }
        passedOver.add(String.valueOf(e.getMessage()));
      }
    }
  }

  private RestorePoint reach(Entry base, Entry end) {
    Description description = describe(base);
    if (isMixedByEarlierRelease(description, end) && !isDatedByFastClock(base, end)) {
      throw RestorePoint.otherHistory(description, end.timeMillis());
    }
    List<Entry> earlier =
        epochsOf(base.layout().clusterId()).stream()
            .filter(epoch ->
                epoch.equals(end) || (leadsTo(epoch, end) && epoch.through() < end.through()))
            .toList();
    return follow(base, description, earlier.reversed(), end.through());
  }

  /**
   * A follower of release 0.4.0 went on to copy the checkpoints of a cluster that had been put
   * back. Those have no lineage, but are dated after the epochs that seem to follow them.
   */
  private boolean isMixedByEarlierRelease(Description base, Entry end) {
    return base.lineage().equals(Lineage.UNKNOWN)
        && base.timeMillis() > end.timeMillis() + Dating.ROUGHNESS_MILLIS
        && !hasRunHere(end.layout().clusterId());
  }

  /**
   * Such a checkpoint is dated after its own upload. So is any in a store whose clock is slow, but
   * one of another history reached the copy after the epochs that it does not lead to.
   */
  private static boolean isDatedByFastClock(Entry base, Entry end) {
    long uploadedMillis = base.object().modifiedEpochMillis();
    return base.timeMillis() > uploadedMillis + Dating.ROUGHNESS_MILLIS
        && uploadedMillis < end.object().modifiedEpochMillis();
  }

  private RestorePoint follow(
      Entry base, Description description, List<Entry> latestFirst, long through) {
    List<Entry> chain =
        HistoryLayout.chain(
            latestFirst,
            base.through(),
            through,
            later ->
                Epoch.decode(Fiber.await(fetch(later.object())), later.object().name()).previous());
    if ((chain.isEmpty() ? through : chain.getLast().after()) > base.through()) {
      throw new KeystoneException(
          ErrorCode.ARGUMENT,
          "the bucket lacks the archive from just before %s, so only a time before that gap can be restored, such as the checkpoint of %s"
              .formatted(chain.getLast().time(), base.time()));
    }
    RestorePoint.Builder point = new RestorePoint.Builder(base.layout(), description);
    ReadAhead.forEach(
        chain.reversed(),
        entry -> fetch(entry.object()),
        (entry, bytes) ->
            point.add(Epoch.decode(bytes, entry.object().name()), entry.dating().doubtMillis()));
    return point.build();
  }

  /** The checkpoints, and the ends of the epochs that follow one. */
  private List<Entry> points(long cluster) {
    List<Entry> bases = checkpointsOf(cluster);
    return Stream.concat(
            bases.stream(),
            epochsOf(cluster).stream()
                .filter(epoch -> bases.stream().anyMatch(base -> leadsTo(base, epoch))))
        .sorted(IN_ORDER)
        .toList();
  }

  private List<Entry> checkpointsOf(long cluster) {
    return checkpoints.stream().filter(entry -> entry.layout().clusterId() == cluster).toList();
  }

  private List<Entry> epochsOf(long cluster) {
    return epochs.computeIfAbsent(cluster, _ -> list(new HistoryLayout(cluster, 0).epochFolder()));
  }

  private Description describe(Entry checkpoint) {
    return Description.decode(Fiber.await(fetch(checkpoint.object())), checkpoint.object().name());
  }

  private List<Entry> list(String folder) {
    return HistoryLayout.parse(Fiber.await(blobs.list(folder))).stream().sorted(IN_ORDER).toList();
  }

  private CompletableFuture<byte[]> fetch(BlobInfo object) {
    return blobs.get(object.name(), 0, Math.toIntExact(object.sizeBytes()), Replay.PATIENT);
  }
}
