package keystone.node.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.directory.client.HistoryClient;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.change.KeyUse;
import keystone.model.io.ByteWriter;
import keystone.node.history.RowFitting.Origin;
import keystone.runtime.Fiber;
import keystone.runtime.Loop;
import keystone.store.Store;
import keystone.store.StoreSettings;
import keystone.store.history.Description;
import keystone.store.history.ReadAhead;
import keystone.store.history.Replay;
import keystone.store.history.RestorePoint;
import keystone.store.history.StoredHistory;
import keystone.store.job.StoredRows;
import keystone.store.manifest.BucketLayout;
import keystone.store.manifest.KeptHistory;
import keystone.store.manifest.Manifest;
import keystone.wire.Network;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ImageDelta;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.Placement;
import keystone.wire.history.ChangeFile;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;
import keystone.wire.history.RebuiltCopy;

/**
 * Rebuilds the partitions that have lost every copy, while the others serve (Q1 to Q10). It runs in
 * an operator's process, and changes nothing that users see until its last step, so it can be run
 * again after any failure. Its methods block the calling fiber, and throw {@link
 * KeystoneException}.
 */
public final class Rebuild {
  private final Loop loop;
  private final HistoryClient directory;
  private final NodeCalls calls;
  private final BlobStore blobs;
  private final StoreSettings settings;
  private ClusterImage image = ClusterImage.EMPTY;

  /**
   * What becomes of the edges that a later cutoff expires, unless a lost write renewed them (Q8).
   */
  public enum DoubtfulEdges {
    /** A plan that has any cannot be applied. */
    ASK,
    /** They come back without a time. */
    KEEP,
    DROP
  }

  /**
   * What a rebuild brings back, and what it cannot.
   *
   * @param point the last that the archive has of the partitions
   * @param mendedEdges how many later changes of edges the other partitions have supplied
   * @param bareVertices those that such edges need, and whose properties are lost
   * @param keylessVertices those of them whose ids were generated, and so hold no key
   * @param rescaledEdges those whose times it has put in the unit of a later cutoff
   * @param timelessEdges those that it has saved from such a cutoff by removing their times
   * @param expiredEdges those that such a cutoff may or may not be meant for, and that it expires
   */
  public record Plan(
      RestorePoint point,
      ClusterImage image,
      Map<Integer, Manifest> manifests,
      long mendedEdges,
      List<VertexId> bareVertices,
      Set<VertexId> keylessVertices,
      long rescaledEdges,
      List<TimelessEdge> timelessEdges,
      long expiredEdges,
      DoubtfulEdges choice) {
    /** Throws if it would drop edges that the operator has not given up. */
    public void requireDecided() {
      if (choice == DoubtfulEdges.ASK && expiredEdges > 0) {
        throw new KeystoneException(
            ErrorCode.ARGUMENT,
            "a cutoff that was set since expires %d edges by their archived times, and nothing shows whether the lost writes had renewed them. Pass --doubtful-edges keep to bring them back without a time, or --doubtful-edges drop. Nothing was changed"
                .formatted(expiredEdges));
      }
    }

    /** Those that must be confirmed (B7) before it is applied. */
    public List<String> objectNames() {
      return manifests.values().stream()
          .flatMap(manifest ->
              Stream.concat(
                  new Manifest(0, manifest.segments()).objectSizes().keySet().stream(),
                  manifest.history().spills().stream().map(ChangeFileRef::name)))
          .toList();
    }
  }

  /** An edge that comes back without the time that the archive has for it (Q8). */
  public record TimelessEdge(VertexId start, int type, VertexId end, Object time) {}

  /** The store tries failed reads again. */
  public Rebuild(
      Loop loop,
      Network network,
      HistoryClient directory,
      BlobStore blobs,
      StoreSettings settings) {
    this.loop = loop;
    this.directory = directory;
    this.calls = new NodeCalls(loop, network);
    this.blobs = blobs;
    this.settings = settings;
  }

  /** As the next, before the operator has been asked. */
  public Optional<Plan> plan() {
    return planWith(DoubtfulEdges.ASK);
  }

