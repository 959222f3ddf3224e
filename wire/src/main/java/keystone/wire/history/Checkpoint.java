package keystone.wire.history;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;

/**
 * A pin that outlives its session (K1).
 *
 * @param version that of the entry which listed it
 * @param prompt whether someone waits for it, so that partitions are flushed for it at once
 * @param ownerEpoch that of the bucket at its version (B5)
 * @param timeMillis what users see, and choose by
 * @param takenSeconds by the members' time, which cannot be stepped ahead (E2)
 * @param takerKey a digest of the idempotency key that it was taken under, or 0. Not below format
 *     level 3
 */
public record Checkpoint(
    long version,
    String name,
    Stage stage,
    boolean prompt,
    int ownerEpoch,
    long timeMillis,
    long takenSeconds,
    long keepSeconds,
    long takerKey) {
  /** Starts the names that the schedule gives. */
  public static final String SCHEDULED = "scheduled-";

  /** Of those that users have named. Each one lengthens every manifest. */
  public static final int MAX_NAMED = 12;

  /** It is pinned in every stage. The ordinals are stored. */
  public enum Stage {
    TAKING,
    /** Every partition's manifest has it, and its description is in the bucket. */
    READY,
    /** Its description is being deleted. */
    DROPPING
  }

  /** One that was taken under no key. */
  public Checkpoint(
      long version,
      String name,
      Stage stage,
      boolean prompt,
      int ownerEpoch,
      long timeMillis,
      long takenSeconds,
      long keepSeconds) {
    this(version, name, stage, prompt, ownerEpoch, timeMillis, takenSeconds, keepSeconds, 0);
  }

  /** One entry may list several, and a name may be used again. */
  public boolean is(long otherVersion, String otherName) {
    return version == otherVersion && name.equals(otherName);
  }

  public boolean isBetween(long afterVersion, long beforeVersion) {
    return version > afterVersion && version < beforeVersion;
  }

  public boolean isScheduled() {
    return name.startsWith(SCHEDULED);
  }

  public boolean isReady() {
    return stage == Stage.READY;
  }

  public boolean isDropped() {
    return stage == Stage.DROPPING;
  }

  public Checkpoint in(Stage next) {
    return new Checkpoint(
        version, name, next, prompt, ownerEpoch, timeMillis, takenSeconds, keepSeconds, takerKey);
  }

  static Checkpoint read(ByteReader in) {
    return new Checkpoint(
        in.readVarLong(),
        in.readString(),
        in.readEnum(Stage.values()),
        in.readBoolean(),
        in.readVarInt(),
        in.readLong(),
        in.readLong(),
        in.readVarLong(),
        in.has(Level.THIRD) ? in.readLong() : 0);
  }

  void write(ByteWriter out) {
    out.writeVarLong(version);
    out.writeString(name);
    out.writeEnum(stage);
    out.writeBoolean(prompt);
    out.writeVarInt(ownerEpoch);
    out.writeLong(timeMillis);
    out.writeLong(takenSeconds);
    out.writeVarLong(keepSeconds);
    if (out.has(Level.THIRD)) {
      out.writeLong(takerKey);
    }
  }
}
