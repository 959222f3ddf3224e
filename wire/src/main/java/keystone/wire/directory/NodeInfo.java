package keystone.wire.directory;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Levels;
import keystone.wire.Address;

/**
 * A storage node as the directory knows it.
 *
 * @param id dense, from 0, and kept for ever by the node's name
 * @param changedAt the version of the latest change to any field
 * @param incarnation that of its latest process
 * @param processNonce the random number by which that process recognises its own registration
 * @param alive false while it is suspected. A process that is heard again keeps its incarnation
 * @param draining whether the balancer keeps partitions off it
 * @param slowness why it is benched, if it is. Only a process that is alive can be
 * @param levels those that its latest process supports
 * @param inMaintenance whether an operator is about to restart it, with the rest of its zone (V7)
 */
public record NodeInfo(
    int id,
    long changedAt,
    NodeProfile profile,
    int incarnation,
    long processNonce,
    boolean alive,
    boolean draining,
    Slowness slowness,
    Levels levels,
    boolean inMaintenance) {

  public String name() {
    return profile.name();
  }

  /** Its zone, or its own name if it has none. */
  public String failureDomain() {
    return profile.zone().isEmpty() ? name() : profile.zone();
  }

  public Address coreAddress() {
    return profile.coreAddress();
  }

  public Address readAddress() {
    return profile.readAddress();
  }

  /** Whether it is kept out of the in-sync sets that can spare it, for being slow (P11). */
  public boolean isBenched() {
    return slowness != Slowness.NONE;
  }

  /** One word for operators: alive, slow, draining or dead. */
  public String state() {
    return !alive ? "dead" : isBenched() ? "slow" : draining ? "draining" : "alive";
  }

  /** Whether the copy belongs to this node's running process. */
  public boolean runs(CopyId copy) {
    return alive && copy.incarnation() == incarnation;
  }

  /** Names its current process in messages, as {@link ClusterImage#process} does for a copy. */
  public long process() {
    return processNonce + incarnation;
  }

  public static NodeInfo read(ByteReader in, int format) {
    return new NodeInfo(
        in.readVarInt(),
        in.readVarLong(),
        NodeProfile.read(in),
        in.readVarInt(),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean(),
        format == 1 ? Slowness.NONE : in.readEnum(Slowness.values()),
        format < 4 ? Levels.ONLY_FIRST : Levels.read(in),
        format >= 4 && in.readBoolean());
  }

  public void write(ByteWriter out) {
    out.writeVarInt(id);
    out.writeVarLong(changedAt);
    profile.write(out);
    out.writeVarInt(incarnation);
    out.writeLong(processNonce);
    out.writeBoolean(alive);
    out.writeBoolean(draining);
    out.writeEnum(slowness);
    levels.write(out);
    out.writeBoolean(inMaintenance);
  }
}
