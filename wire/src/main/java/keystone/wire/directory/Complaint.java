package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;

/**
 * A storage node's report that a process, which may be its own, is slow just now (P10).
 *
 * @param silentMillis how long it has left one request unanswered, or 0 below format level 3
 */
public record Complaint(int node, int incarnation, Slowness slowness, int silentMillis) {
  static Complaint read(ByteReader in) {
    return new Complaint(
        in.readVarInt(),
        in.readVarInt(),
        in.readEnum(Slowness.values()),
        in.has(Level.THIRD) ? in.readVarInt() : 0);
  }

  void write(ByteWriter out) {
    out.writeVarInt(node);
    out.writeVarInt(incarnation);
    out.writeEnum(slowness);
    if (out.has(Level.THIRD)) {
      out.writeVarInt(silentMillis);
    }
  }
}
