package keystone.node.upkeep;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.wal.WriteAheadLog;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the write-ahead log within about twice what the partitions' logs hold. A partition that
 * still needs the oldest file has its log written again at the head, so cutting waits for no flush,
 * no peer and no blob store. Call it on the node's loop only.
 */
public final class WalCutter {
  private static final int SLACK_FILES = 3;
  private static final long MAX_BYTES_A_TICK = 4 << 20;

  private final NodeParts node;
  private List<CompletableFuture<Void>> toRenew = new ArrayList<>();
  private List<CompletableFuture<Void>> renewing = List.of();

  /** The last that was found to need the oldest file. It spares a tick the search for one. */
  private @Nullable Replica holder;

  public WalCutter(NodeParts node) {
    this.node = node;
  }

  /** Completes once the disk holds only what the partitions' logs have held since this call. */
  CompletableFuture<Void> renew() {
    CompletableFuture<Void> renewed = new CompletableFuture<>();
    // An entry that is still to be written would otherwise land in the new file.
    node.wal().whenDurable(() -> toRenew.add(renewed));
    node.wal().syncLater();
    return renewed;
  }

  public void tick() {
    WriteAheadLog wal = node.wal();
    if (!renewing.isEmpty() && wal.isClean()) {
      renewing.forEach(each -> each.complete(null));
      renewing = List.of();
    }
    if (renewing.isEmpty() && !toRenew.isEmpty() && wal.prepareCleanFile()) {
      renewing = toRenew;
      toRenew = new ArrayList<>();
    }
    if (wal.currentFile() < wal.firstCleanFile()) {
      wal.addProbe();
      wal.syncLater();
    } else {
      cut(wal);
    }
  }

  private void cut(WriteAheadLog wal) {
    long oldest = wal.firstFile();
    if (oldest == wal.currentFile()) {
      return;
    }
    long boundBytes =
        2 * node.replicas().logBytes() + (long) SLACK_FILES * node.settings().walFileBytes();
    long roomBytes =
        wal.sizeBytes() > boundBytes || oldest < wal.firstCleanFile() ? MAX_BYTES_A_TICK : 0;
    if (roomBytes == 0 && holder != null && holder.copy() != null && holder.imageFile() <= oldest) {
      node.wal().syncLater();
      return;
    }
    for (Replica replica : node.replicas().all()) {
      if (replica.copy() != null && replica.imageFile() <= oldest) {
        if (roomBytes <= 0) {
          holder = replica;
          node.wal().syncLater();
          return;
        }
        replica.saveImage();
        roomBytes -= replica.heldCopy().log().sizeBytes();
      }
    }
    long neededFile = wal.currentFile();
    for (Replica replica : node.replicas().all()) {
      neededFile = replica.copy() == null ? neededFile : Math.min(neededFile, replica.imageFile());
    }
    long firstKept = neededFile;
    wal.whenDurable(() -> wal.retireBefore(firstKept));
    node.wal().syncLater();
  }
}
