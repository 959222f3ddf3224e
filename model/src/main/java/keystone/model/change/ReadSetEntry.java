package keystone.model.change;

import keystone.model.VertexId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Something that a speculative write read, or presumed without reading, at a version that may be
 * out of date. The vertex's primary prepares the write only if it is still so (W11). It is not
 * logged.
 *
 * @param far for {@link Kind#SAME_EDGES}, the other end
 */
public record ReadSetEntry(Kind kind, VertexId vertex, @Nullable VertexId far) {
  private static final Kind[] KINDS = Kind.values();

  /** In each, a change counts if it is pending, or committed after the write's version. */
  public enum Kind {
    /** The vertex exists at the version, and no change creates or deletes it. */
    EXISTS,
    /** It does not exist at the version, and no change creates or deletes it. */
    ABSENT,
    /** No change creates or deletes it. */
    SAME_EXISTENCE,
    /** No change creates it, deletes it or sets its properties. */
    SAME_ROW,
    /** No change adds, alters or deletes an edge between it and the far end. */
    SAME_EDGES
  }

  /** Whether nobody has read the vertex yet, so that the primary must look it up. */
  public boolean needsLookup() {
    return kind == Kind.EXISTS || kind == Kind.ABSENT;
  }

  public static ReadSetEntry read(ByteReader in) {
    return new ReadSetEntry(in.readEnum(KINDS), VertexId.read(in), in.readOptional(VertexId::read));
  }

  public void write(ByteWriter out) {
    out.writeEnum(kind);
    vertex.write(out);
    out.writeOptional(far, VertexId::write);
  }
}
