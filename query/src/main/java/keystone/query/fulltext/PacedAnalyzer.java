package keystone.query.fulltext;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import keystone.model.search.Analyzers;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;

/**
 * An analyzer with a checkpoint after each stretch of text. It belongs to one search, since a
 * shared one has one stream for all the fibers of a thread.
 */
final class PacedAnalyzer extends AnalyzerWrapper {
  private static final int CHARS_PER_CHECKPOINT = 1024;

  private final Analyzer base;
  private final Runnable checkpoint;
  private int chars;

  PacedAnalyzer(String name, Runnable checkpoint) {
    super(GLOBAL_REUSE_STRATEGY);
    this.base = Analyzers.unshared(name);
    this.checkpoint = checkpoint;
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String field) {
    return base;
  }

  @Override
  public void close() {
    super.close();
    base.close();
  }

  @Override
  protected Reader wrapReader(String field, Reader text) {
    return new FilterReader(text) {
      @Override
      public int read(char[] into, int from, int most) throws IOException {
        int count = super.read(into, from, most);
        chars += Math.max(1, count);
        if (chars >= CHARS_PER_CHECKPOINT) {
          chars = 0;
          checkpoint.run();
        }
        return count;
      }
    };
  }
}
