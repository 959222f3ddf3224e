package keystone.bench.audit;

import static keystone.model.VertexHash.mix;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import keystone.model.Direction;
import keystone.model.VertexHash;
import keystone.model.VertexId;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Expiry;
import keystone.model.catalog.Fingerprints;
import keystone.model.catalog.Index;
import keystone.model.catalog.Unique;
import keystone.model.catalog.UniqueCover;
import keystone.model.catalog.UniqueEntries;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.index.IndexRun;
import keystone.store.index.SortedLongs;
import keystone.store.job.StoredRows;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.Manifest;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.segment.ListTag;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/**
 * Adds one partition of a benchmark's graph to a tally. It applies tombstones by itself, sharing no
 * logic with reads or merges, and compares each file of a range index on vertices with its
 * segment's rows.
 */
public final class PartitionAudit {
  private final StoredRows objects;
  private final Catalog catalog;
  private final int partition;
  private final Tally tally;
  private final int account;
  private final int risk;
  private final Map<Integer, List<UniqueCover>> covers = new HashMap<>();

  // From the segments read so far, which are newer than the one in hand.
  private final LongSet decidedRows = new LongOpenHashSet();
  private final LongSet hiddenHalves = new LongOpenHashSet();

  /** Of types that expire. A merge may have dropped the half that such a tombstone hid (E3). */
  private final LongSet perhapsHidden = new LongOpenHashSet();

  // Of the segment in hand.
  private final LongSet tombstonesOfExpiring = new LongOpenHashSet();
  private final LongSet tombstones = new LongOpenHashSet();
  private List<IndexFile> indexFiles = List.of();
  private long[] expectedDigests = {};

  public PartitionAudit(StoredRows objects, Catalog catalog, int partition, Tally tally) {
    this.objects = objects;
    this.catalog = catalog;
    this.partition = partition;
    this.tally = tally;
    this.account = catalog.labels().token("Account");
    this.risk = catalog.properties().token("risk");
  }

  /** Call it once, on a fiber. */
  public void run(Manifest manifest) {
    tally.storedBytes += manifest.sizeBytes();
    for (SegmentRef segment : manifest.segments().reversed()) {
      indexFiles =
          segment.indexFiles().stream()
              .filter(file -> !file.onEdges() && !file.type().hasTerms())
              .toList();
      expectedDigests = new long[indexFiles.size()];
      objects.forEachPart(partition, segment, this::visit);
      int expected = hiddenHalves.size() + tombstones.size();
      hiddenHalves.addAll(tombstones);
      if (hiddenHalves.size() < expected) {
        tally.report("partition " + partition + " has two tombstones for one half");
      }
      tombstones.clear();
      perhapsHidden.addAll(tombstonesOfExpiring);
      tombstonesOfExpiring.clear();
      checkIndexes(segment);
    }
    if (!hiddenHalves.isEmpty()) {
      tally.report("partition " + partition + " has tombstones that hide no edge");
    }
  }

  private void visit(VertexKey vertex, int tag, Chunk rows) {
    if (VertexHash.partition(vertex.hash(), tally.imbalances.length) != partition) {
      tally.report("partition " + partition + " holds " + vertex.toId());
    } else if (tag == ListTag.ROW) {
      visitRow(vertex, rows);
    } else if (tag == ListTag.ROW_TOMBSTONE) {
      decidedRows.add(vertex.hash());
    } else if (ListTag.isTombstones(tag)) {
      LongSet found = expiryOf(tag) == null ? tombstones : tombstonesOfExpiring;
      for (int row = 0; row < rows.rows(); row++) {
        found.add(halfOf(vertex, ListTag.listOf(tag), rows.bits(0, row)));
      }
    } else {
      visitEdges(vertex, tag, rows);
    }
  }

  private void visitRow(VertexKey vertex, Chunk row) {
    for (int i = 0; i < indexFiles.size(); i++) {
      IndexFile file = indexFiles.get(i);
      int first = row.shape().find(file.properties().getFirst());
      if (file.labelOrType() == vertex.label() && first >= 0 && row.value(first, 0) != null) {
        expectedDigests[i] += entryDigest(file, vertex.hash(), row, 0);
      }
    }
    if (!decidedRows.add(vertex.hash())) {
      return;
    }
    if (UniqueEntries.isEntry(vertex.label())) {
      visitEntry(vertex.toId(), row);
    } else {
      visitClaims(vertex, row);
      tally.vertices++;
      int column = vertex.label() == account ? row.shape().findLongs(risk) : -1;
      long level = column < 0 ? -1 : row.bits(column, 0);
      if (level >= 0 && level < tally.accountsByRisk.length) {
        tally.accountsByRisk[(int) level]++;
        tally.idSumsByRisk[(int) level] += vertex.key();
      }
    }
  }

  private void visitEntry(VertexId entry, Chunk row) {
    Unique unique =
        catalog.uniques().stream()
            .filter(each -> each.entryLabel() == entry.label())
            .findAny()
            .orElse(null);
    if (unique == null) {
      tally.report("partition " + partition + " holds an entry of no constraint");
    } else if (unique.isReady()) {
      tally.uniqueEntries++;
      VertexId owner =
          UniqueEntries.ownerOf(
              valueOf(row, UniqueEntries.OWNER_LABEL), valueOf(row, UniqueEntries.OWNER_KEY));
      tally.unmatchedEntries[partition] -= mix(mix(entry.hash()) + owner.hash());
    }
  }

