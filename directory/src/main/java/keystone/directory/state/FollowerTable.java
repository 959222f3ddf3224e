package keystone.directory.state;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.model.io.Level;
import keystone.wire.history.Checkpoint;
import keystone.wire.history.FollowerReport;

/** The last report on each copy of the history. One stays until an operator removes it (K19). */
final class FollowerTable {
  private final Map<String, FollowerReport> byBucket = new TreeMap<>();
  private final ArchiveDates dates = new ArchiveDates();
  private List<FollowerReport> reports = List.of();

  List<FollowerReport> reports() {
    return reports;
  }

  void hear(FollowerReport report) {
    if (byBucket.size() < FollowerReport.MAX_BUCKETS || byBucket.containsKey(report.bucket())) {
      byBucket.put(report.bucket(), report);
      reports = List.copyOf(byBucket.values());
    }
  }

  /**
   * The writes after a version have been archived, or with 0, a copy has been found to have none.
   */
  void date(long version, long millis) {
    dates.note(version, millis, reports);
  }

  long dateAfter(long version, List<Checkpoint> checkpoints) {
    return dates.after(version, checkpoints);
  }

  void forget(String bucket) {
    byBucket.remove(bucket);
    reports = List.copyOf(byBucket.values());
  }

  void read(ByteReader in) {
    in.readList(FollowerReport::read).forEach(this::hear);
    if (in.has(Level.FOURTH)) {
      dates.read(in);
    }
  }

  void write(ByteWriter out) {
    out.writeList(reports, FollowerReport::write);
    if (out.has(Level.FOURTH)) {
      dates.write(out);
    }
  }
}
