package keystone.bulk.backup;

import static java.time.temporal.ChronoUnit.SECONDS;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import keystone.blob.BlobStore;
import keystone.blob.ForwardingBlobStore;
import keystone.blob.Urgency;
import keystone.blob.lease.Markers;
import keystone.bulk.BulkException;
import keystone.bulk.Fibers;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.bulk.cluster.ClusterSession;
import keystone.directory.client.HistoryClient;
import keystone.model.KeystoneException;
import keystone.proxy.system.Administration;
import keystone.store.history.HistoryLayout;
import keystone.store.history.InheritedHistory;
import keystone.store.history.Replay;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.store.history.UnfinishedRestores;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.wire.directory.OwnerRecord;
import keystone.wire.history.HistoryCommand;
import keystone.wire.settings.ClusterSettings;

/**
 * Loads a point of a bucket's history into a new cluster, by a {@link Replay} and an {@link
 * Adoption} (A9, K8). Its methods block.
 */
public final class HistoryRestore implements AutoCloseable {

  private final BlobStore source;
  private final PointChoice choice;
  private final Progress progress;
  private final RestoreLoops loops = new RestoreLoops();
  private final SoundPoints points;
  private boolean mayDelayErasure;

  /** Stops another cluster from changing the bucket, and returns once it has (B5). */
  public interface Takeover {
    /** Returns the owner record that it has written. */
    OwnerRecord from(long cluster);
  }

  /**
   * Makes one that has read nothing.
   *
   * @param source tries failed reads again
   */
  public HistoryRestore(BlobStore source, PointChoice choice, Progress progress) {
    this.source = source;
    this.choice = choice;
    this.progress = progress;
    points = new SoundPoints(source, loops.all().getFirst(), progress);
  }

  /**
   * The point that would be restored, unless that would fail for its objects. It needs no cluster.
   */
  public RestorePoint check() {
    RestorePoint point = find(0);
    points.readThrough(points.requireChanges(point));
    points.readThrough(point.checkpoint().objectSizes());
    return point;
  }

  /** Copies the objects, so the cluster that wrote them may go on. */
  public RestorePoint copyInto(
      ClusterSession session, BlobStore target, Instant now, boolean ignoreItsTime) {
    long own = session.call(Administration::clusterId);
    RestorePoint point = findFor(session, target, own);
    EarlierRun earlier = new EarlierRun(session, target, point.layout().clusterId(), progress);
    Optional<RestorePoint> loaded =
        earlier.finish(version -> ifWanted(version, point, earlier.marks()), () -> {});
    if (loaded.isPresent()) {
      return loaded.get();
    }
    Adoption adoption = begin(session, target, point, now, ignoreItsTime);
    BlobStore both = new Joined(source, target, own);
    List<List<SegmentRef>> replayed = replay(point, both, adoption::prefix);
    Staging staging = adoption.staging();
    int count = session.call(Administration::partitionCount);
    List<List<SegmentRef>> segments;
    try (Passage passage = new Passage()) {
      segments =
          count > replayed.size()
              ? loops.split(replayed, count, point.catalog(), both, staging)
              : staging.copy(
                  replayed,
                  name -> BucketLayout.isOfCluster(name, own) ? null : name,
                  "Copying",
                  (name, sizeBytes, newName) ->
                      passage.copy(source, name, sizeBytes, target, newName));
    }
    adoption.publish(graphOf(point, segments), () -> {}, () -> {});
    return point;
  }

  /** A source that goes on writing has had other latest points. */
  private Optional<RestorePoint> ifWanted(long version, RestorePoint chosen, RestoreMarks marks) {
    if (version == chosen.version()) {
      return Optional.of(chosen);
    }
    return choice.isLatest() && marks.wasLatest(version)
        ? onFiber(() -> new StoredHistory(source).ofVersion(chosen.layout(), version))
        : Optional.empty();
  }

  /** Lets {@link #inPlace} keep earlier clusters' history past the deadline for erasure. */
  public void allowLateErasure() {
    mayDelayErasure = true;
  }

