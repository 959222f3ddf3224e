package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Message;
import keystone.wire.settings.SettingsOffer;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's sign of life, with the requests and complaints that have gathered since its
 * last.
 *
 * @param incarnation 0 from a process that is not registered yet, and only wants the image
 * @param clockSeconds its time of day, since 1970, which vouches for the members' (E2)
 * @param retentionAges how long it is since it saw some or all retentions move (E2)
 * @param wantsCensus whether it asks for a {@link SessionCensus}
 * @param runs its own, as far as that is durable, and those before it that a set may still name
 * @param peers where its backups and joiners have reached, on which its requests may rely (P7)
 * @param offer null from a node that takes no part in history, and below format level 3 (K15)
 */
public record Heartbeat(
    Witness witness,
    int node,
    int incarnation,
    Phase phase,
    long imageVersion,
    long clockSeconds,
    List<RetentionAge> retentionAges,
    BucketReport bucket,
    boolean wantsCensus,
    List<LogPosition> runs,
    List<LogPosition> peers,
    List<PartitionRequest> requests,
    List<Complaint> complaints,
    @Nullable SettingsOffer offer)
    implements Message {
  public static final int TAG = 4;

  /** Where a process is in its life. */
  public enum Phase {
    /** It has just started, and its caches are still filling. */
    WARMING,
    READY,
    /** It has been told to end, and asks to be taken out of its partitions first. */
    LEAVING
  }

  @Override
  public int tag() {
    return TAG;
  }

  public static Heartbeat read(ByteReader in) {
    return new Heartbeat(
        Witness.read(in),
        in.readVarInt(),
        in.readVarInt(),
        in.readEnum(Phase.values()),
        in.readVarLong(),
        in.readSignedVarLong(),
        in.readList(RetentionAge::read),
        BucketReport.read(in),
        in.readBoolean(),
        in.readList(LogPosition::read),
        in.readList(LogPosition::read),
        in.readList(PartitionRequest::read),
        in.readList(Complaint::read),
        in.has(Level.THIRD) ? in.readOptional(SettingsOffer::read) : null);
  }

  @Override
  public void write(ByteWriter out) {
    witness.write(out);
    out.writeVarInt(node);
    out.writeVarInt(incarnation);
    out.writeEnum(phase);
    out.writeVarLong(imageVersion);
    out.writeSignedVarLong(clockSeconds);
    out.writeList(retentionAges, RetentionAge::write);
    bucket.write(out);
    out.writeBoolean(wantsCensus);
    out.writeList(runs, LogPosition::write);
    out.writeList(peers, LogPosition::write);
    out.writeList(requests, PartitionRequest::write);
    out.writeList(complaints, Complaint::write);
    if (out.has(Level.THIRD)) {
      out.writeOptional(offer, SettingsOffer::write);
    }
  }
}
