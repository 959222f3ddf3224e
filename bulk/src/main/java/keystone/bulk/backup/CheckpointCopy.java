package keystone.bulk.backup;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import keystone.blob.BlobInfo;
import keystone.bulk.BulkException;
import keystone.bulk.Progress;
import keystone.bulk.Workers;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.HistoryLayout.Entry;
import keystone.store.manifest.BucketLayout;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.HistoryState;

/**
 * Adds the cluster's checkpoints to a follower's copy (K17), and to those that it has, any object
 * that has gone. The plan goes first, and the description last. Its methods block.
 */
record CheckpointCopy(
    FollowedHistory history, FollowerBucket bucket, Workers workers, Progress progress) {

  /** The ready ones of an owner epoch, but for those of backups, which last only a moment. */
  static List<Checkpoint> offered(HistoryState state, int ownerEpoch) {
    return state.listed().stream()
        .filter(each -> each.isReady() && each.ownerEpoch() == ownerEpoch)
        .filter(each -> !each.name().startsWith(Description.BACKUP))
        .toList();
  }

  /**
   * Needs a scheduled one among those offered.
   *
   * @param base is told the version of the latest scheduled one, as soon as the copy has it
   * @return that one's description
   */
  BlobInfo run(HistoryState state, LongConsumer base) {
    List<Checkpoint> rest = new ArrayList<>(offered(state, bucket.layout().ownerEpoch()));
    Checkpoint latest =
        rest.reversed().stream().filter(Checkpoint::isScheduled).findFirst().orElseThrow();
    rest.remove(latest);
    List<BlobInfo> listing = Copies.await(bucket.target().list(""));
    long first = firstUseful(listing, state.archive().start());
    Map<String, Long> held = new HashMap<>();
    listing.forEach(object -> held.put(object.name(), object.sizeBytes()));
    Described described = copy(latest, held);
    base.accept(latest.version());
    rest.reversed().stream()
        .filter(each -> !each.isScheduled() || each.version() >= first)
        .forEach(each -> copy(each, held));
    return new BlobInfo(described.name(), described.bytes().length, 0);
  }

  /**
   * Copies what has gone of the checkpoints that the copy has plans for. Takes its objects' sizes.
   */
  void mend(HistoryState state, Map<String, Long> held) {
    List<Entry> plans = bucket.plans();
    offered(state, bucket.layout().ownerEpoch()).stream()
        .filter(each -> plans.stream().anyMatch(plan -> plan.through() == each.version()))
        .forEach(each -> copy(each, held));
  }

  /** No epoch of the copy will follow a scheduled checkpoint before this version. */
  private long firstUseful(List<BlobInfo> listing, long start) {
    List<Entry> own =
        HistoryLayout.parse(
            listing.stream()
                .filter(object ->
                    object.name().startsWith(bucket.layout().descriptionFolder())
                        || object.name().startsWith(bucket.layout().epochFolder()))
                .toList());
    return own.stream().anyMatch(entry -> entry.through() >= start)
        ? own.stream().mapToLong(Entry::through).min().orElseThrow()
        : Long.MAX_VALUE;
  }

  private Described copy(Checkpoint checkpoint, Map<String, Long> held) {
    Described described = describe(bucket, checkpoint);
    List<Map.Entry<String, Long>> lacking =
        described.objects().entrySet().stream()
            .filter(object -> !object.getValue().equals(held.get(object.getKey())))
            .toList();
    if (lacking.isEmpty() && held.containsKey(described.name())) {
      return described;
    }
    bucket.plan(checkpoint.version(), history.seen(), described.objects().keySet());
    try (Passage passage = new Passage()) {
      workers.forEach(
          "Copying the checkpoint '" + checkpoint.name() + "'",
          lacking,
          object ->
              passage.copy(
                  bucket.source(),
                  object.getKey(),
                  object.getValue(),
                  bucket.target(),
                  object.getKey()));
    }
    held.putAll(described.objects());
    bucket.copyRestoreMarks();
    bucket.requireHeld(BucketLayout.clustersOf(described.objects().keySet()));
    bucket.put(described.name(), ByteBuffer.wrap(described.bytes()));
    progress.note(
        "Copied the checkpoint '%s' of %s, with %d of its %d objects."
            .formatted(
                checkpoint.name(), described.time(), lacking.size(), described.objects().size()));
    return described;
  }

  static Described describe(FollowerBucket bucket, Checkpoint checkpoint) {
    return Described.find(bucket.source(), bucket.layout().clusterId(), checkpoint)
        .orElseThrow(() ->
            new BulkException(
                "the cluster's bucket no longer has the checkpoint '" + checkpoint.name() + "'."));
  }
}
