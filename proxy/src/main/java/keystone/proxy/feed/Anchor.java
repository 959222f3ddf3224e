package keystone.proxy.feed;

import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.FormatException;
import keystone.wire.directory.Mark;
import keystone.wire.history.ChangeFileRef;
import keystone.wire.history.Epoch;

/**
 * What ties a cursor to one history, since a cluster that was put back to a snapshot uses versions
 * again (D3). It ends the cursor, where release 0.4.0 passes over it: a byte for its kind, and its
 * field.
 */
sealed interface Anchor {
  Anchor NONE = new None();

  void write(ByteWriter out);

  /** That of a cursor from release 0.4.0 or before. */
  record None() implements Anchor {
    @Override
    public void write(ByteWriter out) {}
  }

  /** For the end of a version, which the archive may not have yet. The mark is not before it. */
  record Before(Mark mark) implements Anchor {
    @Override
    public void write(ByteWriter out) {
      out.writeByte(0);
      mark.write(out);
    }
  }

  /** For an event. Unlike a mark that a proxy has at hand, it is the same at every reading. */
  record InEpoch(long digest) implements Anchor {
    /** The names of its files have nonces. */
    static InEpoch of(Epoch epoch) {
      long names = epoch.files().stream().map(ChangeFileRef::name).toList().hashCode();
      return new InEpoch(epoch.timeMillis() ^ (names << Integer.SIZE));
    }

    @Override
    public void write(ByteWriter out) {
      out.writeByte(1);
      out.writeLong(digest);
    }
  }

  static Anchor read(ByteReader in) {
    if (in.remaining() == 0) {
      return NONE;
    }
    return switch (in.readByte()) {
      case 0 -> new Before(Mark.read(in));
      case 1 -> new InEpoch(in.readLong());
      default -> throw new FormatException("unknown anchor of a cursor");
    };
  }
}
