package keystone.query.fulltext;

import java.util.List;
import keystone.cypher.function.Environment;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.search.Analyzers;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.classic.MultiFieldQueryParser;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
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

  /** Of wildcards and regular expressions, whose automata every storage node is sent. */
  private static final int MAX_TRANSITIONS = 1 << 19;

  /** Lucene cannot pause while it builds an automaton. This keeps that to about 0.1 s. */
  private static final int MAX_WORK = 1 << 17;

  /** As many as {@code \w} has. */
  private static final int RANGES_PER_CHAR = 4;

  private final Environment environment;
  private long transitions;
  private long patternChars;

  BoundedQueryParser(List<String> fields, String analyzer, Environment environment) {
    super(fields.toArray(String[]::new), Analyzers.named(analyzer));
    this.environment = environment;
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
    return counted(pattern.field(), WildcardQuery.toAutomaton(pattern, workLimitFor(pattern)));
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
    RegExp parsed = new RegExp(pattern.text());
    countPattern(expandedLength(parsed));
    return counted(
        pattern.field(), Operations.determinize(parsed.toAutomaton(), workLimitFor(pattern)));
  }

  /** Lucene limits only states, and each may have two transitions for each different character. */
  private static int workLimitFor(Term pattern) {
    long perState = 1 + 2 * pattern.text().codePoints().distinct().count();
    return (int) Math.min(Operations.DEFAULT_DETERMINIZE_WORK_LIMIT, MAX_WORK / perState);
  }

  private Query counted(String field, Automaton words) {
    transitions += words.getNumTransitions();
    requireAtMost(MAX_TRANSITIONS, transitions, "transitions in the automata of its patterns");
    environment.charge(words.ramBytesUsed());
    return new PatternQuery(field, words);
  }

  /** With its repeats written out, as they are in its automaton. An intersection multiplies. */
  private static long expandedLength(@Nullable RegExp pattern) {
    if (pattern == null) {
      return 0;
    }
    long first = expandedLength(pattern.exp1);
    long second = expandedLength(pattern.exp2);
    long length =
        switch (pattern.kind) {
          case REGEXP_INTERSECTION -> first * second;
          case REGEXP_REPEAT_MIN -> first * (pattern.min + 1L);
          case REGEXP_REPEAT_MINMAX -> first * Math.max(1, pattern.max);
          case REGEXP_CHAR_CLASS -> Math.ceilDiv(pattern.from.length, RANGES_PER_CHAR);
          case REGEXP_INTERVAL ->
              3L * Math.max(pattern.digits, Integer.toString(pattern.max).length());
          default -> first + second + (pattern.s == null ? 0 : pattern.s.length());
        };
    return Math.clamp(length, 1, Integer.MAX_VALUE);
  }

  private void countPattern(long chars) {
    environment.checkpoint();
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
