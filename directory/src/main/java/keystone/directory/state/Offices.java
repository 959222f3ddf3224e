package keystone.directory.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.Mark;
import keystone.wire.history.Lineage;

/** The latest terms of office, each with the version at which it began. */
final class Offices {
  /** No history is known to include a mark from before all of these. */
  private static final int REMEMBERED = 65_536;

  /** Release 0.4.0 remembered only so many, so a list of fewer is complete. */
  private static final int LEAST_REMEMBERED = 1_024;

  /** A lineage has at least so many, so that histories which have just parted overlap. */
  private static final int RECENT = 8;

  private final TreeMap<Long, Long> byFirstVersion = new TreeMap<>();
  private long current;

  void begin(long office, long version) {
    if (office != current) {
      current = office;
      byFirstVersion.put(version, office);
    }
    if (byFirstVersion.size() > REMEMBERED) {
      byFirstVersion.pollFirstEntry();
    }
  }

  /** It is 0 in a history that was written before offices were recorded. */
  long current() {
    return current;
  }

  /** Whether the mark's office is the one that wrote its version, which must have been reached. */
  boolean agreesWith(Mark mark) {
    Map.Entry<Long, Long> inOffice = byFirstVersion.floorEntry(mark.version());
    return inOffice == null ? !mark.isKnown() : mark.office() == inOffice.getValue();
  }

  boolean mayHaveForgotten(Mark mark) {
    return byFirstVersion.size() >= LEAST_REMEMBERED && mark.version() < byFirstVersion.firstKey();
  }

  /** It reaches back to a version, if offices were recorded then. */
  Lineage since(long version) {
    List<Mark> firsts = new ArrayList<>();
    for (Map.Entry<Long, Long> first : byFirstVersion.descendingMap().entrySet()) {
      firsts.add(new Mark(first.getValue(), first.getKey()));
      if (firsts.size() >= RECENT && first.getKey() <= version) {
        break;
      }
    }
    return new Lineage(List.copyOf(firsts.reversed()));
  }

  void write(ByteWriter out) {
    out.writeVarInt(byFirstVersion.size());
    byFirstVersion.forEach((version, office) -> new Mark(office, version).write(out));
  }

  void read(ByteReader in) {
    in.readList(Mark::read).forEach(first -> begin(first.office(), first.version()));
  }
}