  /** Makes the partitions' objects. It is empty if no partition is down. */
  public Optional<Plan> planWith(DoubtfulEdges choice) {
    List<Placement> lost = lostIn(look());
    if (lost.isEmpty()) {
      return Optional.empty();
    }
    Fiber.await(directory.apply(new HistoryCommand.OutdateWrites()));
    HistoryReply now = look();
    if (!epochsOf(lost).equals(epochsOf(lostIn(now)))) {
      throw changed();
    }
    StoredHistory history =
        new StoredHistory(blobs, entry -> now.state().listed().stream().anyMatch(entry::isOf));
    RestorePoint point =
        latestPoint(history, now)
            .orElseThrow(() ->
                new KeystoneException(
                    ErrorCode.ARGUMENT,
                    "the bucket has no history that reaches to the loss. Restore a backup, or an earlier time"));
    List<Manifest> replayed =
        Replay.run(
            point, blobs, List.of(loop), settings, now.lost()::contains, this::newPrefix, _ -> {});
    Map<Integer, Manifest> archived =
        now.lost().stream().collect(Collectors.toMap(id -> id, replayed::get));
    ReleasedKeys releasedKeys = new ReleasedKeys(point.catalog(), image.catalog(), now.nextId());
    RowFitting fitting = new RowFitting(point.catalog(), image.catalog(), releasedKeys);
    RescaledTimes times =
        new RescaledTimes(point.catalog(), image.catalog(), choice == DoubtfulEdges.KEEP);
    LostPartitions partitions =
        new LostPartitions(
            new Store(blobs, settings, loop),
            new HistoryUploads(loop, blobs),
            image,
            fitting,
            times.withoutLeaps(image.catalog()),
            archived,
            now.version(),
            this::newPrefix);
    StoredRows stored = new StoredRows(blobs, loop);
    new RekeyedLabels(fitting).empty(partitions, archived, stored);
    times.find(partitions, archived, stored);
    EdgeMending mending = new EdgeMending(partitions, stored, releasedKeys);
    KeyMending keys =
        new KeyMending(
            partitions,
            Math.max(loop.epochMillis(), SECONDS.toMillis(now.time().membersSeconds())));
    keys.restore(now.state().unarchivedKeys(), point.version());
    keys.revoke(partedBuilds(image));
    Consumer<ChangeFile.Part> follow = mending::follow;
    List<Placement> others =
        image.placements().stream().filter(each -> !now.lost().contains(each.partition())).toList();
    ReadAhead.forEach(
        new Shards(calls).archive(now, image, others, point.version()),
        file -> blobs.get(file.name(), 0, file.sizeBytes(), Replay.PATIENT),
        (file, bytes) ->
            ChangeFile.read(
                file, bytes, _ -> true, follow.andThen(keys::follow).andThen(times::follow)));
    mending.finish();
    times.rescale(partitions);
    keys.finish();
    Map<Integer, Manifest> manifests = partitions.finish();
    List<Description> checkpoints =
        history.descriptions(
            image.clusterId(),
            version ->
                now.state().checkpoints().stream().anyMatch(each -> each.version() == version));
    manifests.replaceAll((id, manifest) ->
        withHistory(id, manifest, checkpoints, point.version(), partitions.spillsOf(id)));
    return Optional.of(
        new Plan(
            point,
            image,
            manifests,
            mending.mended(),
            mending.bareVertices(),
            mending.bareVertices().stream()
                .filter(vertex -> !fitting.hasKeyInId(vertex, Origin.TAIL))
                .collect(Collectors.toSet()),
            times.rescaledEdges(),
            times.timelessEdges(),
            times.expiredEdges(),
            choice));
  }

