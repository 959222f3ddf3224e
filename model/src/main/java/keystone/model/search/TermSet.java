package keystone.model.search;

import java.util.Arrays;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;

/** Some terms, in a form that a sorted dictionary can be searched for. Bytes sort unsigned. */
public sealed interface TermSet permits TermSet.Exact, TermSet.Prefix, TermPattern, Region {
  /** What {@link #match} gives for a member. */
  int MATCH = -1;

  /**
   * {@link #MATCH}, or else a count such that no member starts with so many of the term's bytes. It
   * is more than the length if nothing is known.
   */
  int match(byte[] term, int length);

  /** Matches one term after another, for one thread. */
  interface Cursor {
    /** As {@link TermSet#match}, for a term whose first bytes are those of the one before. */
    int match(byte[] term, int shared, int length);
  }

  default Cursor cursor() {
    return (term, _, length) -> match(term, length);
  }

  /** False only if it has no term from the first to the last. */
  boolean mayOverlap(byte[] first, byte[] last);

  void write(ByteWriter out);

  static TermSet read(ByteReader in) {
    int kind = in.readByte();
    return switch (kind) {
      case 0 -> new Exact(in.readBytes());
      case 1 -> new Prefix(in.readBytes());
      case 2 -> TermPattern.read(in);
      case 3 -> Region.read(in);
      default -> throw new FormatException("unknown kind of term set: " + kind);
    };
  }

  /** One term. */
  record Exact(byte[] bytes) implements TermSet {
    @Override
    public int match(byte[] term, int length) {
      int at = Arrays.mismatch(bytes, 0, bytes.length, term, 0, length);
      return at < 0 ? MATCH : at + 1;
    }

    @Override
    public boolean mayOverlap(byte[] first, byte[] last) {
      return Arrays.compareUnsigned(first, bytes) <= 0 && Arrays.compareUnsigned(bytes, last) <= 0;
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(0);
      out.writeBytes(bytes);
    }
  }

  /** The terms that start with some bytes. */
  record Prefix(byte[] bytes) implements TermSet {
    @Override
    public int match(byte[] term, int length) {
      int at = Arrays.mismatch(bytes, 0, bytes.length, term, 0, Math.min(length, bytes.length));
      return at < 0 ? MATCH : at + 1;
    }

    @Override
    public boolean mayOverlap(byte[] first, byte[] last) {
      return match(first, first.length) == MATCH || new Exact(bytes).mayOverlap(first, last);
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(1);
      out.writeBytes(bytes);
    }
  }
}
