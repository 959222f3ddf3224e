package keystone.proxy.commit;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Catalog;
import keystone.model.change.Change;
import keystone.model.change.ChangeCodec;
import keystone.model.io.ByteWriter;
import keystone.proxy.cluster.Routing;
import keystone.wire.storage.Prepare;
import keystone.wire.storage.Room;

/**
 * Divides a transaction's changes into rounds of prepares (W13). Each round is answered before the
 * next leaves, so however large the transaction is, other writes wait for one round of it on a
 * connection, a node's loop or its disk.
 *
 * <p>A small transaction is one round. A larger one starts with an empty part for each primary,
 * which only asks for room.
 */
final class Rounds {
  private final long roundBytes;
  private final List<Share> shares;
  private int changeCount;
  private long encodedBytes;
  private long roomBytes;
  private int number;

  /** Some changes for the share at this position. A small transaction's room is not counted. */
  record Piece(
      int position, int partition, Prepare.Part part, List<Change> changes, long roomBytes) {}

  /** One partition's changes, and how many have been sent. */
  private static final class Share {
    final int partition;
    final List<Change> changes;
    final int[] sizes;
    int encodedBytes;
    int sent;
    int parts;
    long unsentRoomBytes;

    Share(int partition, List<Change> changes) {
      this.partition = partition;
      this.changes = changes;
      this.sizes = new int[changes.size()];
    }

    /** What the system's records take of the room that its deletes leave unused (W14). */
    long coveredRoomBytes() {
      long spareBytes = 0;
      long recordBytes = 0;
      for (int i = 0; i < sizes.length; i++) {
        Change change = changes.get(i);
        if (change instanceof Change.DeleteVertex) {
          spareBytes += Room.SPARE_BYTES_PER_DELETE;
        } else if (change.vertex().label() >= Catalog.FIRST_INTERNAL_LABEL) {
          recordBytes += Room.takenBy(sizes[i], 1);
        }
      }
      return Math.min(spareBytes, recordBytes);
    }
  }

  /**
   * @param roundBytes how much of its {@link Room} one round brings to each primary
   * @param checkpoint is run between the changes of a large transaction, as they are measured
   */
  Rounds(SortedMap<Integer, List<Change>> byPartition, long roundBytes, Runnable checkpoint) {
    this.roundBytes = roundBytes;
    this.shares = new ArrayList<>(byPartition.size());
    ByteWriter out = ByteWriter.forMeasuring();
    byPartition.forEach((partition, changes) -> {
      Share share = new Share(partition, changes);
      shares.add(share);
      changeCount += changes.size();
      for (int i = 0; i < changes.size(); i++) {
        out.truncate(0);
        ChangeCodec.write(out, changes.get(i));
        if (out.size() > Prepare.MAX_BYTES - share.encodedBytes) {
          throw tooLarge();
        }
        share.sizes[i] = out.size();
        share.encodedBytes += out.size();
        encodedBytes += out.size();
        roomBytes += Room.takenBy(out.size(), 1);
        if (roomBytes > roundBytes) {
          checkpoint.run();
        }
      }
    });
    rewind();
  }

  static KeystoneException tooLarge() {
    return new KeystoneException(
        ErrorCode.LIMIT_EXCEEDED,
        "A transaction may write at most " + (Prepare.MAX_BYTES >> 20) + " MiB to one partition");
  }

  int changeCount() {
    return changeCount;
  }

  long encodedBytes() {
    return encodedBytes;
  }

  boolean hasSentChanges() {
    return number > (isOne() ? 0 : 1);
  }

  private boolean isOne() {
    return roomBytes <= roundBytes;
  }

  /** Starts again, for a new transaction id. */
  void rewind() {
    number = 0;
    for (Share share : shares) {
      share.sent = 0;
      share.parts = 0;
      share.unsentRoomBytes = Room.takenBy(share.encodedBytes, share.changes.size());
    }
  }

  /** The next round, which is empty after the last. */
  List<Piece> next(Routing routing) {
    if (isOne()) {
      return number++ == 0 ? whole() : List.of();
    }
    boolean onlyAsks = number++ == 0;
    long remainingBytes = mostUnsentOnOneNode(routing, onlyAsks);
    boolean divisible =
        shares.stream().map(share -> routing.primaryNode(share.partition)).distinct().count()
            < shares.size();
    Int2LongOpenHashMap takenByNode = new Int2LongOpenHashMap();
    List<Piece> round = new ArrayList<>();
    for (int position = 0; position < shares.size(); position++) {
      Share share = shares.get(position);
      int node = routing.primaryNode(share.partition);
      long takenBytes = takenByNode.get(node);
      if (takenBytes < roundBytes && (share.parts == 0 || share.sent < share.changes.size())) {
        int from = share.sent;
        long bytes = onlyAsks ? 0 : take(share, roundBytes - takenBytes);
        takenByNode.addTo(node, onlyAsks ? roundBytes : bytes);
        Prepare.Part part =
            new Prepare.Part(share.parts++, share.encodedBytes, remainingBytes, divisible);
        round.add(
            new Piece(
                position, share.partition, part, share.changes.subList(from, share.sent), bytes));
      }
    }
    return round;
  }

  private List<Piece> whole() {
    List<Piece> round = new ArrayList<>(shares.size());
    for (Share share : shares) {
      round.add(new Piece(round.size(), share.partition, Prepare.Part.WHOLE, share.changes, 0));
    }
    return round;
  }

  /** Moves past changes until they take so many bytes, and returns what they do take. */
  private static long take(Share share, long wantedBytes) {
    long bytes = 0;
    while (bytes < wantedBytes && share.sent < share.changes.size()) {
      bytes += Room.takenBy(share.sizes[share.sent++], 1);
    }
    share.unsentRoomBytes -= bytes;
    return bytes;
  }

  private long mostUnsentOnOneNode(Routing routing, boolean onlyAsks) {
    Int2LongOpenHashMap byNode = new Int2LongOpenHashMap();
    long mostBytes = 1;
    for (Share share : shares) {
      int[] copies = routing.copies(share.partition);
      long bytes = share.unsentRoomBytes - (onlyAsks ? share.coveredRoomBytes() : 0);
      for (int at = 0; at < copies.length; at += 2) {
        long before = byNode.addTo(copies[at], bytes);
        mostBytes = Math.max(mostBytes, before + bytes);
      }
    }
    return mostBytes;
  }
}
