package keystone.store.job;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.partition.Layer;
import keystone.store.tier.Segment;

/**
 * Brings segments' index files into line with the catalog: the backfill of a new index, and the
 * removal of a dropped one. It keeps no state of its own, so after a restart, a move or a failover
 * it simply finds the segments that still lack a file.
 */
public final class IndexJob {
  /** Storing and publishing a file, however small, costs about as much as indexing so many rows. */
  private static final int ROWS_PER_FILE = 5_000;

  /** For guessing how much work a segment is. */
  private static final int BYTES_PER_ROW = 32;

  private IndexJob() {}

  public static boolean isDue(List<Layer> layers, Catalog catalog) {
    return layers.stream().anyMatch(layer -> !isCurrent(layer.ref(), catalog));
  }

  public static ManifestEdit run(JobContext context, List<Layer> layers, BackfillPace pace) {
    long unindexedBytes =
        layers.stream()
            .map(Layer::ref)
            .filter(ref -> !SegmentIndexer.hasAllFiles(ref, context.catalog))
            .mapToLong(SegmentRef::sizeBytes)
            .sum();
    context.paceBy(pace, unindexedBytes / BYTES_PER_ROW);
    List<SegmentRef> indexed = new ArrayList<>();
    for (Layer layer : layers) {
      indexed.add(withFiles(context, layer.ref(), layer.segment()));
    }
    context.worked(ROWS_PER_FILE * context.writtenNames().size(), 0);
    context.pause();
    List<SegmentRef> before = layers.stream().map(Layer::ref).toList();
    if (indexed.equals(before) && isDue(layers, context.catalog)) {
      throw context.indexRoom.exhausted();
    }
    return new ManifestEdit.Replace(before, indexed, context.writtenNames());
  }

  /** The segment with a file for each index that concerns it, writing those that it lacks. */
  static SegmentRef withFiles(JobContext context, SegmentRef before, Segment segment) {
    return new SegmentIndexer(context, before, segment).run();
  }

  /** A node asks this of all its segments when the catalog changes, so it takes one pass. */
  private static boolean isCurrent(SegmentRef ref, Catalog catalog) {
    if (catalog.indexes().isEmpty()) {
      return ref.indexFiles().isEmpty();
    }
    IntSet spare = new IntOpenHashSet(ref.indexFiles().size());
    ref.indexFiles().forEach(file -> spare.add(file.indexId()));
    for (Index index : catalog.indexes()) {
      if (!spare.remove(index.id()) && !ref.hasNothingFor(index)) {
        return false;
      }
    }
    return spare.isEmpty();
  }
}
