package keystone.directory.admission;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * What a member makes of its own log.
 *
 * @param reason why it is not vouched for, or empty
 */
record Assessment(long clusterId, boolean hasNodes, Verdict verdict, String reason) {
  enum Verdict {
    /** Most of the nodes that hold its data have spoken, and none knows more than it holds. */
    VOUCHED,
    UNDECIDED,
    REFUTED
  }

  static Assessment of(History history, Verdict verdict, String reason) {
    return new Assessment(history.clusterId(), history.hasNodes(), verdict, reason);
  }

  static Assessment read(ByteReader in) {
    return new Assessment(
        in.readLong(), in.readBoolean(), in.readEnum(Verdict.values()), in.readString());
  }

  void write(ByteWriter out) {
    out.writeLong(clusterId);
    out.writeBoolean(hasNodes);
    out.writeEnum(verdict);
    out.writeString(reason);
  }
}
