package keystone.node.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;
import keystone.runtime.SwapOut;

/**
 * One partition's log, in memory or swap space: all that a replica needs besides the blob store.
 *
 * <p>Records after the <em>base</em> have consecutive indexes. Those up to the base are
 * <em>sealed</em>: they are replicated, so they can never be truncated, and only the ones that
 * still matter need be kept. In an image they start with the manifest, and have no indexes. Those
 * that were {@linkplain #sealInPlace sealed in place} keep theirs in memory, from the
 * <em>origin</em> on.
 *
 * <p>Two logs that have a record of the same index and term are equal up to it, since a term has
 * one primary and that primary only appends. An <em>image</em> is the whole log:
 *
 * <pre>varint base index, varint base term, varint sealed bytes, varint all bytes, records</pre>
 */
public final class PartitionLog {
  private static final int MIN_CAPACITY_BYTES = 32;

  private final long originIndex;
  // The sealed manifests, of which only the last counts.
  private final List<Span> manifests = new ArrayList<>(1);
  private int manifestBytes;
  private long baseIndex;
  private long baseTerm;
  // Its record number i has the index originIndex + 1 + i.
  private final RecordBytes bytes;
  private long lastTerm;

  /** Every record from here on has the last term. Earlier ones may too. */
  private long lastTermFromIndex;

  /** A transaction with so many prepares, the first at that index or before the origin. */
  public record Undecided(TransactionId id, long snapshot, int parts, long firstIndex) {}

  /** The log of a new partition. */
  public PartitionLog() {
    this(0, 0, new byte[MIN_CAPACITY_BYTES], 0, 0);
  }

  private PartitionLog(long baseIndex, long baseTerm, byte[] bytes, int sealedBytes, int allBytes) {
    this.originIndex = baseIndex;
    this.baseIndex = baseIndex;
    this.baseTerm = baseTerm;
    this.lastTerm = baseTerm;
    this.lastTermFromIndex = baseIndex;
    this.bytes = new RecordBytes(bytes, sealedBytes);
    index(allBytes - sealedBytes);
    Records sealed = sealedRecords();
    if (sealed.next()) {
      addManifest(new Span(0, sealed.end()));
    }
  }

  public static PartitionLog readImage(ByteReader in) {
    long baseIndex = in.readVarLong();
    long baseTerm = in.readVarLong();
    int sealedBytes = in.readVarInt();
    byte[] bytes = in.readBytes();
    return new PartitionLog(baseIndex, baseTerm, bytes, sealedBytes, bytes.length);
  }

  public void writeImage(ByteWriter out) {
    out.writeVarLong(baseIndex);
    out.writeVarLong(baseTerm);
    int deadBytes = manifests.stream().mapToInt(Span::length).sum() - manifestBytes();
    out.writeVarInt(offsetAfter(baseIndex) - deadBytes);
    out.writeVarInt(sizeBytes() - deadBytes);
    if (!manifests.isEmpty()) {
      copy(manifests.getLast().start, manifests.getLast().end, out);
    }
    int written = 0;
    for (Span manifest : manifests) {
      copy(written, manifest.start, out);
      written = manifest.end;
    }
    copy(written, sizeBytes(), out);
  }

  public long baseIndex() {
    return baseIndex;
  }

  public long lastIndex() {
    return originIndex + bytes.count();
  }

  public long lastTerm() {
    return lastTerm;
  }

  /** Whether this log ends with a later (term, index) than the other. */
  public boolean isAheadOf(PartitionLog other) {
    return lastTerm != other.lastTerm ? lastTerm > other.lastTerm : lastIndex() > other.lastIndex();
  }

  /** The term of a record from the base to the last. */
  public long termAt(long index) {
    if (index >= lastTermFromIndex) {
      return lastTerm;
    }
    return index == baseIndex ? baseTerm : readTerm(index);
  }

  /** Whether the log has this very record, at or after its base. */
  public boolean has(long index, long term) {
    return index >= baseIndex && index <= lastIndex() && termAt(index) == term;
  }

  /** The records after one index and through another. They are valid until the log next changes. */
  public ByteReader encodedAfter(long index, long lastIndex) {
    return bytes.between(offsetAfter(index), offsetAfter(lastIndex));
  }

  public int bytesAfter(long index) {
    return sizeBytes() - offsetAfter(index);
  }

  /** Where the records after this index start. */
  int offsetAfter(long index) {
    return bytes.start((int) (index - originIndex));
  }

  public int sizeBytes() {
    return bytes.sizeBytes();
  }

  public int swappedBytes() {
    return bytes.swappedBytes();
  }

  /** Plans to swap out the records through an index, which must never be truncated. */
  public SwapOut swapOut(long index) {
    return bytes.swapOut((int) (index - originIndex));
  }

  /** The size of the record of the manifest at the base. */
  public int manifestBytes() {
    return manifestBytes;
  }

  /** With its spare room, and without the manifest at the base. */
  public long memoryBytes() {
    boolean holdsManifest =
        swappedBytes() == 0
            || (!manifests.isEmpty() && manifests.getLast().start >= swappedBytes());
    return bytes.memoryBytes() - (holdsManifest ? manifestBytes : 0);
  }

  public int recordCount() {
    return bytes.count();
  }

  public int recordsOnHeap() {
    return bytes.countOnHeap();
  }

  /** Loads the end of the log, so that it is in the processor's cache when it is next used. */
  public int touchTail() {
    return bytes.touchTail();
  }

  public Records sealedRecords() {
    return records(0, offsetAfter(baseIndex));
  }