  /**
   * Takes the objects over where they lie, and stops every cluster that could delete one.
   *
   * @param unchecked whether to use a backup without reading it through
   */
  public RestorePoint inPlace(
      ClusterSession session,
      Takeover takeover,
      boolean unchecked,
      Instant now,
      boolean ignoreItsTime) {
    long own = session.call(Administration::clusterId);
    RestorePoint first = findFor(session, source, own);
    int partitions = first.checkpoint().manifests().size();
    if (session.call(Administration::partitionCount) != partitions) {
      throw new BulkException(
          "a restore in place keeps the history's partitions. Make a cluster with --partitions %d."
              .formatted(partitions));
    }
    Runnable inheritAll =
        () -> inherit(session, onFiber(() -> new StoredHistory(source).sourcesOf(own)));
    if (new EarlierRun(session, source, first.layout().clusterId(), progress)
        .finish(first.version(), inheritAll)) {
      return first;
    }
    if (!mayDelayErasure) {
      requireTimelyErasure(session, first.layout().clusterId(), own, now);
    }
    Adoption adoption = begin(session, source, first, now, ignoreItsTime);
    // The takeover cannot be undone.
    points.requireChanges(first);
    if (!unchecked) {
      readThroughIfBackup(first);
    }
    RestorePoint point = first;
    Map<Long, OwnerRecord> family = new ConcurrentHashMap<>();
    while (true) {
      List<Long> more =
          sharersOf(point).stream()
              .filter(each -> each != own && !family.containsKey(each))
              .toList();
      if (more.isEmpty()) {
        break;
      }
      new Workers(more.size(), progress)
          .forEach(
              "Taking the bucket over",
              more.size(),
              (_, at) -> family.put(more.get(at), takeover.from(more.get(at))));
      // Until now they could add epochs and backups, and remove them.
      point = find(own);
    }
    if (!unchecked && point.version() != first.version()) {
      readThroughIfBackup(point);
    }
    String tag = UnfinishedRestores.inPlaceOf(point.layout().clusterId());
    List<List<SegmentRef>> segments =
        replay(point, source, partition -> adoption.prefix(partition) + tag);
    // Until it has the schema, the cluster may yet be given another graph, and is no heir.
    Runnable becomeHeir =
        () -> {
          recordAsHeir(own, family);
          inherit(session, List.of());
        };
    // It inherits only after the attach, or a cluster whose restore had failed would in time delete
    // the graph.
    adoption.publish(graphOf(point, segments), becomeHeir, inheritAll);
    return point;
  }

  @Override
  public void close() {
    loops.close();
  }

  private Adoption.Graph graphOf(RestorePoint point, List<List<SegmentRef>> segments) {
    return new Adoption.Graph(
        point.layout().clusterId(),
        point.version(),
        choice.isLatest(),
        point.catalog().withoutCommonValues(),
        point.nextId(),
        segments);
  }

  /**
   * A rival restore (K14) and a take-bucket (B11) also write before they read, so of two at least
   * one sees the other.
   */
  private void recordAsHeir(long own, Map<Long, OwnerRecord> takenOver) {
    List<String> records =
        takenOver.keySet().stream().map(earlier -> HistoryLayout.heir(own, earlier)).toList();
    records.forEach(name -> Adoption.mark(source, name));
    Optional<String> objection = findRival(own, takenOver);
    if (objection.isPresent()) {
      records.forEach(name -> Copies.await(source.delete(name)));
      throw new BulkException(objection.get());
    }
  }

  private Optional<String> findRival(long own, Map<Long, OwnerRecord> takenOver) {
    return onFiber(() -> new StoredHistory(source).family(own)).stream()
        .filter(other -> other != own && !takenOver.containsKey(other))
        .findFirst()
        .map(
            "another restore in place has meanwhile given that graph to the cluster %016x. Use that cluster if its restore has succeeded. Running this command again may take the bucket from it."
                ::formatted)
        .or(() ->
            takenOver.entrySet().stream()
                .filter(taken ->
                    Copies.await(
                        new Markers(source, taken.getKey()).hasRenewalBeyond(taken.getValue())))
                .findFirst()
                .map(taken ->
                    "the cluster %016x has taken the bucket back meanwhile. Running this command again takes it once more."
                        .formatted(taken.getKey())));
  }

