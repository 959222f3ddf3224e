package keystone.node.wal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import keystone.directory.client.NodeIdentity;
import keystone.runtime.Disk;

/**
 * Decides whether a folder's log is whole and its identity's own. The directory takes a known
 * folder's lack of a copy to mean that the partition was never written, so any other log is set
 * aside together with the identity. All calls block.
 */
public final class LogFolder {
  private static final String DAMAGED_PREFIX = "damaged-";

  private LogFolder() {}

  /**
   * Replays the log.
   *
   * @param newDiskId is used if the folder has no identity
   */
  public static WalRecovery.Position open(Disk disk, long newDiskId, WalRecovery.Visitor visitor)
      throws IOException, CorruptLogException {
    if (NodeIdentity.isDamaged(disk)) {
      throw new CorruptLogException("the file that says whose it is fails its checksum");
    }
    NodeIdentity identity = NodeIdentity.load(disk);
    if (identity == null) {
      discardUnused(disk);
      return WalRecovery.replay(disk, WalRecovery.indexAsFound(disk, newDiskId), visitor);
    }
    WalRecovery.Position position = WalRecovery.replay(disk, indexOf(disk, identity), visitor);
    if (!identity.hasLogIndex()) {
      identity.store(disk);
    }
    return position;
  }

  /**
   * Renames the identity and the log, so that the node starts as with an empty disk. The identity
   * goes first, so what a crash leaves is set aside by the next start. Nothing is deleted, since an
   * earlier log may be a partition's last.
   *
   * @return the new names
   */
  public static List<String> setAside(Disk disk) throws IOException {
    List<String> present = disk.list();
    List<String> names = new ArrayList<>(List.of(NodeIdentity.FILE, WalIndex.FILE));
    names.retainAll(present);
    WalRecovery.fileNumbers(disk).forEach(number -> names.add(WalFile.name(number)));
    List<String> kept = damagedNames(names, "");
    for (int attempt = 2; !Collections.disjoint(kept, present); attempt++) {
      kept = damagedNames(names, "." + attempt);
    }
    for (int i = 0; i < names.size(); i++) {
      disk.rename(names.get(i), kept.get(i));
    }
    return kept;
  }

  static void deleteDamaged(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(DAMAGED_PREFIX)) {
        disk.delete(name);
      }
    }
  }

  private static List<String> damagedNames(List<String> names, String suffix) {
    return names.stream().map(name -> DAMAGED_PREFIX + name + suffix).toList();
  }

  /** The folder of an earlier release has no index, and is trusted once. */
  private static WalIndex indexOf(Disk disk, NodeIdentity identity)
      throws IOException, CorruptLogException {
    WalIndex index = WalIndex.load(disk);
    if (index == null && identity.hasLogIndex()) {
      throw new CorruptLogException("the list of its files is missing");
    }
    if (index == null && WalRecovery.fileNumbers(disk).isEmpty()) {
      throw new CorruptLogException("its files are missing");
    }
    if (index != null && index.diskId() != identity.diskId()) {
      throw new CorruptLogException("it belongs to another folder than the identity");
    }
    return index == null ? WalRecovery.indexAsFound(disk, identity.diskId()) : index;
  }

  /** A node writes no frame before it has its identity. */
  private static void discardUnused(Disk disk) throws IOException, CorruptLogException {
    List<Long> numbers = WalRecovery.fileNumbers(disk);
    for (long number : numbers) {
      if (WalFile.read(disk, number).hasFrameAfter(0)) {
        throw new CorruptLogException("no file says whose it is");
      }
    }
    disk.delete(WalIndex.FILE);
    for (long number : numbers) {
      WalFile.recycle(disk, number);
    }
  }
}
