package keystone.directory.state;

import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.directory.Mark;

/** The latest terms of office, each with the version at which it began. */
final class Offices {
  /** A mark from before all of these is taken on trust. */
  private static final int REMEMBERED = 1_024;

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
    return inOffice == null
        ? mark.office() == 0 || byFirstVersion.size() == REMEMBERED
        : mark.office() == inOffice.getValue();
  }

  void write(ByteWriter out) {
    out.writeVarInt(byFirstVersion.size());
    byFirstVersion.forEach((version, office) -> new Mark(office, version).write(out));
  }

  void read(ByteReader in) {
    in.readList(Mark::read).forEach(first -> begin(first.office(), first.version()));
  }
}
