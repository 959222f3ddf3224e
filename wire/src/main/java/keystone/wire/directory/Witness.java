package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;

/**
 * How far a process knows the directory to have come (T8), and how far it can follow.
 *
 * @param clusterId 0 if it belongs to no cluster yet, and so knows nothing
 * @param name a storage node's, or empty for any other process
 * @param mark the latest that a leader has told it
 * @param dataVersion the highest version in the data that it holds
 * @param levels those that its build supports (V4)
 */
public record Witness(long clusterId, String name, Mark mark, long dataVersion, Levels levels) {
  public long version() {
    return Math.max(mark.version(), dataVersion);
  }

  public static Witness read(ByteReader in) {
    return new Witness(
        in.readLong(), in.readString(), Mark.read(in), in.readVarLong(), Levels.read(in));
  }

  public void write(ByteWriter out) {
    out.writeLong(clusterId);
    out.writeString(name);
    mark.write(out);
    out.writeVarLong(dataVersion);
    levels.write(out);
  }
}
