package keystone.directory.state;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.FollowerReport;

/**
 * When the writes after some versions were archived, as far back as a copy lacks them (K19). The
 * log dates them, so no restart makes a copy look newer. A date that is missing makes it look
 * older.
 */
final class ArchiveDates {
  private static final int MAX_DATES = 256;

  private final TreeMap<Long, Long> millisByVersion = new TreeMap<>();

  void note(long version, long millis, List<FollowerReport> copies) {
    millisByVersion.putIfAbsent(version, millis);
    Set<Long> inUse =
        copies.stream()
            .map(copy -> millisByVersion.floorKey(copy.through()))
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    long slowest = copies.stream().mapToLong(FollowerReport::through).min().orElse(Long.MAX_VALUE);
    millisByVersion.headMap(slowest).keySet().retainAll(inUse);
    if (millisByVersion.size() > MAX_DATES) {
      Iterator<Long> versions = millisByVersion.keySet().iterator();
      for (int at = 0; versions.hasNext(); at++) {
        if (!inUse.contains(versions.next()) && at % 2 == 0) {
          versions.remove();
        }
      }
    }
  }

  /** The date of the writes after a version, by the latest note or checkpoint before them. */
  long after(long version, List<Checkpoint> checkpoints) {
    // That of version 0 says only since when a copy has had nothing.
    Map.Entry<Long, Long> note =
        millisByVersion.tailMap(Math.min(version, 1), true).floorEntry(version);
    return LongStream.concat(
            Stream.ofNullable(note).mapToLong(Map.Entry::getValue),
            checkpoints.stream()
                .filter(each -> each.version() <= version)
                .mapToLong(Checkpoint::timeMillis))
        .max()
        .orElse(checkpoints.isEmpty() ? Long.MAX_VALUE : checkpoints.getFirst().timeMillis());
  }

  void read(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      millisByVersion.put(in.readVarLong(), in.readLong());
    }
  }

  void write(ByteWriter out) {
    out.writeList(
        millisByVersion.entrySet(),
        (date, to) -> {
          to.writeVarLong(date.getKey());
          to.writeLong(date.getValue());
        });
  }
}
