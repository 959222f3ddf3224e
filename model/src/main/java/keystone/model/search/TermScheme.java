package keystone.model.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a kind of index breaks values into terms, which are strings of bytes. Index files hold them,
 * so a value's terms are part of the stored format. Thread-safe.
 */
public interface TermScheme {
  /** Takes a term from the start of an array that is then reused. */
  interface Sink {
    void accept(byte[] term, int length);
  }

  /** Whether the index holds such a value, be it one without terms. */
  boolean covers(@Nullable Object value);

  /** Gives the terms of a value that it covers, in any order, and some perhaps repeatedly. */
  void forEachTerm(Object value, Sink sink);

  /** At least what any of some queries finds, each of which needs a term. */
  default TermQuery anyOf(List<TermQuery> queries) {
    return new TermQuery.AnyOf(queries);
  }
}