  /** All that the target inherits stays for a checkpoint's life from now (K9). */
  private void requireTimelyErasure(ClusterSession session, long from, long own, Instant now) {
    ClusterSettings settings = settingsOf(session);
    Instant end = now.plus(settings.maxKeep());
    onFiber(() -> InheritedHistory.erasureDeadline(new StoredHistory(source), from, own, settings))
        .filter(end::isAfter)
        .ifPresent(deadline -> {
          throw new BulkException(
              "the bucket still has the history from before an earlier restore in place. Data that was deleted then may be due for erasure by %s, and this restore would keep it until %s. Nothing has been changed. Add --delay-erasure, and run 'keystone admin erase' once you need no other time."
                  .formatted(deadline.truncatedTo(SECONDS), end.truncatedTo(SECONDS)));
        });
  }

  private static ClusterSettings settingsOf(ClusterSession session) {
    return session
        .call(cluster ->
            HistoryClient.repeat(
                session.history()::look,
                now -> now.state().settings() != null || now.state().maxKeepSeconds() > 0,
                cluster::catalog))
        .state()
        .settingsGiven(ClusterSettings.leastFor(0, 0));
  }

  private static void inherit(ClusterSession session, List<Long> clusters) {
    session.run(cluster ->
        HistoryClient.repeat(
            () -> session.history().apply(new HistoryCommand.Inherit(clusters)),
            _ -> true,
            cluster::catalog));
  }

  /** The clusters whose folders go with a point's (K8). */
  private Set<Long> sharersOf(RestorePoint point) {
    return onFiber(() -> {
      StoredHistory history = new StoredHistory(source);
      Set<Long> family = history.family(point.layout().clusterId());
      Set<Long> sharers = history.sharers(point.layout().clusterId());
      for (long other : sharers) {
        if (!family.contains(other) && history.hasRunHere(other)) {
          throw new BulkException(
              "that graph shares objects with the cluster %016x, which has run on this bucket and would lose it. Restore without --in-place."
                  .formatted(other));
        }
      }
      return sharers;
    });
  }

  /** In its cluster's own bucket, a backup's checkpoint is one like any other. */
  private void readThroughIfBackup(RestorePoint point) {
    if (point.checkpoint().isBackup()
        && !Copies.await(Markers.hasRunOn(source, point.layout().clusterId()))) {
      points.readThrough(point.checkpoint().objectSizes());
    }
  }

  private RestorePoint findFor(ClusterSession session, BlobStore target, long own) {
    try {
      return find(own);
    } catch (BulkException | KeystoneException e) {
      throw EarlierRun.openIfLoaded(session, target, progress, e);
    }
  }

  private RestorePoint find(long target) {
    return points.find(choice, target);
  }

  private Adoption begin(
      ClusterSession session,
      BlobStore target,
      RestorePoint point,
      Instant now,
      boolean ignoreItsTime) {
    Adoption.requireFit(
        session, "the history", point.level(), point.checkpoint().manifests().size());
    return new Adoption(
        session,
        target,
        now,
        ignoreItsTime ? now : Instant.ofEpochMilli(point.timeMillis() - point.doubtMillis()),
        progress);
  }

  private List<List<SegmentRef>> replay(
      RestorePoint point, BlobStore blobs, IntFunction<String> prefixes) {
    List<Manifest> manifests =
        onFiber(() ->
            Replay.run(
                point,
                blobs,
                loops.all(),
                RestoreLoops.SETTINGS,
                _ -> true,
                prefixes,
                share -> progress.update("Replaying", share)));
    return Adoption.segmentsOf(manifests, point.catalog());
  }

  private <T> T onFiber(Supplier<T> work) {
    return Fibers.call(loops.all().getFirst(), work);
  }

  /** Writes to the new cluster's bucket, and reads from whichever has the object. */
  private static final class Joined extends ForwardingBlobStore {
    private final BlobStore source;
    private final long own;

    Joined(BlobStore source, BlobStore target, long own) {
      super(target);
      this.source = source;
      this.own = own;
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Urgency urgency) {
      return BucketLayout.isOfCluster(name, own)
          ? super.get(name, offset, length, urgency)
          : source.get(name, offset, length, urgency);
    }
  }
}
