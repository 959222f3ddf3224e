package keystone.node.history;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import keystone.blob.BlobInfo;
import keystone.directory.client.HistoryClient;
import keystone.node.bucket.BucketWatch;
import keystone.runtime.Fiber;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.store.history.Replay;
import keystone.wire.directory.ClusterImage;
import keystone.wire.directory.ImageDelta;
import keystone.wire.history.HistoryCommand;
import keystone.wire.history.HistoryReply;
import keystone.wire.history.HistoryState;

/**
 * One turn of the primary of partition 0, which coordinates the cluster's history. It needs no
 * fence: all that it writes is true whoever writes it, the directory takes each step once, and it
 * deletes only what the directory has given up for good.
 *
 * @param now the directory as the turn began
 * @param image the whole cluster at that version
 */
record Coordinator(
    HistoryReply now,
    ClusterImage image,
    HistoryClient directory,
    HistoryUploads uploads,
    BucketWatch bucket) {
  HistoryState state() {
    return now.state();
  }

  HistoryLayout layout() {
    return HistoryUploads.layoutOf(image);
  }

  /** This and the rest block the calling fiber. */
  void log(HistoryCommand command) {
    Fiber.await(directory.apply(command));
  }

  /** The same turn at a new version. */
  Coordinator later() {
    HistoryReply next = Fiber.await(directory.lookWithRouting(image.version()));
    return new Coordinator(
        next, image.with(ImageDelta.decode(next.delta())), directory, uploads, bucket);
  }

  /** B7. */
  void confirm(List<String> names) {
    Fiber.await(bucket.confirm(names));
  }

  List<HistoryLayout.Entry> list(String folder) {
    return HistoryLayout.parse(Fiber.await(uploads.blobs().list(folder)));
  }

  Description describe(HistoryLayout.Entry entry) {
    BlobInfo object = entry.object();
    return Description.decode(
        Fiber.await(
            uploads
                .blobs()
                .get(object.name(), 0, Math.toIntExact(object.sizeBytes()), Replay.PATIENT)),
        object.name());
  }

  void delete(String folder, Predicate<HistoryLayout.Entry> isGarbage) {
    delete(list(folder).stream().filter(isGarbage).toList());
  }

  /** A few at a time. */
  void delete(List<HistoryLayout.Entry> garbage) {
    for (List<HistoryLayout.Entry> batch :
        garbage.stream().gather(Gatherers.windowFixed(16)).toList()) {
      if (!bucket.permitsDeletes()) {
        throw new CancellationException("the node has no lease on the bucket");
      }
      batch.stream()
          .map(entry -> uploads.blobs().delete(entry.object().name()))
          .toList()
          .forEach(Fiber::await);
    }
  }
}
