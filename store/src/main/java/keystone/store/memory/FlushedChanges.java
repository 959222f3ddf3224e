package keystone.store.memory;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import keystone.model.TransactionId;
import keystone.model.VertexHash;

/**
 * Remembers what flushes have taken out of memory while a transaction from before them still ran,
 * so that it can be checked for conflicts all the same (W2). It keeps only a 32-bit name for each
 * thing changed, and the latest version: two names that collide cost a needless replay, never a
 * missed conflict. For the table's writer.
 */
public final class FlushedChanges {
  /** One flush's. Each long holds a name, and then its version less the base. They are sorted. */
  private record Flush(long base, long through, long[] names) {
    boolean has(int name, long snapshot) {
      if (snapshot >= through) {
        return false;
      }
      // No version is 0 above its base, so the search ends just before the name's.
      int at = -Arrays.binarySearch(names, (long) name << 32) - 1;
      return at < names.length && nameOf(names[at]) == name && base + (int) names[at] > snapshot;
    }
  }

  private final ArrayDeque<Flush> flushes = new ArrayDeque<>(0);
  private long memoryBytes;

  /** Notes the entries that were committed above one version, and at or below another. */
  public void add(MemoryTable table, long above, long through) {
    // A version too far back to be stored counts as a later one.
    long base = Math.max(above, through - Integer.MAX_VALUE);
    LongArrayList names = new LongArrayList();
    table.forEach(entry -> {
      if (entry.state() == Entry.COMMITTED
          && entry.version() > above
          && entry.version() <= through) {
        int age = (int) Math.max(1, entry.version() - base);
        names.add((long) MemoryTable.chainOf(entry) << 32 | age);
        names.add((long) nameOf(entry.transaction()) << 32 | age);
        if (entry.kind() == Entry.DELETE) {
          names.add((long) deletionOf(VertexHash.of(entry.label(), entry.key())) << 32 | age);
        }
      }
    });
    if (!names.isEmpty()) {
      flushes.add(new Flush(base, through, latestOfEach(names.toLongArray())));
      memoryBytes += bytesOf(flushes.getLast());
    }
  }

  /** Drops what concerns only the snapshots below a version. */
  public void forgetThrough(long version) {
    while (!flushes.isEmpty() && flushes.getFirst().through <= version) {
      memoryBytes -= bytesOf(flushes.removeFirst());
    }
  }

  /** The version of the oldest flush that it remembers, or 0. */
  public long oldestVersion() {
    return flushes.isEmpty() ? 0 : flushes.getFirst().through;
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  /** Whether a transaction with this snapshot may have committed, and been flushed. */
  public boolean mayHold(TransactionId transaction, long snapshot) {
    return has(nameOf(transaction), snapshot);
  }

  boolean hasDelete(long vertexHash, long snapshot) {
    return has(deletionOf(vertexHash), snapshot);
  }

  /** Whether a chain had an entry that was committed after a snapshot. */
  boolean has(int chain, long snapshot) {
    return !flushes.isEmpty() && flushes.stream().anyMatch(flush -> flush.has(chain, snapshot));
  }

  private static long[] latestOfEach(long[] names) {
    Arrays.sort(names);
    int kept = 0;
    for (int at = 0; at < names.length; at++) {
      if (at + 1 == names.length || nameOf(names[at + 1]) != nameOf(names[at])) {
        names[kept++] = names[at];
      }
    }
    return Arrays.copyOf(names, kept);
  }

  private static long bytesOf(Flush flush) {
    return (long) Long.BYTES * flush.names.length;
  }

  private static int nameOf(long withVersion) {
    return (int) (withVersion >> 32);
  }

  private static int nameOf(TransactionId id) {
    return (int) VertexHash.mix(VertexHash.mix(id.session()) + id.sequence());
  }

  private static int deletionOf(long vertexHash) {
    return (int) VertexHash.mix(vertexHash);
  }
}
