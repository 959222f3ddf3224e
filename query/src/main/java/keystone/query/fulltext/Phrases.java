package keystone.query.fulltext;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import keystone.cypher.function.Environment;
import keystone.cypher.function.Growth;
import keystone.cypher.function.Pace;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SlowImpactsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.similarities.RawTFSimilarity;
import org.jspecify.annotations.Nullable;

/** Has Lucene count a phrase in one document, with checkpoints as it goes through the positions. */
final class Phrases {
  /** What an index of one document takes if its words are short and all differ. */
  private static final int INDEX_BYTES_PER_CHAR = 16;

  private Phrases() {}

  /** One whose words have moved counts as a fraction. */
  static float occurrences(
      PhraseQuery phrase, List<?> texts, Analyzer analyzer, Environment environment) {
    try (Growth growth = new Growth(environment)) {
      MemoryIndex one = new MemoryIndex();
      for (Object text : texts) {
        growth.add((long) INDEX_BYTES_PER_CHAR * ((String) text).length());
        one.addField(phrase.getField(), (String) text, analyzer);
      }
      Pace pace = new Pace(environment);
      // At each position, a repeated word may be compared with all the others.
      int words = phrase.getTerms().length;
      IndexSearcher searcher =
          new IndexSearcher(
              new Watched(
                  (LeafReader) one.createSearcher().getIndexReader(), () -> pace.spend(words)));
      searcher.setSimilarity(new RawTFSimilarity());
      searcher.setQueryCache(null);
      environment.checkpoint();
      ScoreDoc[] found = searcher.search(phrase, 1).scoreDocs;
      return found.length == 0 ? 0 : found[0].score;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An index that tells of each position that is read. */
  private static final class Watched extends FilterLeafReader {
    private final Runnable atPosition;

    Watched(LeafReader index, Runnable atPosition) {
      super(index);
      this.atPosition = atPosition;
    }

    @Override
    public Terms terms(String field) throws IOException {
      return new FilterTerms(super.terms(field)) {
        @Override
        public TermsEnum iterator() throws IOException {
          return watched(super.iterator());
        }
      };
    }

    private TermsEnum watched(TermsEnum words) {
      return new FilterTermsEnum(words) {
        @Override
        public PostingsEnum postings(@Nullable PostingsEnum reuse, int flags) throws IOException {
          return new FilterPostingsEnum(super.postings(null, flags)) {
            @Override
            public int nextPosition() throws IOException {
              atPosition.run();
              return super.nextPosition();
            }
          };
        }

        @Override
        public ImpactsEnum impacts(int flags) throws IOException {
          return new SlowImpactsEnum(postings(null, flags));
        }
      };
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
      return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
      return null;
    }
  }
}
