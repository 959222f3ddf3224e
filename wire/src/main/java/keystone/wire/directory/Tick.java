package keystone.wire.directory;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.Address;
import keystone.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * A proxy's request for a version, with all of its work that no reply has yet answered.
 *
 * @param session 0 to open one
 * @param nonce makes opening idempotent; new for each session
 * @param boltAddress given only when opening, and only by a proxy that takes clients
 * @param number even if it only asks for a version, and odd in the lane that carries work
 * @param late whether an earlier tick has waited too long, so that the leader is in doubt (T6)
 * @param followed another tick will soon follow, whose packet the reply may wait for (T13). Never
 *     below format level 3
 * @param wantsConfirmed the proxy hears too few followers, so the leader must ask them itself (T4)
 * @param tripMicros how long its latest version took to come (P17)
 * @param decisionsHeld how many batches of decisions the proxy holds, as of its witness's mark
 * @param closing asks that the session expire now
 * @param replicated where the logs that hold its work's prepares and outcomes have reached (P7)
 * @param failedJobs about once a second, a sentence for each background job that has failed
 * @param deadline that of the latest reply, after which the work is ignored
 * @param certificates those of the work's serializable commits, from {@link Level#THIRD} on
 */
public record Tick(
    Witness witness,
    long session,
    long nonce,
    @Nullable Address boltAddress,
    long number,
    boolean late,
    boolean followed,
    boolean wantsConfirmed,
    long tripMicros,
    long imageVersion,
    int decisionsHeld,
    long oldestSnapshot,
    PinRequest pins,
    boolean closing,
    LogEnds replicated,
    List<String> failedJobs,
    WorkDeadline deadline,
    SessionWork work,
    List<Certificate> certificates)
    implements Message {
  public static final int TAG = 1;

  /** Whether the tick of this number only asks for a version. */
  public static boolean isForVersion(long number) {
    return number % 2 == 0;
  }

  /** Whether it brings anything for the directory's log. */
  public boolean hasWork() {
    return !work.isEmpty() || replicated.size() > 0;
  }

  @Override
  public int tag() {
    return TAG;
  }

  /** No commit goes without its certificate, so a peer that cannot read those loses the tick. */
  @Override
  public int level(int offered) {
    return certificates.isEmpty() ? offered : Math.max(offered, Level.THIRD.number());
  }

  public static Tick read(ByteReader in) {
    return new Tick(
        Witness.read(in),
        in.readVarLong(),
        in.readLong(),
        in.readOptional(Address::read),
        in.readVarLong(),
        in.readBoolean(),
        in.has(Level.THIRD) && in.readBoolean(),
        in.readBoolean(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarLong(),
        PinRequest.read(in),
        in.readBoolean(),
        LogEnds.readPacked(in),
        in.readList(ByteReader::readString),
        WorkDeadline.read(in),
        SessionWork.read(in),
        in.has(Level.THIRD) ? in.readList(Certificate::read) : List.of());
  }

  @Override
  public void write(ByteWriter out) {
    witness.write(out);
    out.writeVarLong(session);
    out.writeLong(nonce);
    out.writeOptional(boltAddress, Address::write);
    out.writeVarLong(number);
    out.writeBoolean(late);
    if (out.has(Level.THIRD)) {
      out.writeBoolean(followed);
    }
    out.writeBoolean(wantsConfirmed);
    out.writeVarLong(tripMicros);
    out.writeVarLong(imageVersion);
    out.writeVarInt(decisionsHeld);
    out.writeVarLong(oldestSnapshot);
    pins.write(out);
    out.writeBoolean(closing);
    replicated.writePacked(out);
    out.writeList(failedJobs, (job, to) -> to.writeString(job));
    deadline.write(out);
    work.write(out);
    if (out.has(Level.THIRD)) {
      out.writeList(certificates, Certificate::write);
    } else if (!certificates.isEmpty()) {
      throw new IllegalStateException("a commit would go without its certificate");
    }
  }
}
