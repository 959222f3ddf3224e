package keystone.node.upkeep;

import keystone.node.replica.NodeParts;
import keystone.node.replica.Replica;
import keystone.node.wal.WriteAheadLog;

/**
 * Keeps the write-ahead log within about twice what the partitions' logs hold. A partition that
 * still needs the oldest file has its log written again at the head, so cutting waits for no flush,
 * no peer and no blob store. Call it on the node's loop only.
 */
public final class WalCutter {
  private static final int SLACK_FILES = 3;
  private static final long MAX_BYTES_A_TICK = 4 << 20;

  private final NodeParts node;

  public WalCutter(NodeParts node) {
    this.node = node;
  }

  public void tick() {
    WriteAheadLog wal = node.wal();
    long oldest = wal.firstFile();
    if (oldest == wal.currentFile()) {
      return;
    }
    long boundBytes =
        2 * node.pressure().logBytes() + (long) SLACK_FILES * node.settings().walFileBytes();
    long roomBytes = wal.sizeBytes() > boundBytes ? MAX_BYTES_A_TICK : 0;
    for (Replica replica : node.replicas().all()) {
      if (replica.copy() != null && replica.imageFile() <= oldest) {
        if (roomBytes <= 0) {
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
