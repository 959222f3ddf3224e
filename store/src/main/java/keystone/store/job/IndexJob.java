package keystone.store.job;

import java.util.ArrayList;
import java.util.List;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.store.index.IndexWriter;
import keystone.store.manifest.ManifestEdit;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.manifest.Subjects;
import keystone.store.page.BlobSink;
import keystone.store.page.InlineSink;
import keystone.store.partition.Layer;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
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
            .filter(ref -> !hasAllFiles(ref, context.catalog))
            .mapToLong(SegmentRef::sizeBytes)
            .sum();
    context.paceBy(pace, unindexedBytes / BYTES_PER_ROW);
    List<SegmentRef> indexed = new ArrayList<>();
    for (Layer layer : layers) {
      indexed.add(withFiles(context, layer.ref(), layer.segment()));
    }
    context.worked(ROWS_PER_FILE * context.writtenNames().size(), 0);
    context.pause();
    return new ManifestEdit.Replace(
        layers.stream().map(Layer::ref).toList(), indexed, context.writtenNames());
  }

  /** The segment with a file for each index that concerns it, writing those that it lacks. */
  static SegmentRef withFiles(JobContext context, SegmentRef before, Segment segment) {
    SegmentRef ref =
        before.subjects() != null || hasAllFiles(before, context.catalog)
            ? before
            : before.with(subjectsOf(new SegmentCursor(segment, context.tiers).footer()));
    List<IndexFile> files = new ArrayList<>();
    long inlineRoomBytes =
        context.limits.inlineIndexBytes()
            - ref.indexFiles().stream().mapToLong(file -> file.inline().remaining()).sum();
    for (Index index : context.catalog.indexes()) {
      if (!ref.lacks(index.onEdges(), index.labelOrType())) {
        IndexFile file = ref.indexFile(index.id());
        if (file == null) {
          file = build(context, index, segment, inlineRoomBytes);
          inlineRoomBytes -= file.inline().remaining();
        }
        files.add(file);
      }
    }
    return ref.withIndexFiles(files);
  }

  private static Subjects subjectsOf(SegmentFooter footer) {
    return Subjects.of(
        footer.labels().intStream(),
        footer
            .summaries()
            .tags()
            .intStream()
            .filter(
                tag -> ListTag.isEdges(tag) && tag == ListTag.of(ListTag.type(tag), Direction.OUT))
            .map(ListTag::type));
  }

  private static boolean isCurrent(SegmentRef ref, Catalog catalog) {
    return hasAllFiles(ref, catalog)
        && ref.indexFiles().stream().allMatch(file -> catalog.index(file.indexId()) != null);
  }

  private static boolean hasAllFiles(SegmentRef ref, Catalog catalog) {
    return catalog.indexes().stream().allMatch(ref::isIndexedBy);
  }

  private static IndexFile build(
      JobContext context, Index index, Segment segment, long inlineRoomBytes) {
    BlobSink sink = context.newSink(".idx");
    InlineSink small = new InlineSink(sink, inlineRoomBytes);
    IndexWriter writer = new IndexWriter(index, small, context.limits);
    SegmentCursor cursor = new SegmentCursor(segment, context.tiers);
    int tag = index.onEdges() ? ListTag.of(index.labelOrType(), Direction.OUT) : ListTag.ROW;
    while (cursor.next()) {
      if ((index.onEdges() || cursor.vertex.label() == index.labelOrType())
          && cursor.record.seek(tag)) {
        cursor.forEachChunk(
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            rows -> {
              writer.add(cursor.vertex, rows);
              context.worked(rows.rows(), 0);
            });
      }
    }
    IndexFile written = writer.finish();
    byte[] inline = small.kept();
    IndexFile file = inline == null ? written : written.inlined(inline);
    context.finished(file, sink);
    return file;
  }
}
