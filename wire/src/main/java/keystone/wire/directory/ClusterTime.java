package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * The time of day as the directory's leader knows it, in seconds since 1970 (E2).
 *
 * @param membersSeconds by the clocks of most members
 * @param agreedSeconds as much of that as most storage nodes have borne out, or 0 until they have
 *     been heard. It runs on if their clocks then fall back
 * @param nodesSeconds by the clocks of most storage nodes, or 0. Unlike the members', these follow
 *     a step ahead, as when a machine wakes from sleep
 */
public record ClusterTime(long membersSeconds, long agreedSeconds, long nodesSeconds) {
  public static final ClusterTime UNKNOWN = new ClusterTime(0, 0, 0);

  /** The members' time or the nodes', whichever bears another clock out better. */
  public long nearestTo(long seconds) {
    return Math.abs(nodesSeconds - seconds) < Math.abs(membersSeconds - seconds)
        ? nodesSeconds
        : membersSeconds;
  }

  /**
   * As much of the agreed time as the nodes bear out now. Whatever cannot be undone goes by this.
   */
  public long certainSeconds() {
    return Math.min(agreedSeconds, nodesSeconds);
  }

  /** How far the certain time is behind the members' or the nodes', whichever is later. */
  public long doubtSeconds() {
    return Math.max(membersSeconds, nodesSeconds) - certainSeconds();
  }

  public static ClusterTime read(ByteReader in) {
    return new ClusterTime(in.readSignedVarLong(), in.readSignedVarLong(), in.readSignedVarLong());
  }

  public void write(ByteWriter out) {
    out.writeSignedVarLong(membersSeconds);
    out.writeSignedVarLong(agreedSeconds);
    out.writeSignedVarLong(nodesSeconds);
  }
}
