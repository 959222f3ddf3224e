package keystone.query.fulltext;

import java.util.List;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.search.Analyzers;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.classic.MultiFieldQueryParser;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.automaton.RegExp;
import org.jspecify.annotations.Nullable;

/** Lucene's parser as Neo4j sets it up, with limits on all that would take it long. */
final class BoundedQueryParser extends MultiFieldQueryParser {
  private static final int MAX_CHARS = 16_384;
  private static final int MAX_CHARS_TIMES_FIELDS = 131_072;
  private static final int MAX_GROUPS = 128;

  // A pattern is a word with a tilde or wildcards, a range, or a regular expression.
  private static final int MAX_PATTERN_CHARS = 256;
  private static final int MAX_CHARS_OF_ALL_PATTERNS = 4096;

  private final Runnable checkpoint;
  private long patternChars;

  BoundedQueryParser(List<String> fields, String analyzer, Runnable checkpoint) {
    super(fields.toArray(String[]::new), Analyzers.named(analyzer));
    this.checkpoint = checkpoint;
    setAllowLeadingWildcard(true);
  }

  static KeystoneException tooLarge(String what) {
    return new KeystoneException(ErrorCode.LIMIT_EXCEEDED, "The full-text query has " + what);
  }

  @Override
  public Query parse(String text) throws ParseException {
    requireAtMost(
        Math.min(MAX_CHARS, MAX_CHARS_TIMES_FIELDS / fields.length), text.length(), "characters");
    requireAtMost(
        MAX_GROUPS, text.chars().filter(next -> next == '(').count(), "pairs of brackets");
    return super.parse(text);
  }

  @Override
  protected Query newFuzzyQuery(Term word, float similarity, int prefixLength) {
    countPattern(word.text().length());
    return super.newFuzzyQuery(word, similarity, prefixLength);
  }

  @Override
  protected Query newPrefixQuery(Term prefix) {
    countPattern(prefix.text().length());
    return super.newPrefixQuery(prefix);
  }

  @Override
  protected Query newWildcardQuery(Term pattern) {
    countPattern(pattern.text().length());
    return super.newWildcardQuery(pattern);
  }

  @Override
  protected Query newRangeQuery(
      String field, String from, String to, boolean withFrom, boolean withTo) {
    countPattern((from + to).length());
    return super.newRangeQuery(field, from, to, withFrom, withTo);
  }

  @Override
  protected Query newRegexpQuery(Term pattern) {
    requireAtMost(MAX_PATTERN_CHARS, pattern.text().length(), "characters in one pattern");
    countPattern(expandedLength(new RegExp(pattern.text())));
    return super.newRegexpQuery(pattern);
  }

  /** With its counted repeats written out, as they are in its automaton. */
  private static long expandedLength(@Nullable RegExp pattern) {
    if (pattern == null) {
      return 0;
    }
    long once =
        expandedLength(pattern.exp1)
            + expandedLength(pattern.exp2)
            + (pattern.s == null ? 0 : pattern.s.length());
    int repeats = pattern.exp1 == null ? 1 : Math.max(pattern.min, pattern.max);
    return Math.min(Integer.MAX_VALUE, Math.max(1, once) * Math.max(1, repeats));
  }

  private void countPattern(long chars) {
    checkpoint.run();
    patternChars += chars;
    requireAtMost(MAX_PATTERN_CHARS, chars, "characters in one pattern");
    requireAtMost(
        MAX_CHARS_OF_ALL_PATTERNS,
        patternChars,
        "characters in patterns, counted for each property that they apply to");
  }

  private static void requireAtMost(int most, long count, String what) {
    if (count > most) {
      throw tooLarge("over " + most + " " + what);
    }
  }
}
