package keystone.proxy.commit;

import static keystone.model.read.ReadSpec.ANY_LABEL;
import static keystone.proxy.commit.ConflictKeys.ADDED_WITH;
import static keystone.proxy.commit.ConflictKeys.BULK;
import static keystone.proxy.commit.ConflictKeys.CREATED_WITH;
import static keystone.proxy.commit.ConflictKeys.CREATION;
import static keystone.proxy.commit.ConflictKeys.DELETION;
import static keystone.proxy.commit.ConflictKeys.EDGES;
import static keystone.proxy.commit.ConflictKeys.EXISTENCE;
import static keystone.proxy.commit.ConflictKeys.LABEL;
import static keystone.proxy.commit.ConflictKeys.PAIR;
import static keystone.proxy.commit.ConflictKeys.REVISION;
import static keystone.proxy.commit.ConflictKeys.ROW;
import static keystone.proxy.commit.ConflictKeys.SET;
import static keystone.proxy.commit.ConflictKeys.SET_TO;
import static keystone.proxy.commit.ConflictKeys.TYPE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.PropertyMap;
import keystone.model.TransactionId;
import keystone.model.VertexId;
import keystone.model.change.Change;
import keystone.model.read.ReadSpec;
import keystone.proxy.retry.Conflict;
import keystone.wire.directory.Certificate;

/** What a serializable commit has read and writes, on the way to its {@link Certificate} (W51). */
public final class Certification {
  /** Of reads, and of writes. A certificate then takes up to 64 KiB of a tick. */
  private static final int MOST_KEYS = 2_048;

  private final KeySet reads = new KeySet();
  private final KeySet writes = new KeySet();

  /** Those of {@link #writes} that are of properties, again with their labels. They count apart. */
  private final KeySet labelled = new KeySet();

  private boolean isBlind = true;

  /** Of the reads that a hidden write could meet (W54). */
  private final KeySet guarded = new KeySet();

  /** The version at which those were found unchanged, or 0. */
  private long recheckedAt;

  private boolean areAllRechecked;

  /** An empty one, to which a group adds those of its statements. */
  public Certification() {}

  /** For a blind transaction, all of whose reads its primaries check. */
  public Certification(List<Change> changes) {
    changes.forEach(this::addWrite);
  }

  public Certification(List<Change> changes, KeySet read) {
    this(changes, read, new KeySet(), 0, false);
  }

  /**
   * For a limited user's.
   *
   * @param recheckedAt a later version at which the guarded reads have the same answers, or 0
   * @param areAllRechecked whether the others have too
   */
  public Certification(
      List<Change> changes,
      KeySet read,
      KeySet guarded,
      long recheckedAt,
      boolean areAllRechecked) {
    this(changes);
    this.isBlind = false;
    this.recheckedAt = recheckedAt;
    this.areAllRechecked = areAllRechecked;
    (areAllRechecked ? this.guarded : reads).addAll(read);
    this.guarded.addAll(guarded);
    changes.forEach(this::dropHeldRead);
  }

  /** Whether a hidden write could have it refused. */
  public boolean hasGuardedReads() {
    return !guarded.fits(0);
  }

  /** Takes one of the same snapshot. */
  public void add(Certification other) {
    reads.addAll(other.reads);
    guarded.addAll(other.guarded);
    writes.addAll(other.writes);
    labelled.addAll(other.labelled);
    isBlind &= other.isBlind;
  }

  /** Something that it both reads and writes, for which it and its likes had better queue. */
  public long element() {
    long open = openElement();
    return open == Conflict.NO_ELEMENT ? elementOf(guarded) : open;
  }

  /** The same, if no hidden write can contend for it. */
  long openElement() {
    return elementOf(reads);
  }

  private long elementOf(KeySet read) {
    return (read.fits(MOST_KEYS) ? read.narrow : read.wide)
        .longStream()
        .filter(key ->
            writes.narrow.contains(key)
                || labelled.narrow.contains(key)
                || writes.wide.contains(key))
        .min()
        .orElse(Conflict.NO_ELEMENT);
  }

  /** One for each version from which some of its reads are checked. The last has the writes. */
  List<Certificate> toCertificates(TransactionId id, long version) {
    long[] open = listed(reads);
    long sequence = id.sequence();
    if (!hasGuardedReads() && !areAllRechecked) {
      return List.of(new Certificate(sequence, version, isBlind, open, written()));
    }
    Certificate last =
        new Certificate(
            sequence, Math.max(version, recheckedAt), false, listed(guarded), written());
    return areAllRechecked
        ? List.of(last)
        : List.of(new Certificate(sequence, version, false, open, new long[0]), last);
  }

