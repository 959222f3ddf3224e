package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/** A storage node's report that a process, which may be its own, is slow just now (P10). */
public record Complaint(int node, int incarnation, Slowness slowness) {
  static Complaint read(ByteReader in) {
    return new Complaint(in.readVarInt(), in.readVarInt(), in.readEnum(Slowness.values()));
  }

  void write(ByteWriter out) {
    out.writeVarInt(node);
    out.writeVarInt(incarnation);
    out.writeEnum(slowness);
  }
}
