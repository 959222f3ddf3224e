package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.store.manifest.SegmentRef;
import keystone.store.segment.ColumnCopies;
import keystone.store.segment.ListSummaries;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexRecord;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/** Gives one segment a file for each index that concerns it, and no other. */
final class SegmentIndexer {
  /** Passing over a record costs about this share of copying it. */
  private static final int SKIPPED_PER_COPIED_BYTE = 16;

  private final JobContext context;
  private final Catalog catalog;
  private final Segment segment;
  private SegmentRef ref;
  private @Nullable SegmentFooter footer;
  private @Nullable List<ColumnCopies> copies;

  SegmentIndexer(JobContext context, Catalog catalog, SegmentRef ref, Segment segment) {
    this.catalog = catalog;
    this.context = context;
    this.segment = segment;
    this.ref = ref;
  }

  static boolean hasAllFiles(SegmentRef ref, Catalog catalog) {
    return catalog.indexes().stream().allMatch(ref::isIndexedBy);
  }

  /**
   * About how much of the segment {@link #run} will hold: all of it, unless its column copies have
   * every entry. Terms take more than their text.
   */
  long inputBytes() {
    List<Index> missing = review();
    if (missing.isEmpty()) {
      return 0;
    }
    if (missing.stream().anyMatch(index -> index.onEdges() || index.type().hasTerms())) {
      return ref.sizeBytes();
    }
    IndexPass pass = new IndexPass(context, catalog, missing, 0, false);
    long bytes = 0;
    long fromHash = 0;
    for (ColumnCopies stretch : copies()) {
      if (stretch.firstHash() != fromHash || !pass.canUse(stretch)) {
        break;
      }
      bytes += pass.inputBytes(stretch);
      if (stretch.lastHash() == -1) {
        return Math.min(bytes, ref.sizeBytes());
      }
      fromHash = stretch.lastHash() + 1;
    }
    return ref.sizeBytes();
  }

  /** Reads the segment as often as its missing files need, which is once if memory allows. */
  SegmentRef run() {
    for (List<Index> missing = review();
        !missing.isEmpty() && context.hasRoomForIndexFile();
        missing = missing()) {
      long inlineBytes =
          ref.indexFiles().stream().mapToLong(file -> file.inline().remaining()).sum();
      IndexPass pass =
          new IndexPass(
              context, catalog, missing, context.limits.inlineIndexBytes() - inlineBytes, true);
      SegmentCursor cursor = newCursor();
      read(pass, cursor);
      context.fetched(cursor.fetchedBytes());
      ref = pass.finish(ref);
    }
    return ref;
  }

  /** Drops the files that are of no use, and gives the indexes that lack one. */
  private List<Index> review() {
    IntSet wanted = new IntOpenHashSet();
    catalog.indexes().forEach(index -> wanted.add(index.id()));
    ref =
        ref.withIndexFiles(
            ref.indexFiles().stream()
                .filter(file -> wanted.contains(file.indexId()))
                .filter(ref::isWhole)
                .toList());
    if (ref.subjects() == null && !hasAllFiles(ref, catalog)) {
      ref = ref.with(ListSummaries.subjectsOf(footer().labels(), footer().summaries().tags()));
    }
    return missing();
  }

  private List<Index> missing() {
    return catalog.indexes().stream()
        .filter(index -> !ref.isIndexedBy(index) && context.hasTimeFor(index))
        .toList();
  }

  private SegmentFooter footer() {
    footer = footer == null ? SegmentCursor.footerOf(segment, context.tiers) : footer;
    return footer;
  }

  private SegmentCursor newCursor() {
    return new SegmentCursor(segment, footer(), context.tiers);
  }

  private List<ColumnCopies> copies() {
    copies = copies == null ? newCursor().columnCopies() : copies;
    return copies;
  }

  private void read(IndexPass pass, SegmentCursor cursor) {
    long fromHash = 0;
    for (ColumnCopies stretch : pass.needsEdges() ? List.<ColumnCopies>of() : copies()) {
      if (pass.canUse(stretch)) {
        if (stretch.firstHash() != fromHash) {
          scan(pass, cursor, fromHash, stretch.firstHash() - 1);
        }
        pass.add(stretch, cursor);
        if (stretch.lastHash() == -1) {
          return;
        }
        fromHash = stretch.lastHash() + 1;
      }
    }
    scan(pass, cursor, fromHash, -1);
  }

  private void scan(IndexPass pass, SegmentCursor cursor, long fromHash, long toHash) {
    VertexRecord record = cursor.record;
    for (boolean more = cursor.seek(fromHash);
        more && Long.compareUnsigned(cursor.vertex.hash(), toHash) <= 0;
        more = cursor.next()) {
      // A row comes first in its record.
      for (boolean hasPart = record.next(); hasPart; hasPart = pass.needsEdges() && record.next()) {
        int tag = record.tag();
        if (pass.wants(cursor.vertex.label(), tag)) {
          cursor.forEachChunk(
              Long.MIN_VALUE,
              Long.MAX_VALUE,
              rows -> {
                pass.add(cursor.vertex, tag, rows);
                context.worked(rows.rows(), 0);
              });
        }
      }
      context.worked(0, record.sizeBytes() / SKIPPED_PER_COPIED_BYTE);
    }
  }
}
