package keystone.node.history;

import java.util.HashSet;
import java.util.Set;
import keystone.blob.BlobStore;
import keystone.blob.Priority;
import keystone.blob.Urgency;
import keystone.runtime.Loop;
import keystone.wire.Peer;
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
    var _ =
        blobs
            .get(
                request.name(),
                request.offset(),
                request.sizeBytes(),
                new Urgency(Priority.QUERY, request.timeoutMillis(), request.team()))
            .whenCompleteAsync(
                (bytes, failure) -> {
                  running.remove(request.id());
                  from.send(
                      failure == null
                          ? new ReadArchive.Reply(request.id(), ShardOrder.Status.DONE, bytes)
                          : new ReadArchive.Reply(
                              request.id(), ShardOrder.Status.FAILED, new byte[0]));
                },
                loop);
  }
}
