package keystone.store.job;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keystone.model.Direction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.read.Filter;
import keystone.model.search.Search;
import keystone.model.search.TermScheme;
import keystone.store.column.Chunk;
import keystone.store.column.Shape;
import keystone.store.index.EntryWriter;
import keystone.store.index.IndexWriter;
import keystone.store.manifest.KeyTermFiles;
import keystone.store.manifest.SegmentRef;
import keystone.store.manifest.SegmentRef.IndexFile;
import keystone.store.page.BlobSink;
import keystone.store.page.InlineSink;
import keystone.store.segment.ColumnCopies;
import keystone.store.segment.ListTag;
import keystone.store.segment.SegmentWriter;
import keystone.store.segment.VertexKey;
import keystone.store.terms.TermFileWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of several indexes from one pass over a segment's rows, as those are written or
 * read. An index that the job's memory cannot hold beside the others is left for another pass.
 *
 * <p>Where an index finds nothing, the pass notes which properties that label or type has, and then
 * no index on another needs a pass or a file.
 */
final class IndexPass implements SegmentWriter.Listener {
  /** A longer list of properties would take more room than the empty files that it may spare. */
  private static final int MAX_PROPERTIES_PER_INDEX = 64;

  /** The work between two checkpoints within a long text. */
  private static final int ROWS_PER_STRETCH_OF_TEXT = TermScheme.CHARS_PER_CHECKPOINT / 8;

  private final JobContext context;
  private final Catalog catalog;
  private final Int2ObjectMap<Subject> labels = new Int2ObjectOpenHashMap<>(0);
  private final Int2ObjectMap<Subject> outgoingTags = new Int2ObjectOpenHashMap<>(0);
  private final List<Build> builds = new ArrayList<>();
  private final boolean mustAdvance;
  private @Nullable Build protectedBuild;
  private long inlineRoomBytes;
  private boolean keysNeedNames;

  /** A label or an edge type, and what the pass has seen of it. */
  private static final class Subject {
    final Int2ObjectMap<List<Build>> byFirstProperty = new Int2ObjectOpenHashMap<>();

    /** Those that may find an entry in a row without their first property. */
    final List<Build> ofTerms = new ArrayList<>(0);

    /**
     * The properties that its indexes read, and {@link Filter#KEY} if one takes terms from keys.
     */
    final IntSet indexed = new IntOpenHashSet();

    final IntSet found = new IntOpenHashSet();
    boolean foundAll = true;
    int indexes;
    long rows;
  }

  /**
   * Prepares for some indexes.
   *
   * @param inlineRoomBytes so much of their files may go in the segment's reference
   * @param mustAdvance whether the first that finds an entry is built whatever memory it takes
   */
  IndexPass(
      JobContext context,
      Catalog catalog,
      List<Index> indexes,
      long inlineRoomBytes,
      boolean mustAdvance) {
    this.context = context;
    this.catalog = catalog;
    this.inlineRoomBytes = inlineRoomBytes;
    this.mustAdvance = mustAdvance;
    for (Index index : indexes) {
      Subject subject =
          index.onEdges()
              ? outgoingTags.computeIfAbsent(
                  ListTag.of(index.labelOrType(), Direction.OUT), _ -> new Subject())
              : labels.computeIfAbsent(index.labelOrType(), _ -> new Subject());
      builds.add(new Build(index, subject));
      subject.indexes++;
      subject.indexed.addAll(index.properties());
      if (builds.getLast().readsKeys) {
        subject.indexed.add(Filter.KEY);
      }
      List<Build> fedAlike =
          index.type().hasTerms()
              ? subject.ofTerms
              : subject.byFirstProperty.computeIfAbsent(
                  (int) index.properties().getFirst(), _ -> new ArrayList<>());
      fedAlike.add(builds.getLast());
    }
  }

  boolean needsEdges() {
    return !outgoingTags.isEmpty();
  }

  @Override
  public boolean wants(int label, int tag) {
    return subjectOf(label, tag) != null;
  }

  @Override
  public void add(VertexKey vertex, int tag, Chunk rows) {
    Subject subject = requireNonNull(subjectOf(vertex.label(), tag));
    subject.rows += rows.rows();
    for (Build build : subject.ofTerms) {
      build.feed(writer -> writer.add(vertex, rows));
    }
    for (int column = 0; column < rows.shape().columns(); column++) {
      subject.found.add(rows.shape().token(column));
      for (Build build :
          subject.byFirstProperty.getOrDefault(rows.shape().token(column), List.of())) {
        build.feed(writer -> writer.add(vertex, rows));
      }
    }
    if (subject.found.size() > MAX_PROPERTIES_PER_INDEX * (subject.indexes + 1)) {
      subject.foundAll = false;
      subject.found.clear();
    }
  }

  /** Whether a stretch's copies have all that the indexes need of its vertices. */
  boolean canUse(ColumnCopies stretch) {
    return stretch.labels().int2ObjectEntrySet().stream()
        .filter(entry -> labels.containsKey(entry.getIntKey()))
        .allMatch(entry ->
            labels.get(entry.getIntKey()).indexed.intStream().allMatch(entry.getValue()::shows));
  }

