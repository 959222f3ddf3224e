package keystone.node.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keystone.model.TransactionId;
import keystone.model.io.ByteReader;
import keystone.model.io.ByteWriter;

/**
 * One partition's log, in memory: all that a replica needs besides the blob store.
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

  /** Arrays grow by only a quarter, since their spare room counts against unflushed writes. */
  private static final int GROWTH_DIVISOR = 4;

  private final long originIndex;
  // The sealed manifests, of which only the last counts.
  private final List<Span> manifests = new ArrayList<>(1);
  private int manifestBytes;
  private long baseIndex;
  private long baseTerm;
  private byte[] bytes;
  // starts[i] is where record originIndex + 1 + i starts; starts[count] is the end of the last.
  private int[] starts = new int[4];
  private int count;
  private int sizeBytes;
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
    this.bytes = bytes;
    starts[0] = sealedBytes;
    sizeBytes = sealedBytes;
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
    out.writeVarInt(sizeBytes - deadBytes);
    if (!manifests.isEmpty()) {
      out.writeRaw(bytes, manifests.getLast().start, manifestBytes());
    }
    int written = 0;
    for (Span manifest : manifests) {
      out.writeRaw(bytes, written, manifest.start - written);
      written = manifest.end;
    }
    out.writeRaw(bytes, written, sizeBytes - written);
  }

  public long baseIndex() {
    return baseIndex;
  }

  public long lastIndex() {
    return originIndex + count;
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

  /** The array that holds the records. It is valid until the log next changes. */
  public byte[] array() {
    return bytes;
  }

  /** Where in {@link #array()} the records after this index start. */
  public int offsetAfter(long index) {
    return index == lastIndex() ? sizeBytes : starts[(int) (index - originIndex)];
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  /** The size of the record of the manifest at the base. */
  public int manifestBytes() {
    return manifestBytes;
  }

  /** With its spare room. */
  public long memoryBytes() {
    return bytes.length + (long) Integer.BYTES * starts.length;
  }

  public int recordCount() {
    return count;
  }

  /** Loads the end of the log, so that it is in the processor's cache when it is next used. */
  public int touchTail() {
    return starts[count] + (sizeBytes < bytes.length ? bytes[sizeBytes] : 0);
  }

  public Records sealedRecords() {
    return new Records(bytes, 0, offsetAfter(baseIndex));
  }

  public Records recordsAfter(long index) {
    int offset = offsetAfter(index);
    return new Records(bytes, offset, sizeBytes() - offset);
  }

  /** Both ends are included. A start at or before the origin takes in all records before it. */
  public Records recordsBetween(long fromIndex, long toIndex) {
    int offset = fromIndex <= originIndex ? 0 : offsetAfter(fromIndex - 1);
    return new Records(bytes, offset, offsetAfter(toIndex) - offset);
  }

  public Records allRecords() {
    return new Records(bytes, 0, sizeBytes());
  }

  /** The last index after {@code index} whose records fit in the bound, but at least the next. */
  public long lastIndexWithin(long index, int boundBytes) {
    int from = (int) (index - originIndex);
    if (sizeBytes() - starts[from] <= boundBytes) {
      return lastIndex();
    }
    int found = Arrays.binarySearch(starts, from, count + 1, starts[from] + boundBytes);
    return originIndex + Math.max(from + 1, found >= 0 ? found : -found - 2);
  }

  /** Adds whole encoded records. */
  public void append(byte[] source, int offset, int length) {
    int needed = Math.addExact(sizeBytes(), length);
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(needed, bytes.length + bytes.length / GROWTH_DIVISOR));
    }
    System.arraycopy(source, offset, bytes, sizeBytes(), length);
    index(length);
  }

  /** Drops the records after an index, which is at least the base. */
  public void truncateAfter(long index) {
    lastTerm = termAt(index);
    lastTermFromIndex = index;
    count = (int) (index - originIndex);
    sizeBytes = starts[count];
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
    out.writeRaw(bytes, manifestStart, manifestEnd - manifestStart);
    kept.forEach(span -> out.writeRaw(bytes, span.start, span.length()));
    int sealedBytes = out.size();
    out.writeRaw(bytes, manifestEnd, sizeBytes() - manifestEnd);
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
          Records record = new Records(bytes, first.start, first.length());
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
    for (Records records = recordsBetween(fromIndex, toIndex); records.next(); ) {
      if (records.kind() == RecordKind.PREPARE) {
        pending
            .computeIfAbsent(TransactionId.read(records.body()), _ -> new ArrayList<>(1))
            .add(new Span(records.start(), records.end()));
      } else if (records.kind() == RecordKind.OUTCOME) {
        ByteReader body = records.body();
        List<Span> prepare = pending.remove(TransactionId.read(body));
        if (prepare != null) {
          outcomes.accept(prepare, new Span(records.start(), records.end()), body.readVarLong());
        }
      }
    }
    return pending;
  }

  /** The index of the record that starts at an offset, or the origin if it has none. */
  private long indexAt(int offset) {
    return offset < starts[0]
        ? originIndex
        : originIndex + 1 + Arrays.binarySearch(starts, 0, count, offset);
  }

  /** Gives indexes to the records that were just put after the last. */
  private void index(int length) {
    for (Records records = new Records(bytes, sizeBytes(), length); records.next(); ) {
      if (count + 1 == starts.length) {
        starts = Arrays.copyOf(starts, starts.length + starts.length / GROWTH_DIVISOR);
      }
      starts[++count] = records.end();
      lastTermFromIndex = records.term() == lastTerm ? lastTermFromIndex : lastIndex();
      lastTerm = records.term();
    }
    sizeBytes += length;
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
