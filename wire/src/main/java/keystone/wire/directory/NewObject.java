package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * One of the newest objects that a node's manifests name. An old copy of the bucket lacks it (B2).
 *
 * @param endpoint the position of the one that holds it
 * @param incarnation the node's process that the set of its partition names
 * @param version that of its segment, as is the time
 * @param missing whether the node has looked for it in vain
 */
public record NewObject(
    int endpoint,
    int partition,
    String name,
    int incarnation,
    long version,
    long writtenMillis,
    boolean missing) {
  public static NewObject read(ByteReader in) {
    return new NewObject(
        in.readVarInt(),
        in.readVarInt(),
        in.readString(),
        in.readVarInt(),
        in.readVarLong(),
        in.readSignedVarLong(),
        in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(endpoint);
    out.writeVarInt(partition);
    out.writeString(name);
    out.writeVarInt(incarnation);
    out.writeVarLong(version);
    out.writeSignedVarLong(writtenMillis);
    out.writeBoolean(missing);
  }
}