  private void visitClaims(VertexKey vertex, Chunk row) {
    if (catalog.uniques().isEmpty() || vertex.label() >= Catalog.FIRST_INTERNAL_LABEL) {
      return;
    }
    for (UniqueCover cover :
        covers.computeIfAbsent(vertex.label(), label -> UniqueCover.ofCarrier(label, catalog))) {
      VertexId entry =
          cover.unique().isReady()
              ? cover.entryOf(vertex.toId(), token -> valueOf(row, token))
              : null;
      if (entry != null) {
        tally.unmatchedEntries[entry.partition(tally.unmatchedEntries.length)] +=
            mix(mix(entry.hash()) + vertex.hash());
      }
    }
  }

  private static @Nullable Object valueOf(Chunk row, int token) {
    int column = row.shape().find(token);
    return column < 0 ? null : row.value(column, 0);
  }

  private void visitEdges(VertexKey vertex, int tag, Chunk rows) {
    boolean out = ListTag.direction(tag) == Direction.OUT;
    Expiry expiry = expiryOf(tag);
    LongSet hidden = expiry == null ? hiddenHalves : perhapsHidden;
    int time = expiry == null ? -1 : rows.shape().find(expiry.property());
    for (int row = 0; row < rows.rows(); row++) {
      long id = rows.bits(Chunk.ID_COLUMN, row);
      if ((!hidden.isEmpty() && hidden.remove(halfOf(vertex, tag, id)))
          || (expiry != null && time >= 0 && expiry.hasExpired(rows.value(time, row)))) {
        continue;
      }
      long far = farHash(rows, row);
      long start = out ? vertex.hash() : far;
      long end = out ? far : vertex.hash();
      long digest = mix(mix(mix(id) + start) + end) + ListTag.type(tag);
      for (int column = Chunk.ID_COLUMN + 1; column < rows.shape().columns(); column++) {
        digest += valueDigest(rows, column, row);
      }
      tally.imbalances[VertexHash.partition(start, tally.imbalances.length)] +=
          out ? mix(digest) : -mix(digest);
      tally.outgoing += out ? 1 : 0;
      tally.incoming += out ? 0 : 1;
    }
  }

  private @Nullable Expiry expiryOf(int tag) {
    return catalog.expiry(ListTag.type(tag), Long.MAX_VALUE);
  }

  private void checkIndexes(SegmentRef segment) {
    HashRange live = segment.live();
    for (Index index : catalog.indexes()) {
      if (index.ready() && !segment.isIndexedBy(index)) {
        tally.report(segment.name() + " has no file for the index " + index.name());
      }
    }
    for (int i = 0; i < indexFiles.size(); i++) {
      IndexFile file = indexFiles.get(i);
      long[] found = {0};
      Index index =
          new Index(file.indexId(), "", false, file.labelOrType(), file.properties(), 100);
      objects.forEachPage(
          partition,
          file,
          (run, entries) -> {
            if (!hasFingerprints(run, entries, index)) {
              tally.report("index " + file.indexId() + " lacks fingerprints of " + segment.name());
            }
            for (int row = 0; row < entries.rows(); row++) {
              long hash = farHash(entries, row);
              if (live != null && live.contains(hash)) {
                tally.indexEntries++;
                found[0] += entryDigest(file, hash, entries, row);
              }
            }
          });
      if (found[0] != expectedDigests[i]) {
        tally.report("index " + file.indexId() + " differs from the rows of " + segment.name());
      }
    }
  }

  /** Whether locators would get from the run what commits list for the same rows (N1). */
  private static boolean hasFingerprints(IndexRun run, Chunk entries, Index index) {
    SortedLongs stored = run.fingerprints();
    LongStream.Builder listed = LongStream.builder();
    for (int row = 0; row < entries.rows(); row++) {
      Fingerprints.ofRow(index, entries.properties(row), false, listed);
    }
    return stored == null || listed.build().allMatch(stored::contains);
  }

  private static long entryDigest(IndexFile file, long vertexHash, Chunk rows, int row) {
    long digest = vertexHash;
    for (int token : file.properties()) {
      int column = rows.shape().find(token);
      digest += column < 0 ? 0 : valueDigest(rows, column, row);
    }
    return mix(digest);
  }

  /** The same for a value whatever kind of column holds it, and zero for no value. */
  private static long valueDigest(Chunk rows, int column, int row) {
    long bits;
    if (rows.shape().kind(column) == Shape.LONG) {
      bits = rows.bits(column, row);
    } else {
      Object value = rows.value(column, row);
      if (value == null) {
        return 0;
      }
      bits = value instanceof Long whole ? whole : Objects.hashCode(value);
    }
    return VertexHash.of(rows.shape().token(column), bits);
  }

  /** The benchmark's keys are integers. */
  private static long farHash(Chunk rows, int row) {
    return VertexHash.of(rows.farLabel(row), rows.farInteger(row));
  }

  private static long halfOf(VertexKey vertex, int tag, long edgeId) {
    return vertex.hash() + VertexHash.of(tag, edgeId);
  }
}
