package keystone.model.search;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A FULLTEXT index's terms: the UTF-8 of what an analyzer makes of a string, or a list of them. */
public final class Words implements TermScheme {
  private final String analyzerName;
  private final Analyzer shared;

  public Words(String analyzer) {
    analyzerName = analyzer;
    shared = Analyzers.named(analyzer);
  }

  /** A value's strings. A stored list has items of one type. */
  public static List<?> textsOf(@Nullable Object value) {
    if (value instanceof List<?> items && !items.isEmpty() && items.getFirst() instanceof String) {
      return items;
    }
    return value instanceof String ? List.of(value) : List.of();
  }

  @Override
  public boolean covers(@Nullable Object value) {
    return !textsOf(value).isEmpty();
  }

  @Override
  public void forEachTerm(Object value, Sink sink) {
    forEach(shared, value, sink);
  }

  @Override
  public void forEachTerm(Object value, Runnable checkpoint, Sink sink) {
    try (Analyzer paced = new PacedAnalyzer(analyzerName, checkpoint)) {
      forEach(paced, value, sink);
    }
  }

  public static void forEach(Analyzer analyzer, Object value, Sink sink) {
    for (Object text : textsOf(value)) {
      try (TokenStream tokens = analyzer.tokenStream("", (String) text)) {
        TermToBytesRefAttribute token = tokens.getAttribute(TermToBytesRefAttribute.class);
        for (tokens.reset(); tokens.incrementToken(); ) {
          BytesRef term = token.getBytesRef();
          sink.accept(term.offset == 0 ? term.bytes : BytesRef.deepCopyOf(term).bytes, term.length);
        }
        tokens.end();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
