package keystone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a kind of index breaks values into terms, which are strings of bytes. Index files hold them,
 * so a value's terms are part of the stored format. Thread-safe.
 */
public interface TermScheme {
  int CHARS_PER_CHECKPOINT = 1024;

  /** Takes a term from the start of an array that is then reused. */
  interface Sink {
    void accept(byte[] term, int length);
  }

  /** Whether the index holds such a value, be it one without terms. */
  boolean covers(@Nullable Object value);

  /** Gives the terms of a value that it covers, in any order, and some perhaps repeatedly. */
  void forEachTerm(Object value, Sink sink);

  /**
   * The same, with a checkpoint at which the caller may pause after about each so many characters.
   */
  default void forEachTerm(Object value, Runnable checkpoint, Sink sink) {
    int[] terms = {0};
    forEachTerm(
        value,
        (term, length) -> {
          sink.accept(term, length);
          if (++terms[0] % CHARS_PER_CHECKPOINT == 0) {
            checkpoint.run();
          }
        });
  }

  /** At least what any of some queries finds, each of which needs a term. */
  default TermQuery anyOf(List<TermQuery> queries) {
    return new TermQuery.AnyOf(queries);
  }
}
