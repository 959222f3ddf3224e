package keystone.node.history;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keystone.blob.BlobInfo;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.store.history.Description;
import keystone.store.history.HistoryLayout;
import keystone.wire.Peer;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.ReadArchive;
import keystone.wire.history.ShardOrder;

/** Reads the archive for proxies, which serve the change feed (D4). Call it on its loop only. */
public final class ArchiveGateway {
  private final Loop loop;
  private final BlobStore blobs;
  private final Set<Long> running = new HashSet<>();

  public ArchiveGateway(Loop loop, BlobStore blobs) {
    this.loop = loop;
    this.blobs = blobs;
  }

  public void answer(Peer from, ReadArchive request) {
    if (!running.add(request.id())) {
      from.send(new ReadArchive.Reply(request.id(), ShardOrder.Status.WORKING, new byte[0]));
      return;
    }
    Urgency urgency = new Urgency(Priority.QUERY, request.timeoutMillis(), request.team());
    ReadArchive.Described described = request.described();
    CompletableFuture<byte[]> read =
        described == null
            ? blobs.get(request.name(), request.offset(), request.sizeBytes(), urgency)
            : levelOf(described, urgency);
    var _ =
        read.whenCompleteAsync(
            (bytes, failure) -> {
              running.remove(request.id());
              from.send(
                  failure == null
                      ? new ReadArchive.Reply(request.id(), ShardOrder.Status.DONE, bytes)
                      : new ReadArchive.Reply(request.id(), ShardOrder.Status.FAILED, new byte[0]));
            },
            loop);
  }

  private CompletableFuture<byte[]> levelOf(ReadArchive.Described described, Urgency urgency) {
    Checkpoint checkpoint = described.checkpoint();
    return blobs
        .list(new HistoryLayout(described.clusterId(), checkpoint.ownerEpoch()).descriptionFolder())
        .thenComposeAsync(
            listing -> {
              BlobInfo object =
                  HistoryLayout.parse(listing).stream()
                      .filter(entry -> entry.isOf(checkpoint))
                      .findFirst()
                      .orElseThrow()
                      .object();
              return blobs
                  .get(object.name(), 0, Math.toIntExact(object.sizeBytes()), urgency)
                  .thenApply(
                      bytes -> new byte[] {(byte) Description.levelOf(bytes, object.name())});
            },
            loop);
  }
}
