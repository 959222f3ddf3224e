package keystone.bulk.backup;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import keystone.blob.BlobInfo;
import keystone.bulk.Workers;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryState;
import keystone.wire.storage.BucketResidue;

/**
 * Deletes from a follower's copy what the cluster has given up (K18). No later checkpoint or epoch
 * can need any of that, so it takes no lock, and may be stopped or held up anywhere. Its methods
 * block.
 *
 * @param state the directory's, from before this reads the bucket
 * @param version the directory's version then
 */
record CopyPruning(FollowerBucket bucket, Workers workers, HistoryState state, long version) {
  /** Whether the checkpoints at and before the archive's start all have descriptions. */
  static boolean isPossible(HistoryState state) {
    long start = state.archive().start();
    return state.scheduled().stream().anyMatch(each -> each.version() == start)
        && state.listed().stream().allMatch(each -> each.isReady() || each.version() > start);
  }

  /**
   * Call it once the copy has a scheduled checkpoint that is listed. Returns what the store may
   * keep even so.
   */
  BucketResidue run() {
    HistoryLayout layout = bucket.layout();
    long start = state.archive().start();
    Set<Long> folders = new HashSet<>(state.inheritance().clusters());
    folders.add(layout.clusterId());
    List<BlobInfo> listing = Copies.await(bucket.target().list(""));
    Set<String> objects = new HashSet<>();
    listing.stream()
        .map(BlobInfo::name)
        .filter(
            name -> BucketLayout.isOfGraph(name) && folders.contains(BucketLayout.clusterOf(name)))
        .forEach(objects::add);
    // Listed after the objects, each of which was planned before it was copied.
    List<Entry> plans = bucket.plans();
    plans.stream()
        .filter(plan -> !isOver(plan))
        .flatMap(plan -> bucket.read(plan).stream())
        .forEach(plan -> objects.removeAll(plan.objects()));
    // Any other object was made by the start, so no later checkpoint has it unless these do.
    state.listed().stream()
        .filter(each -> each.version() <= start)
        .forEach(each ->
            CheckpointCopy.describe(bucket, each).objects().keySet().forEach(objects::remove));

    List<Entry> descriptions = in(listing, List.of(layout.descriptionFolder())).toList();
    delete(descriptions.stream().filter(each -> isDropped(each, descriptions)));
    delete(in(listing, List.of(layout.epochFolder())).filter(entry -> entry.through() <= start));
    // A restore in place claims the folders, and only then reads descriptions and headers (K8).
    bucket.requireHeld(folders);
    delete(in(listing, layout.changeFolders()).filter(entry -> entry.through() <= start));
    delete(List.copyOf(objects));
    delete(plans.stream().filter(this::isOver));
    return Copies.await(
        bucket
            .target()
            .origin()
            .residue(name ->
                folders.contains(BucketLayout.clusterOf(name))
                    && !name.startsWith(HistoryLayout.FOLLOWERS)));
  }

  private boolean isOver(Entry plan) {
    return plan.through() <= state.archive().start()
        && state.listed().stream().noneMatch(each -> each.version() == plan.through());
  }

  /** One log entry's checkpoints share a version and a time, so only the contents tell. */
  private boolean isDropped(Entry description, List<Entry> all) {
    List<Checkpoint> owners = state.listed().stream().filter(description::isOf).toList();
    boolean hasTwin =
        all.stream().filter(other -> other.through() == description.through()).count() > 1;
    return description.through() <= version
        && owners.stream()
            .noneMatch(owner ->
                !hasTwin
                    || Described.read(bucket.target(), description.object(), owner.name())
                        .isPresent());
  }

  private static Stream<Entry> in(List<BlobInfo> listing, List<String> folders) {
    return HistoryLayout.parse(
        listing.stream()
            .filter(object -> folders.stream().anyMatch(object.name()::startsWith))
            .toList())
        .stream();
  }

  private void delete(Stream<Entry> entries) {
    delete(entries.map(entry -> entry.object().name()).toList());
  }

  private void delete(List<String> names) {
    workers.times(4).forEach("Pruning", names, name -> Copies.await(bucket.target().delete(name)));
  }
}
