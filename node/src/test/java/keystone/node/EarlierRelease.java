package keystone.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import keystone.directory.client.NodeIdentity;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import keystone.simkit.SimDisk;

/** Makes a stopped cluster look as an earlier release left it. */
final class EarlierRelease {
  private EarlierRelease() {}

  /** Its folders have an identity of version 1 and no index, and its directory no positions. */
  static void leave(SimCluster cluster) throws IOException {
    for (SimCluster.Machine machine : cluster.machines) {
      machine.losePower();
      byte[] identity = requireNonNull(Checked.readFile(machine.disk, NodeIdentity.FILE));
      identity[0] = 1;
      Checked.writeFile(machine.disk, NodeIdentity.FILE, identity);
      machine.disk.delete("log-index");
    }
    cluster.runFor(2_000);
    cluster.forgetLogPositions();
  }

  static List<String> logFiles(SimDisk disk) {
    return disk.list().stream().filter(name -> name.matches("wal-[0-9]+")).sorted().toList();
  }

  static List<ByteBuffer> logOf(SimDisk disk) {
    return logFiles(disk).stream().map(name -> read(disk, name)).toList();
  }

  private static ByteBuffer read(SimDisk disk, String name) {
    try (Disk.File file = disk.open(name)) {
      ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
      file.read(0, bytes);
      return bytes.flip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Puts another folder's log beside the identity. */
  static void replaceLog(SimDisk disk, SimDisk other) throws IOException {
    logFiles(disk).forEach(disk::delete);
    for (String name : logFiles(other)) {
      try (Disk.File to = disk.open(name)) {
        to.write(0, read(other, name));
        to.force();
      }
    }
  }
}
