package keystone.query.fulltext;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import keystone.model.search.Analyzers;
import keystone.model.search.Words;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.ExitableDirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NoMergeScheduler;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.jspecify.annotations.Nullable;

/** A Lucene index of one query's candidates, in memory, which decides their matches and scores. */
final class Ranking implements AutoCloseable {
  /** Writing a segment cannot be interrupted, so it is kept to some milliseconds. */
  private static final double SEGMENT_MEGABYTES = 0.5;

  private static final int BYTES_PER_CHAR = 2;
  private static final int BYTES_PER_ELEMENT = 64;

  /** It would warn that the JVM's vector API is off. A logger keeps its level only while held. */
  private static final Logger LUCENE_LOG = Logger.getLogger("org.apache.lucene");

  static {
    LUCENE_LOG.setLevel(Level.SEVERE);
  }

  private final Execution execution;
  private final List<String> fields;
  private final IndexWriter writer;
  private final Set<Object> added = new HashSet<>();
  private final List<Object> elements = new ArrayList<>();
  private final Memory.Reservation memory;

  Ranking(Execution execution, List<String> fields, String analyzer) throws IOException {
    this.execution = execution;
    this.fields = fields;
    memory = execution.reserve();
    writer =
        new IndexWriter(
            new ByteBuffersDirectory(),
            new IndexWriterConfig(Analyzers.named(analyzer))
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setMergeScheduler(NoMergeScheduler.INSTANCE)
                .setRAMBufferSizeMB(SEGMENT_MEGABYTES)
                .setUseCompoundFile(false)
                .setCommitOnClose(false));
  }

  /** Adds a vertex or an edge, unless it is there already. */
  void add(Corpus.Document document) {
    if (!added.add(document.element())) {
      return;
    }
    List<Field> texts = new ArrayList<>();
    long chars = 0;
    for (int field = 0; field < fields.size(); field++) {
      for (Object text : Words.textsOf(document.values().get(field))) {
        texts.add(new TextField(fields.get(field), (String) text, Field.Store.NO));
        chars += ((String) text).length();
      }
    }
    memory.grow(BYTES_PER_ELEMENT + Footprint.of(document.element()) + BYTES_PER_CHAR * chars);
    try {
      writer.addDocument(texts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    elements.add(document.element());
  }

  /**
   * The matches, in no order.
   *
   * @param population about how many elements of the graph have each field
   */
  List<FullTextSearch.Hit> search(Query query, long[] population) throws IOException {
    List<FullTextSearch.Hit> hits = new ArrayList<>();
    try (DirectoryReader reader =
        ExitableDirectoryReader.wrap(
            DirectoryReader.open(writer),
            () -> {
              execution.checkpoint();
              return false;
            })) {
      IndexSearcher searcher = searcherOf(reader, population);
      Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE, 1);
      for (LeafReaderContext segment : reader.leaves()) {
        Scorer scorer = weight.scorer(segment);
        DocIdSetIterator matches = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
        while (matches.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
          hits.add(
              new FullTextSearch.Hit(
                  elements.get(segment.docBase + matches.docID()), requireNonNull(scorer).score()));
        }
        execution.checkpoint();
      }
    }
    return hits;
  }

  private IndexSearcher searcherOf(IndexReader reader, long[] population) {
    IndexSearcher searcher =
        new IndexSearcher(reader) {
          @Override
          public @Nullable CollectionStatistics collectionStatistics(String field)
              throws IOException {
            CollectionStatistics own = super.collectionStatistics(field);
            long count = own == null ? 0 : population[fields.indexOf(field)];
            if (own == null || count <= own.docCount()) {
              return own;
            }
            long words =
                Math.max(
                    count, Math.round((double) own.sumTotalTermFreq() / own.docCount() * count));
            return new CollectionStatistics(field, count, count, words, words);
          }
        };
    searcher.setQueryCache(null);
    return searcher;
  }

  @Override
  public void close() throws IOException {
    memory.release();
    writer.close();
  }
}
