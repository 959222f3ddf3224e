package keystone.node.primary;

import java.util.Arrays;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.node.log.LogMarks;
import keystone.node.log.RecordKind;
import keystone.node.log.Records;
import keystone.node.replica.Copy;
import keystone.wire.storage.Outcome;

/**
 * The transactions that a primary has applied and not yet flushed, for telling a duplicate (W3).
 *
 * <p>It is a list in log order, and needs no hash table. A transaction commits after its snapshot,
 * so a search runs back only as far as the commits above that snapshot, which are nearly always
 * those of the last few milliseconds. Commits from before the primary took office are read from the
 * log only once a question reaches back to them.
 */
final class Commits {
  private static final int SESSION = 0;
  private static final int SEQUENCE = 1;
  // The highest version of this commit and all before it: outcomes arrive out of order.
  private static final int HIGHEST_VERSION = 2;
  private static final int FIELDS = 3;
  private static final long[] NONE = {};

  private final Copy copy;
  private long[] entries = NONE;
  private int size;

  // The list lacks the commits through this record, none of which is above this version.
  private long unlistedIndex;
  private long unlistedVersion;

  Commits(Copy copy) {
    this.copy = copy;
    unlistedIndex = copy.log().lastIndex();
    unlistedVersion = copy.commitVersion();
  }

  void add(TransactionId id, long version) {
    if (version == Outcome.ABORTED) {
      return;
    }
    int at = size * FIELDS;
    if (at == entries.length) {
      entries = Arrays.copyOf(entries, (size + size / 2 + 4) * FIELDS);
    }
    entries[at + SESSION] = id.session();
    entries[at + SEQUENCE] = id.sequence();
    entries[at + HIGHEST_VERSION] = size == 0 ? version : Math.max(version, highest(size - 1));
    size++;
  }

  /** Whether it holds a transaction that, if it committed, did so above this version. */
  boolean contains(TransactionId id, long aboveVersion) {
    listAbove(aboveVersion);
    for (int i = size - 1; i >= 0 && highest(i) > aboveVersion; i--) {
      if (entries[i * FIELDS + SEQUENCE] == id.sequence()
          && entries[i * FIELDS + SESSION] == id.session()) {
        return true;
      }
    }
    return false;
  }

  /**
   * The share of them, from the first on, that are all at or below a version. It is 1 if there are
   * none, and exact only in whether it is 0.
   */
  double shareThrough(long version) {
    listAbove(version);
    long all = unlistedCount() + size;
    return all == 0 ? 1 : (double) (unlistedCount() + countThrough(version)) / (double) all;
  }

  boolean isEmpty() {
    return size == 0 && unlistedCount() == 0;
  }

  void forgetThrough(long version) {
    int count = countThrough(version);
    entries = Arrays.copyOfRange(entries, count * FIELDS, size * FIELDS);
    size -= count;
  }

  private int countThrough(long version) {
    int count = size;
    while (count > 0 && highest(count - 1) > version) {
      count--;
    }
    return count;
  }

  /** Most transactions take two records. */
  private long unlistedCount() {
    return unlistedVersion <= copy.data().manifest().version()
        ? 0
        : Math.max(1, (copy.log().recordCount() - (copy.log().lastIndex() - unlistedIndex)) / 2);
  }

  private void listAbove(long version) {
    if (version >= unlistedVersion) {
      return;
    }
    long lastIndex = copy.log().lastIndex();
    LogMarks.Mark mark = copy.marks().latest(lastIndex, version);
    unlistedIndex = mark.index();
    unlistedVersion = mark.commitVersion();
    size = 0;
    for (Records records = copy.log().recordsBetween(unlistedIndex + 1, lastIndex);
        records.next(); ) {
      if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        add(TransactionId.read(body), body.readVarLong());
      }
    }
  }

  private long highest(int position) {
    return entries[position * FIELDS + HIGHEST_VERSION];
  }
}