  /** About how many bytes of rows its indexes would take from a stretch's copies, between them. */
  long inputBytes(ColumnCopies stretch) {
    long bytes = 0;
    for (Build build : builds) {
      ColumnCopies.Label label = stretch.labels().get(build.index.labelOrType());
      if (label != null) {
        bytes += IndexJob.BYTES_PER_ROW * label.rows() + label.bytesOf(build.index.properties());
      }
    }
    return bytes;
  }

  /** Takes a stretch's vertices from its copies. */
  void add(ColumnCopies stretch, SegmentCursor source) {
    stretch
        .labels()
        .forEach((token, label) -> {
          Subject subject = labels.get((int) token);
          if (subject != null) {
            subject.rows += label.rows();
            subject.found.addAll(label.values().keySet());
            subject.foundAll &= label.listsAll();
            ColumnReader columns = new ColumnReader(source, label, subject.indexed);
            while (columns.next()) {
              for (Build build : subject.ofTerms) {
                build.feed(writer -> writer.add(columns.keys(), columns::values));
              }
              subject.byFirstProperty.forEach((property, some) -> {
                if (columns.values(property) != null) {
                  some.forEach(
                      build -> build.feed(writer -> writer.add(columns.keys(), columns::values)));
                }
              });
              context.worked(columns.keys().rows(), 0);
            }
          }
        });
  }

  /** Uploads the files, and gives the segment with them. It must have its subjects. */
  SegmentRef finish(SegmentRef before) {
    keysNeedNames = KeyTermFiles.needNames(before);
    SegmentRef ref = before;
    for (Build build : builds) {
      Subject subject = build.subject;
      if (build.output == null
          && !build.isLeft
          && !ref.hasNothingFor(build.index)
          && subject.foundAll) {
        subject.found.removeIf(token -> token < 0 || Shape.isDerived(token));
        ref =
            ref.with(
                requireNonNull(ref.subjects())
                    .with(build.index.onEdges(), build.index.labelOrType(), subject.found));
      }
    }
    List<Supplier<IndexFile>> uploads = new ArrayList<>();
    for (Build build : builds) {
      if (!ref.hasNothingFor(build.index) && build.begin()) {
        uploads.add(build::finish);
      }
    }
    List<IndexFile> files = new ArrayList<>(ref.indexFiles());
    files.addAll(context.together(uploads));
    return ref.withIndexFiles(files);
  }

  private @Nullable Subject subjectOf(int label, int tag) {
    return tag == ListTag.ROW ? labels.get(label) : outgoingTags.get(tag);
  }

  private record Output(BlobSink sink, InlineSink small, EntryWriter entries) {}

  /** One index's file, which takes nothing until it has an entry. */
  private final class Build {
    final Index index;
    final Subject subject;
    final boolean readsKeys;
    @Nullable Output output;
    boolean isLeft;
    long memoryBytes;

    Build(Index index, Subject subject) {
      this.index = index;
      this.subject = subject;
      readsKeys =
          index.type().hasTerms()
              && Search.storedProperties(index, index.labelOrType(), catalog).contains(Filter.KEY);
    }

    /** Returns false if it is left for another pass, or the node has no room for its file. */
    boolean begin() {
      if (output == null && !isLeft) {
        isLeft = !context.hasTimeFor(index) || !context.claimIndexFile();
        if (!isLeft) {
          BlobSink sink = context.newSink(readsKeys ? KeyTermFiles.SUFFIX : ".idx");
          InlineSink small = new InlineSink(sink, this::claimInlineRoom);
          output =
              new Output(
                  sink,
                  small,
                  index.type().hasTerms()
                      ? new TermFileWriter(
                          index,
                          catalog,
                          small,
                          context.limits,
                          () -> context.worked(ROWS_PER_STRETCH_OF_TEXT, 0))
                      : new IndexWriter(index, small, context.limits));
          protectedBuild = mustAdvance && protectedBuild == null ? this : protectedBuild;
        }
      }
      return !isLeft;
    }

    void feed(Consumer<EntryWriter> rows) {
      if (begin()) {
        Output open = requireNonNull(output);
        long termsBefore = open.entries.terms();
        rows.accept(open.entries);
        context.indexedTerms((int) (open.entries.terms() - termsBefore));
        boolean fits = hold(open.entries.memoryBytes()) || equals(protectedBuild);
        if (!fits || !context.hasTimeFor(index)) {
          hold(0);
          context.abandonIndexFile(open.sink);
          output = null;
          isLeft = true;
        }
      }
    }

    IndexFile finish() {
      Output open = requireNonNull(output);
      open.entries.noteAllRows(subject.rows);
      IndexFile written = open.entries.finish();
      byte[] inline = open.small.kept();
      IndexFile file = inline == null ? written : written.inlined(inline);
      context.finished(file, open.sink);
      output = null;
      hold(0);
      return file;
    }

    private boolean claimInlineRoom(long bytes) {
      boolean fits = bytes <= inlineRoomBytes && !(readsKeys && keysNeedNames);
      inlineRoomBytes -= fits ? bytes : 0;
      return fits;
    }

    private boolean hold(long bytes) {
      context.spareIndexBytes += memoryBytes - bytes;
      memoryBytes = bytes;
      return context.spareIndexBytes >= 0;
    }
  }
}
