package keystone.store.terms;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import keystone.model.catalog.Catalog;
import keystone.model.catalog.Index;
import keystone.model.io.ByteWriter;
import keystone.model.read.Filter;
import keystone.model.search.Postings;
import keystone.model.search.Search;
import keystone.store.column.Chunk;
import keystone.store.column.ChunkCuts;
import keystone.store.column.ChunkEncoder;
import keystone.store.column.RowBuffer;
import keystone.store.column.RowOrder;
import keystone.store.column.Shape;
import keystone.store.index.EntryWriter;
import keystone.store.index.IndexObject;
import keystone.store.manifest.HashRange;
import keystone.store.manifest.SegmentRef;
import keystone.store.page.PageSink;
import keystone.store.page.PageWriter;
import keystone.store.segment.SegmentLimits;
import keystone.store.segment.VertexKey;
import org.jspecify.annotations.Nullable;

/** Writes a {@link TermFile}, holding one run at a time. */
public final class TermFileWriter implements EntryWriter {
  private final Index index;
  private final int mark;
  private final List<Integer> properties;
  private final SegmentLimits limits;
  private final Runnable checkpoint;
  private final PageWriter pages;
  private final ByteWriter runs = new ByteWriter();
  private final ChunkEncoder encoder = new ChunkEncoder();
  private final VertexKey copiedVertex = new VertexKey();
  private int runCount;
  private long termsOfEarlierRuns;

  // The run in hand.
  private final RowBuffer entries = new RowBuffer();
  private Postings.Builder postings;

  /** Takes what pauses it within a long text. */
  public TermFileWriter(
      Index index, Catalog catalog, PageSink sink, SegmentLimits limits, Runnable checkpoint) {
    this.checkpoint = checkpoint;
    this.index = index;
    this.limits = limits;
    mark =
        index.isOfCarrier(catalog.properties()) ? index.properties().getFirst() : Catalog.UNKNOWN;
    properties = Search.storedProperties(index, index.labelOrType(), catalog);
    postings = new Postings.Builder(index.type(), properties, checkpoint);
    pages = new PageWriter(sink, TermFile.MAGIC, TermFile.FORMAT_VERSION);
  }

  @Override
  public void add(VertexKey vertex, Chunk rows) {
    for (int at = 0; at < rows.rows(); at++) {
      int row = at;
      add(vertex, token -> rows.valueOf(token, row));
    }
  }

  @Override
  public void add(Chunk keys, IntFunction<@Nullable Chunk> values) {
    for (int at = 0; at < keys.rows(); at++) {
      int row = at;
      add(
          IndexObject.vertexOf(keys, row, copiedVertex),
          token -> {
            Chunk column = values.apply(token);
            return column == null ? null : column.value(0, row);
          });
    }
  }

  private void add(VertexKey vertex, IntFunction<@Nullable Object> row) {
    if ((mark != Catalog.UNKNOWN && row.apply(mark) == null) || !postings.add(vertex.text(), row)) {
      return;
    }
    entries.addVertex(vertex.label(), vertex.key(), vertex.text());
    if (index.onEdges()) {
      entries.put(Shape.EDGE_ID, row.apply(Shape.EDGE_ID));
    }
    if (postings.rows() >= limits.groupRows() || runBytes() > limits.bufferBytes()) {
      endRun();
    }
  }

  @Override
  public long terms() {
    return termsOfEarlierRuns + postings.terms();
  }

  private long runBytes() {
    return entries.memoryBytes() + postings.memoryBytes();
  }

  @Override
  public long memoryBytes() {
    return runBytes() + runs.size() + Math.min(SINK_BYTES, pages.sizeBytes());
  }

  @Override
  public SegmentRef.IndexFile finish() {
    if (postings.rows() > 0) {
      endRun();
    }
    // Only a file with bytes can have the name that KeyTermFiles asks for.
    if (runCount == 0 && !properties.contains(Filter.KEY)) {
      return SegmentRef.IndexFile.of(index, mark, properties, "", 0, 0);
    }
    ByteWriter footer = pages.startFooter();
    footer.writeVarInt(runCount);
    footer.writeRaw(runs.array(), 0, runs.size());
    pages.finish(footer);
    return SegmentRef.IndexFile.of(
        index, mark, properties, pages.objectName(), pages.sizeBytes(), pages.footerBytes());
  }

  private void endRun() {
    List<TermFile.EntryPage> listed = new ArrayList<>();
    int[] order = new RowOrder().identity(entries.rows());
    for (int from = 0, to; from < entries.rows(); from = to) {
      to = ChunkCuts.end(entries, order, from, entries.rows(), limits.chunkRows());
      encoder.measure(0, entries, order, from, to);
      ByteWriter page = new ByteWriter();
      encoder.writeFramed(page);
      listed.add(
          new TermFile.EntryPage(
              pages.append(page),
              page.size(),
              to - from,
              new HashRange(entries.farHash(from), entries.farHash(to - 1))));
    }
    runs.writeList(listed, TermFile.EntryPage::write);
    postings.write(pages::append, limits.blockBytes() / 2, runs);
    runCount++;
    termsOfEarlierRuns += postings.terms();
    entries.clear();
    postings = new Postings.Builder(index.type(), properties, checkpoint);
  }
}
