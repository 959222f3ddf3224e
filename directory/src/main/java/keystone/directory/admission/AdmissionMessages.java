package keystone.directory.admission;

import static java.util.Objects.requireNonNull;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.Message;
import keystone.wire.directory.Witness;
import org.jspecify.annotations.Nullable;

/** What members say to each other during {@link Admission}. An answer repeats the asker's nonce. */
final class AdmissionMessages {
  static final int PROBE = 160;
  static final int STANDING = 161;
  static final int FETCH = 162;
  static final int COPY = 163;

  private AdmissionMessages() {}

  /**
   * A member that is not running asks how another stands.
   *
   * @param objection something that a running directory must not be refuted by
   */
  record Probe(long nonce, int sender, Admission.Phase phase, @Nullable Witness objection)
      implements Message {
    @Override
    public int tag() {
      return PROBE;
    }

    static Probe read(ByteReader in) {
      return new Probe(
          in.readLong(),
          in.readVarInt(),
          in.readEnum(Admission.Phase.values()),
          in.readOptional(Witness::read));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(nonce);
      out.writeVarInt(sender);
      out.writeEnum(phase);
      out.writeOptional(objection, Witness::write);
    }
  }

  /**
   * The term, the log's end and its assessment mean something only if the sender is not running.
   *
   * @param term above any that the sender has run in. One that has adopted a log repeats that log's
   *     term, so that all start in the same one and the last does not depose the first leader
   * @param build the levels that the sender supports. Builds of level 2 neither send nor read them
   */
  record Standing(
      long nonce,
      int sender,
      int groupSize,
      Admission.Phase phase,
      boolean leads,
      long term,
      LogEnd end,
      Assessment assessment,
      @Nullable Levels build)
      implements Message {
    @Override
    public int tag() {
      return STANDING;
    }

    static Standing read(ByteReader in) {
      return new Standing(
          in.readLong(),
          in.readVarInt(),
          in.readVarInt(),
          in.readEnum(Admission.Phase.values()),
          in.readBoolean(),
          in.readVarLong(),
          LogEnd.read(in),
          Assessment.read(in),
          in.remaining() > 0 ? Levels.read(in) : null);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(nonce);
      out.writeVarInt(sender);
      out.writeVarInt(groupSize);
      out.writeEnum(phase);
      out.writeBoolean(leads);
      out.writeVarLong(term);
      end.write(out);
      assessment.write(out);
      requireNonNull(build).write(out);
    }
  }

  /**
   * Asks a leader for readmission, or a stopped member for its log.
   *
   * @param newestLevel that of the asker's build. Release 0.4.0 neither writes nor reads it
   */
  record Fetch(long nonce, int newestLevel) implements Message {
    static Fetch read(ByteReader in) {
      return new Fetch(in.readLong(), in.remaining() > 0 ? in.readByte() : Level.THIRD.number());
    }

    @Override
    public int tag() {
      return FETCH;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(nonce);
      out.writeByte(newestLevel);
    }
  }

  /**
   * A log. It readmits if it ends in an entry that was proposed after the fetch, and is committed.
   *
   * @param level the log's format level, for a member that may be unable to read it
   */
  record Copy(long nonce, boolean readmits, int level, StoredLog log) implements Message {
    @Override
    public int tag() {
      return COPY;
    }

    static Copy read(ByteReader in) {
      return new Copy(in.readLong(), in.readBoolean(), in.readByte(), StoredLog.read(in));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeLong(nonce);
      out.writeBoolean(readmits);
      out.writeByte(level);
      log.write(out);
    }
  }
}
