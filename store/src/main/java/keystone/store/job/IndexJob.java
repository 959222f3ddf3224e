package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.runtime.Fiber;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;

/**
 * Brings segments' index files into line with the catalog: the backfill of a new index, and the
 * removal of a dropped one. It keeps no state of its own, so after a restart, a move or a failover
 * it simply finds the segments that still lack a file.
 */
public final class IndexJob {
  /** Storing and publishing a file, however small, costs about as much as indexing so many rows. */
  private static final int ROWS_PER_FILE = 5_000;

  /** For guessing how much work a segment is, and how much memory a row takes. */
  static final int BYTES_PER_ROW = 32;

  private IndexJob() {}

  /** It claims memory for one segment at a time, by what it will read of it. */
  public static ManifestEdit run(
      JobContext context, List<Layer> layers, JobPace pace, JobMemory memory) {
    long unindexedBytes =
        layers.stream()
            .map(Layer::ref)
            .filter(ref -> !SegmentIndexer.hasAllFiles(ref, context.catalog))
            .mapToLong(SegmentRef::sizeBytes)
            .sum();
    int newest = context.catalog.indexes().stream().mapToInt(Index::id).max().orElse(0);
    long[] paidNanos = {0};
    long[] resumedAtNanos = {context.worker.nowNanos()};
    context.paceBy(
        rows -> {
          long now = context.worker.nowNanos();
          long busyNanos = Fiber.current().busyNanos(now) - paidNanos[0];
          paidNanos[0] += busyNanos;
          long waitedNanos = Math.max(0, now - resumedAtNanos[0] - busyNanos);
          pace.spendOnIndex(newest, rows, busyNanos, waitedNanos);
          resumedAtNanos[0] = context.worker.nowNanos();
        },
        unindexedBytes / BYTES_PER_ROW);
    boolean[] advanced = {false};
    ManifestEdit.Amend edit =
        context.amendEach(
            layers,
            layer -> {
              SegmentIndexer indexer =
                  new SegmentIndexer(context, context.catalog, layer.ref(), layer.segment());
              SegmentRef indexed = memory.read(context, layer, indexer.inputBytes(), indexer::run);
              advanced[0] |= !indexed.equals(layer.ref());
              return current ->
                  current.withIndexFiles(indexed.indexFiles()).with(indexed.subjects());
            });
    context.worked(ROWS_PER_FILE * context.writtenNames().size(), 0);
    context.pause();
    if (!advanced[0] && !edit.byName().isEmpty()) {
      throw context.indexRoom.exhausted();
    }
    return edit;
  }

  /** A node asks this of all its segments when the catalog changes, so it takes one pass. */
  static boolean isDue(SegmentRef ref, Catalog catalog) {
    if (catalog.indexes().isEmpty()) {
      return !ref.indexFiles().isEmpty();
    }
    IntSet spare = new IntOpenHashSet(ref.indexFiles().size());
    ref.indexFiles().forEach(file -> spare.add(file.indexId()));
    for (Index index : catalog.indexes()) {
      if (!spare.remove(index.id()) && !ref.hasNothingFor(index)) {
        return true;
      }
    }
    return !spare.isEmpty() || !ref.indexFiles().stream().allMatch(ref::isWhole);
  }
}
