package keystone.directory.consensus;

import java.util.ArrayList;
import java.util.List;
import keystone.directory.admission.LogEnd;
import keystone.directory.admission.StoredLog;

/**
 * A {@link MemoryLogGroup} member's log at one moment. It is immutable, though a longer one may
 * share its list of entries.
 */
record MemoryLog(LogEnd snapshotEnd, byte[] snapshot, List<byte[]> shared, LogEnd end) {
  static MemoryLog of(StoredLog log) {
    return new MemoryLog(
        log.snapshotEnd(), log.snapshot(), new ArrayList<>(log.entries()), log.end());
  }

  StoredLog inTerm(long term) {
    return new StoredLog(term, snapshotEnd, snapshot, List.copyOf(shared.subList(0, size())), end);
  }

  /** The number of entries after the snapshot. */
  int size() {
    return (int) (end.index() - snapshotEnd.index());
  }

  byte[] entry(long index) {
    return shared.get((int) (index - snapshotEnd.index() - 1));
  }

  MemoryLog plus(long term, byte[] entry) {
    List<byte[]> entries =
        shared.size() == size() ? shared : new ArrayList<>(shared.subList(0, size()));
    entries.add(entry);
    return new MemoryLog(snapshotEnd, snapshot, entries, new LogEnd(term, end.index() + 1));
  }
}
