package keystone.model.search;

import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;

/**
 * An analyzer with a checkpoint after each stretch of text. It belongs to one caller, since a
 * shared one has one stream for all the fibers of a thread.
 */
public final class PacedAnalyzer extends AnalyzerWrapper {

  private final Analyzer base;
  private final Runnable checkpoint;
  private int chars;

  public PacedAnalyzer(String name, Runnable checkpoint) {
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
        if (chars >= TermScheme.CHARS_PER_CHECKPOINT) {
          chars = 0;
          checkpoint.run();
        }
        return count;
      }
    };
  }
}
