package keystone.store.manifest;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Which share of its partition a segment holds. What would be one large segment is a <em>run</em>
 * of them, cut by the hash, so that no job has to take in all of it (F7).
 *
 * @param run the same for adjacent segments of one run, or {@link #NO_RUN}. It decides no answer
 * @param written every vertex in the object is in this range. A supernode's lists may lie in
 *     several segments of a run, each with other edges
 * @param role its part in a merge that has not ended, if it has one
 */
public record Span(long run, HashRange written, @Nullable Role role) {
  public static final long NO_RUN = 0;

  /** That of a flush, of a merge that took one job, and of what earlier releases wrote. */
  public static final Span WHOLE = new Span(NO_RUN, HashRange.ALL, null);

  /**
   * A part in a merge of several jobs.
   *
   * @param output the number of the output that it is, or that takes its old edges
   */
  public record Role(MergeProgress merge, boolean isOutput, int output) {
    static Role read(ByteReader in) {
      return new Role(MergeProgress.read(in), in.readBoolean(), in.readVarInt());
    }

    void write(ByteWriter out) {
      merge.write(out);
      out.writeBoolean(isOutput);
      out.writeVarInt(output);
    }
  }

  /**
   * The hashes that are read from the segment, or null if there is none yet. A merge's outputs
   * answer for those below its cursor, and its inputs for the rest.
   */
  public @Nullable HashRange live() {
    if (role == null) {
      return written;
    }
    long reached = role.merge.cursor().hash();
    return role.isOutput ? written.below(reached) : written.startingAt(reached);
  }

  public Span with(@Nullable Role other) {
    return new Span(run, written, other);
  }

  static Span read(ByteReader in) {
    return in.readBoolean()
        ? WHOLE
        : new Span(
            in.readLong(),
            new HashRange(in.readLong(), in.readLong()),
            in.readOptional(Role::read));
  }

  void write(ByteWriter out) {
    out.writeBoolean(equals(WHOLE));
    if (!equals(WHOLE)) {
      out.writeLong(run);
      out.writeLong(written.from());
      out.writeLong(written.to());
      out.writeOptional(role, Role::write);
    }
  }
}
