package keystone.wire.history;

import java.util.List;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.directory.Mark;

/**
 * The latest terms of office in one history, which give each of their versions its {@link Mark}.
 * Two histories are the same through a version if that has one office in both (K20).
 *
 * @param firsts the mark at which each began, oldest first. None below format level 4
 */
public record Lineage(List<Mark> firsts) {
  public static final Lineage UNKNOWN = new Lineage(List.of());

  /** Takes a version that the history has reached. Gives none for one before all its offices. */
  public Mark markAt(long version) {
    for (Mark first : firsts.reversed()) {
      if (first.version() <= version) {
        return new Mark(first.office(), version);
      }
    }
    return Mark.NONE;
  }

  /** Whether the two prove to be of histories that had parted by a version, which both reach. */
  public boolean hadPartedFrom(Lineage other, long version) {
    Mark own = markAt(version);
    Mark others = other.markAt(version);
    return own.isKnown() && others.isKnown() && !own.equals(others);
  }

  public static Lineage read(ByteReader in) {
    return in.has(Level.FOURTH) ? new Lineage(in.readList(Mark::read)) : UNKNOWN;
  }

  public void write(ByteWriter out) {
    if (out.has(Level.FOURTH)) {
      out.writeList(firsts, Mark::write);
    }
  }
}
