package keystone.proxy.feed;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keystone.directory.client.NodeAgent;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.proxy.waiting.Lifeline;
import keystone.wire.history.Epoch;
import keystone.wire.history.EpochLinks;
import keystone.wire.history.ReadArchive;
import org.jspecify.annotations.Nullable;

/**
 * Finds and fetches the archive's logged epochs for one query (D4). Its methods block the fiber.
 */
final class ArchiveReader implements FeedFile.Store {
  static final int PIECE_BYTES = 1 << 20;

  private final ArchiveLinks links;
  private final Lifeline lifeline;
  private final Runnable afterFailure;

  /** The way back from a frontier. Those that have been passed are dropped. */
  private final ArrayDeque<Epoch> path = new ArrayDeque<>();

  /** Part of an object, whose first piece has been asked for. */
  private record Fetch(
      String name,
      int offset,
      int sizeBytes,
      ReadArchive.@Nullable Described described,
      CompletableFuture<Optional<byte[]>> firstPiece) {}

  /** What runs after a failed read throws if there is no point in another. */
  ArchiveReader(ArchiveLinks links, Lifeline lifeline, Runnable afterFailure) {
    this.links = links;
    this.lifeline = lifeline;
    this.afterFailure = afterFailure;
  }

  /** The epoch that has a version. Each call asks for a later one, up to the latest header's. */
  Epoch epochOf(long version, EpochLinks.Link latest) {
    path.removeIf(epoch -> epoch.through() < version);
    while (path.isEmpty() || path.getLast().after() >= version) {
      EpochLinks.Link link = path.isEmpty() ? latest : path.getLast().links().towards(version);
      path.add(Epoch.decode(start(link.header(), 0, link.sizeBytes()).get(), link.header()));
    }
    return path.getLast();
  }

  @Override
  public Supplier<byte[]> start(String name, int offset, int sizeBytes) {
    Fetch fetch =
        new Fetch(
            name,
            offset,
            sizeBytes,
            null,
            links.read(name, offset, Math.min(sizeBytes, PIECE_BYTES), null, lifeline));
    return () -> finish(fetch);
  }

  int levelOf(ReadArchive.Described described) {
    return finish(new Fetch("", 0, 1, described, links.read("", 0, 1, described, lifeline)))[0];
  }

  private byte[] finish(Fetch fetch) {
    ByteBuffer object = ByteBuffer.allocate(fetch.sizeBytes);
    long sinceNanos = nowNanos();
    for (CompletableFuture<Optional<byte[]>> piece = fetch.firstPiece; ; ) {
      var _ = piece.thenRunAsync(lifeline::wake, links.loop());
      lifeline.awaitCluster(piece::isDone, "a storage node to read the archive");
      if (piece.join().isPresent()) {
        object.put(piece.join().orElseThrow());
        sinceNanos = nowNanos();
        lifeline.meter().addRemoteWork(0, 1);
      } else {
        afterFailure.run();
        pause(sinceNanos);
      }
      if (!object.hasRemaining()) {
        return object.array();
      }
      piece =
          links.read(
              fetch.name,
              fetch.offset + object.position(),
              Math.min(object.remaining(), PIECE_BYTES),
              fetch.described,
              lifeline);
    }
  }

  long nowNanos() {
    return links.loop().nowNanos();
  }

  /** Waits a moment, or throws if nothing has come for too long. */
  void pause(long sinceNanos) {
    if (nowNanos() - sinceNanos > Lifeline.PATIENCE_NANOS) {
      throw new KeystoneException(
          ErrorCode.UNAVAILABLE,
          "The change feed has stalled: it needs every partition, and the bucket. No event is lost; retry");
    }
    lifeline.sleep(NodeAgent.HEARTBEAT_NANOS);
  }
}