  private static long[] listed(KeySet reads) {
    LongArrayList read = new LongArrayList();
    if (!reads.fits(MOST_KEYS)) {
      read.addAll(reads.wide);
    } else if (!reads.narrow.isEmpty()) {
      read.addAll(reads.narrow);
      reads.wide.forEach(key -> read.add(BULK.of(key)));
    }
    return read.toLongArray();
  }

  private long[] written() {
    LongArrayList written = new LongArrayList(writes.wide);
    if (writes.fits(MOST_KEYS) && labelled.fits(MOST_KEYS)) {
      written.addAll(writes.narrow);
      written.addAll(labelled.narrow);
    } else {
      writes.wide.forEach(key -> written.add(BULK.of(key)));
    }
    return written.toLongArray();
  }

  /** A hold keeps out every rival, from the snapshot to the commit. */
  private void dropHeldRead(Change change) {
    boolean holdsRow =
        change instanceof Change.PutVertex
            || change instanceof Change.DeleteVertex
            || (change instanceof Change.PatchVertex patch && !patch.shared());
    if (holdsRow) {
      dropRead(ROW.of(change.vertex().hash()));
    }
    if (holdsRow || change instanceof Change.EdgeChange) {
      dropRead(EXISTENCE.of(change.vertex().hash()));
    }
  }

  private void dropRead(long key) {
    reads.narrow.remove(key);
    guarded.narrow.remove(key);
  }

  private void addWrite(Change change) {
    switch (change) {
      case Change.PutVertex(VertexId vertex, PropertyMap row) -> {
        addExistence(vertex, CREATION);
        addValues(CREATED_WITH, vertex.label(), row);
      }
      case Change.DeleteVertex(VertexId vertex) -> addExistence(vertex, DELETION);
      case Change.PatchVertex(VertexId vertex, PropertyMap patch, _) -> {
        for (int i = 0; i < patch.size(); i++) {
          addRow(vertex);
          addOfProperty(vertex.label(), SET.of(patch.keyAt(i)));
        }
        addValues(SET_TO, vertex.label(), patch);
      }
      case Change.EdgeChange half -> addHalf(half);
      case Change.HoldPair _, Change.HoldName _, Change.Capture _ -> {}
      case Change.AttachSegment _ -> throw new IllegalArgumentException("an import has no keys");
    }
  }

  private void addExistence(VertexId vertex, ConflictKeys event) {
    addRow(vertex);
    writes.add(EXISTENCE.of(vertex.hash()));
    writes.add(event.of(vertex.label()));
    if (ReadSpec.covers(ANY_LABEL, vertex.label())) {
      writes.add(event.of(ANY_LABEL));
    }
  }

  private void addRow(VertexId vertex) {
    writes.add(ROW.of(vertex.hash()));
    writes.addWide(LABEL.of(vertex.label()));
    if (ReadSpec.covers(ANY_LABEL, vertex.label())) {
      writes.addWide(LABEL.of(ANY_LABEL));
    }
  }

  private void addHalf(Change.EdgeChange half) {
    long vertex = half.vertex().hash();
    writes.add(EDGES.of(vertex));
    writes.add(ConflictKeys.listOf(half.direction()).of(vertex, half.type()));
    if (half.direction() == Direction.OUT) {
      writes.add(PAIR.of(vertex + half.far().hash()));
      writes.addWide(TYPE.of(half.type()));
      writes.addWide(TYPE.of(ANY_LABEL));
      if (half instanceof Change.AddEdge added) {
        addValues(ADDED_WITH, half.type(), added.properties());
      } else {
        writes.add(REVISION.of(half.type()));
      }
    }
  }

  private void addValues(ConflictKeys event, int labelOrType, PropertyMap row) {
    for (int i = 0; i < row.size(); i++) {
      Object value = row.valueAt(i);
      if (value != null) {
        addOfProperty(labelOrType, event.ofValue(row.keyAt(i), value));
      }
    }
  }

  private void addOfProperty(int labelOrType, long key) {
    labelled.add(ConflictKeys.within(labelOrType, key));
    writes.add(ConflictKeys.within(ANY_LABEL, key));
  }
}
