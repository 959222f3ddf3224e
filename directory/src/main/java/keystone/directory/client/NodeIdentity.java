package keystone.directory.client;

import java.io.IOException;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.runtime.Checked;
import keystone.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Ties a data folder to one node of one cluster, so that it is never served under another's name.
 *
 * <p>The file holds one {@link Checked} frame: a format byte, the cluster id, the disk id and the
 * node's name. It is written under another name, and renamed.
 *
 * @param hasLogIndex whether the folder must list its log's files. Only format 1 does not say so
 */
public record NodeIdentity(long clusterId, long diskId, String name, boolean hasLogIndex) {
  public static final String FILE = "identity";

  private static final int FORMAT = 2;

  public static @Nullable NodeIdentity load(Disk disk) throws IOException {
    if (!disk.list().contains(FILE)) {
      return null;
    }
    byte[] payload = Checked.readFile(disk, FILE);
    if (payload == null) {
      throw new FormatException("the node's identity file is damaged");
    }
    ByteReader in = new ByteReader(payload);
    int format = in.readFormat("the file '" + FILE + "'", FORMAT);
    return new NodeIdentity(in.readLong(), in.readLong(), in.readString(), format > 1);
  }

  /** Whether the folder has an identity that fails its checksum, and so may be anyone's. */
  public static boolean isDamaged(Disk disk) throws IOException {
    return disk.list().contains(FILE) && Checked.readFile(disk, FILE) == null;
  }

  /** Writes the current format, so the log's index must be durable by now. */
  public void store(Disk disk) throws IOException {
    ByteWriter out = new ByteWriter();
    out.writeByte(FORMAT);
    out.writeLong(clusterId);
    out.writeLong(diskId);
    out.writeString(name);
    Checked.writeFile(disk, FILE, out.toArray());
  }
}