  /**
   * Opens the partitions. The plan's objects must have been confirmed (B7), and the other
   * partitions must have their revocations (W30).
   */
  public void apply(Plan plan) {
    plan.requireDecided();
    List<RebuiltCopy.Taken> copies =
        plan.manifests.entrySet().stream()
            .map(entry -> give(plan.image.placement(entry.getKey()), entry.getValue()))
            .toList()
            .stream()
            .map(reply ->
                Optional.ofNullable(Fiber.await(reply).taken()).orElseThrow(Rebuild::changed))
            .toList();
    long manifestVersion = plan.manifests.values().iterator().next().version();
    long passed = 0;
    while (passed < manifestVersion) {
      passed = Fiber.await(directory.apply(new HistoryCommand.Pass())).version();
    }
    var _ = look();
    if (!partedBuilds(plan.image).containsAll(partedBuilds(image))) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE, "a constraint has been declared meanwhile. Run it again");
    }
    HistoryCommand reinstate =
        new HistoryCommand.Reinstate(copies, plan.point.catalog().uniques(), plan.point.version());
    var _ = log(reinstate);
    var _ = look();
    if (!copies.stream()
        .allMatch(taken -> image.placement(taken.partition()).inSync().contains(taken.copy()))) {
      throw changed();
    }
  }

  private static List<KeyUse.Build> partedBuilds(ClusterImage image) {
    return KeyUse.Build.partedByNewIds(image.catalog(), image.level());
  }

  private HistoryState log(HistoryCommand command) {
    return HistoryClient.repeat(() -> directory.apply(command), _ -> true, () -> {}).state();
  }

  /** A new owner epoch's first checkpoint needs every partition, and so may be missing. */
  private Optional<RestorePoint> latestPoint(StoredHistory history, HistoryReply now) {
    HistoryState state = now.state();
    return history
        .latestOwn(HistoryUploads.layoutOf(image), now)
        .filter(found -> state.isArchiving() && found.version() >= state.archive().frontier());
  }

  private HistoryReply look() {
    HistoryReply now = Fiber.await(directory.lookWithRouting(image.version()));
    image = image.with(ImageDelta.decode(now.delta()));
    loop.level().hear(image.level());
    return now;
  }

  private List<Placement> lostIn(HistoryReply now) {
    List<Placement> down =
        image.placements().stream().filter(each -> image.liveCopies(each) == 0).toList();
    for (Placement placement : down) {
      if (!now.lost().contains(placement.partition())) {
        throw new KeystoneException(
            ErrorCode.UNAVAILABLE,
            "partition %d is down, but may not be lost. Start %s, each with its own folder if that is left, and otherwise with an empty one"
                .formatted(
                    placement.partition(),
                    placement.inSync().stream()
                        .map(copy -> image.node(copy.node()).name())
                        .sorted()
                        .toList()));
      }
    }
    return down;
  }

  private static Map<Integer, Long> epochsOf(List<Placement> placements) {
    return placements.stream().collect(Collectors.toMap(Placement::partition, Placement::epoch));
  }

  /** It is of the lost term, so the next primary deletes what a failed run leaves (F4). */
  private String newPrefix(int partition) {
    return layout()
        .jobPrefix(partition, image.placement(partition).term(), 0, loop.random().nextLong());
  }

  private BucketLayout layout() {
    return new BucketLayout(image.clusterId(), image.ownerRecord().ownerEpoch());
  }

  /**
   * The manifest must go on keeping the objects of checkpoints (K2), and those that imports and
   * restores have attached (A8).
   */
  private Manifest withHistory(
      int partition,
      Manifest manifest,
      List<Description> checkpoints,
      long since,
      List<ChangeFileRef> spills) {
    List<String> attached =
        Stream.concat(
                namesIn(layout().importRoots(partition))
                    .filter(name -> BucketLayout.leadingNumber(name) == partition),
                namesIn(layout().partitionFolders(partition)).filter(BucketLayout::isStaged))
            .toList();
    return new Manifest(
        manifest.version(),
        manifest.segments(),
        checkpoints.stream().map(each -> each.manifests().get(partition)).toList(),
        List.of(),
        new KeptHistory(
            since, spills, List.of(new KeptHistory.Import(manifest.version(), attached))));
  }

  private Stream<String> namesIn(List<String> folders) {
    return folders.stream()
        .flatMap(folder -> Fiber.await(blobs.list(folder)).stream())
        .map(BlobInfo::name);
  }

  private CompletableFuture<RebuiltCopy.Reply> give(Placement lost, Manifest manifest) {
    NodeInfo node = image.node(lost.primary().node());
    ByteWriter out = new ByteWriter();
    manifest.write(out);
    return calls.give(
        node.coreAddress(),
        id -> new RebuiltCopy(id, node.process(), lost.partition(), lost.epoch(), out.toArray()));
  }

  private static KeystoneException changed() {
    return new KeystoneException(
        ErrorCode.UNAVAILABLE, "a node or a partition has changed meanwhile. Run it again");
  }
}
