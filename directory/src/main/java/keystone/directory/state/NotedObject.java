package keystone.directory.state;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** One of the cluster's newest objects, which nodes look for while its partition is down (B2). */
public record NotedObject(int partition, String name) {
  static NotedObject read(ByteReader in) {
    return new NotedObject(in.readVarInt(), in.readString());
  }

  void write(ByteWriter out) {
    out.writeVarInt(partition);
    out.writeString(name);
  }
}
