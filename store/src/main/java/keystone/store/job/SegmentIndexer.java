package keystone.store.job;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.index.IndexWriter;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.manifest.Subjects;
import keystone.store.page.BlobSink;
import keystone.store.page.InlineSink;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentFooter;
import keystone.store.segment.VertexKey;
import keystone.store.tier.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Writes the index files that one segment lacks. Once an index has found nothing, it notes which
 * properties that label or type has here, and then no index on another needs a pass or a file.
 */
final class SegmentIndexer {
  /** A longer list of properties would take more room than the empty files that it may spare. */
  private static final int MAX_PROPERTIES_PER_INDEX = 64;

  private record Subject(boolean onEdges, int labelOrType) {
    static Subject of(Index index) {
      return new Subject(index.onEdges(), index.labelOrType());
    }
  }

  private final JobContext context;
  private final Catalog catalog;
  private final Segment segment;
  private final Set<Subject> surveyed = new HashSet<>();
  private SegmentRef ref;
  private long inlineRoomBytes;

  SegmentIndexer(JobContext context, Catalog catalog, SegmentRef ref, Segment segment) {
    this.catalog = catalog;
    this.context = context;
    this.segment = segment;
    this.ref = ref;
    inlineRoomBytes =
        context.limits.inlineIndexBytes()
            - ref.indexFiles().stream().mapToLong(file -> file.inline().remaining()).sum();
  }

  static boolean hasAllFiles(SegmentRef ref, Catalog catalog) {
    return catalog.indexes().stream().allMatch(ref::isIndexedBy);
  }

  SegmentRef run() {
    if (ref.subjects() == null && !hasAllFiles(ref, catalog)) {
      ref = ref.with(subjectsOf(new SegmentCursor(segment, context.tiers).footer()));
    }
    List<IndexFile> files = new ArrayList<>();
    for (Index index : catalog.indexes()) {
      if (!ref.hasNothingFor(index)) {
        IndexFile kept = ref.indexFile(index.id());
        IndexFile file = kept != null || !context.claimIndexFile() ? kept : build(index);
        if (file != null) {
          files.add(file);
        }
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

  /** Returns null if it turns out to need no file. */
  private @Nullable IndexFile build(Index index) {
    BlobSink sink = context.newSink(".idx");
    InlineSink small = new InlineSink(sink, inlineRoomBytes);
    IndexWriter writer = new IndexWriter(index, small, context.limits);
    forEachChunk(Subject.of(index), writer::add);
    if (!writer.hasEntries() && surveyed.add(Subject.of(index))) {
      survey(Subject.of(index));
      if (ref.hasNothingFor(index)) {
        context.abandon(sink);
        return null;
      }
    }
    IndexFile written = writer.finish();
    byte[] inline = small.kept();
    IndexFile file = inline == null ? written : written.inlined(inline);
    context.finished(file, sink);
    inlineRoomBytes -= file.inline().remaining();
    return file;
  }

  private void survey(Subject subject) {
    IntSet properties = new IntOpenHashSet();
    forEachChunk(
        subject,
        (_, rows) -> {
          for (int column = 0; column < rows.shape().columns(); column++) {
            properties.add(rows.shape().token(column));
          }
        });
    properties.removeIf(token -> token < 0 || Shape.isDerived(token));
    long indexes = catalog.indexes().stream().map(Subject::of).filter(subject::equals).count();
    if (properties.size() <= MAX_PROPERTIES_PER_INDEX * indexes) {
      ref =
          ref.with(
              requireNonNull(ref.subjects())
                  .with(subject.onEdges, subject.labelOrType, properties));
    }
  }

  private void forEachChunk(Subject subject, BiConsumer<VertexKey, Chunk> visitor) {
    SegmentCursor cursor = new SegmentCursor(segment, context.tiers);
    int tag = subject.onEdges ? ListTag.of(subject.labelOrType, Direction.OUT) : ListTag.ROW;
    while (cursor.next()) {
      if ((subject.onEdges || cursor.vertex.label() == subject.labelOrType)
          && cursor.record.seek(tag)) {
        cursor.forEachChunk(
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            rows -> {
              visitor.accept(cursor.vertex, rows);
              context.worked(rows.rows(), 0);
            });
      }
    }
  }
}