  public Records recordsAfter(long index) {
    return records(offsetAfter(index), sizeBytes());
  }

  /** Both ends are included. A start at or before the origin takes in all records before it. */
  public Records recordsBetween(long fromIndex, long toIndex) {
    return records(offsetOf(fromIndex), offsetAfter(toIndex));
  }

  public Records allRecords() {
    return records(0, sizeBytes());
  }

  /** The last index after {@code index} whose records fit in the bound, but at least the next. */
  public long lastIndexWithin(long index, int boundBytes) {
    int from = offsetAfter(index);
    if (sizeBytes() - from <= boundBytes) {
      return lastIndex();
    }
    return Math.max(index + 1, indexAt(from + boundBytes) - 1);
  }

  /** Adds whole encoded records. */
  public void append(byte[] source, int offset, int length) {
    bytes.put(source, offset, length);
    index(length);
  }

  /** Drops the records after an index, which is at least the base. */
  public void truncateAfter(long index) {
    lastTerm = termAt(index);
    lastTermFromIndex = index;
    bytes.truncate((int) (index - originIndex));
  }

  /**
   * Returns this log sealed through a replicated manifest record (F2). Of the transactions before
   * that record, it keeps those that were pending there and those that committed above the
   * manifest's version, in their order.
   *
   * @param fromIndex none of those has an earlier record
   */
  public PartitionLog sealedThrough(long manifestIndex, long manifestVersion, long fromIndex) {
    List<Span> kept = new ArrayList<>();
    Outcomes keepLater =
        (prepare, outcome, version) -> {
          if (version > manifestVersion) {
            kept.addAll(prepare);
            kept.add(outcome);
          }
        };
    pair(fromIndex, manifestIndex - 1, keepLater).values().forEach(kept::addAll);
    kept.sort(Comparator.comparingInt(Span::start));
    int manifestStart = offsetAfter(manifestIndex - 1);
    int manifestEnd = offsetAfter(manifestIndex);
    ByteWriter out = new ByteWriter();
    copy(manifestStart, manifestEnd, out);
    kept.forEach(span -> copy(span.start, span.end, out));
    int sealedBytes = out.size();
    copy(manifestEnd, sizeBytes(), out);
    return new PartitionLog(
        manifestIndex, termAt(manifestIndex), out.toArray(), sealedBytes, out.size());
  }

  /**
   * Moves the base to the log's next manifest record, which is replicated and covers no more
   * transactions than the one before. Nothing is copied, since nothing but that one could go.
   */
  public void sealInPlace(long manifestIndex) {
    baseTerm = termAt(manifestIndex);
    baseIndex = manifestIndex;
    addManifest(new Span(offsetAfter(manifestIndex - 1), offsetAfter(manifestIndex)));
  }

  /**
   * The transactions that have no outcome, oldest first.
   *
   * @param fromIndex none of them has an earlier record
   */
  public List<Undecided> undecided(long fromIndex) {
    List<Undecided> found = new ArrayList<>();
    pair(fromIndex, lastIndex(), (_, _, _) -> {})
        .forEach((id, prepare) -> {
          Span first = prepare.getFirst();
          Records record = records(first.start, first.end);
          record.next();
          ByteReader body = record.body();
          TransactionId.read(body);
          found.add(new Undecided(id, body.readVarLong(), prepare.size(), indexAt(first.start)));
        });
    return found;
  }

  private void addManifest(Span record) {
    manifests.add(record);
    manifestBytes = record.length();
  }

  /** Matches a range's outcomes with their prepares, and returns the prepares that have none. */
  private Map<TransactionId, List<Span>> pair(long fromIndex, long toIndex, Outcomes outcomes) {
    Map<TransactionId, List<Span>> pending = new LinkedHashMap<>();
    int offset = offsetOf(fromIndex);
    for (Records records = recordsBetween(fromIndex, toIndex); records.next(); ) {
      int start = offset;
      offset += records.end() - records.start();
      if (records.kind() == RecordKind.PREPARE) {
        pending
            .computeIfAbsent(TransactionId.read(records.body()), _ -> new ArrayList<>(1))
            .add(new Span(start, offset));
      } else if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        List<Span> prepare = pending.remove(TransactionId.read(body));
        if (prepare != null) {
          outcomes.accept(prepare, new Span(start, offset), body.readVarLong());
        }
      }
    }
    return pending;
  }

  /** The index of the record that holds an offset, or the origin if it has none. */
  private long indexAt(int offset) {
    return originIndex + 1 + bytes.numberAt(offset);
  }

  private int offsetOf(long index) {
    return index <= originIndex ? 0 : offsetAfter(index - 1);
  }

  private Records records(int from, int to) {
    return new Records(bytes.between(from, to));
  }

  private void copy(int from, int to, ByteWriter out) {
    ByteReader source = bytes.between(from, to);
    out.writeRaw(source.array(), source.position(), to - from);
  }

  /** Gives indexes to the records that were just put after the last. */
  private void index(int length) {
    for (Records records = records(sizeBytes(), sizeBytes() + length); records.next(); ) {
      bytes.countRecord(records.end() - records.start());
      lastTermFromIndex = records.term() == lastTerm ? lastTermFromIndex : lastIndex();
      lastTerm = records.term();
    }
  }

  private long readTerm(long index) {
    Records records = recordsAfter(index - 1);
    records.next();
    return records.term();
  }

  private record Span(int start, int end) {
    int length() {
      return end - start;
    }
  }

  private interface Outcomes {
    void accept(List<Span> prepare, Span outcome, long version);
  }
}
