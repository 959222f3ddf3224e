package keystone.query.fulltext;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keystone.cypher.function.Environment;
import keystone.model.KeystoneException;
import keystone.model.search.TermPattern;
import keystone.model.search.TermQuery;
import keystone.model.search.TermSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/** A query in Lucene's syntax, and the terms that its parts ask for. */
final class ParsedQuery {
  final Query query;

  /** What every match has. */
  final TermQuery terms;

  private final List<String> fields;
  private final Environment environment;
  private final IdentityHashMap<Automaton, TermQuery> patterns = new IdentityHashMap<>();

  /** The parser repeats a word for each field, and those repeats share one automaton. */
  private final Map<String, TermSet> fuzzy = new HashMap<>();

  /** Refuses what is no query, or is past {@link BoundedQueryParser its limits}. */
  ParsedQuery(String text, List<String> fields, String analyzer, Environment environment) {
    this.fields = fields;
    this.environment = environment;
    try {
      query = new BoundedQueryParser(fields, analyzer, environment).parse(text);
      terms = termsOf(query);
    } catch (ParseException | IllegalArgumentException e) {
      throw FullTextSearch.failure(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    } catch (TooComplexToDeterminizeException _) {
      throw BoundedQueryParser.tooLarge("a pattern that is too complex");
    }
  }

  /** What every match of a part has. That knows nothing of positions or of negation. */
  TermQuery termsOf(Query part) {
    return switch (part) {
      case BoostQuery boosted -> termsOf(boosted.getQuery());
      case BooleanQuery clauses -> {
        List<TermQuery> required = termsOf(clauses, BooleanClause.Occur.MUST);
        yield required.isEmpty()
            ? new TermQuery.AnyOf(termsOf(clauses, BooleanClause.Occur.SHOULD))
            : new TermQuery.AllOf(required);
      }
      case org.apache.lucene.search.TermQuery word -> exactly(word.getTerm());
      case PhraseQuery phrase ->
          new TermQuery.AllOf(Stream.of(phrase.getTerms()).map(this::exactly).toList());
      case PrefixQuery prefix ->
          in(prefix.getField(), new TermSet.Prefix(bytesOf(prefix.getPrefix())));
      case FuzzyQuery near -> in(near.getField(), wordsNear(near.getTerm(), near.getMaxEdits()));
      case AutomatonQuery range ->
          fitting(range.getField(), range.getAutomaton(), range.isAutomatonBinary());
      case PatternQuery pattern -> fitting(pattern.field, pattern.words, false);
      case MatchNoDocsQuery _ -> TermQuery.none();
      case MatchAllDocsQuery _ -> TermQuery.all();
      default ->
          throw KeystoneException.unsupported(
              "A query whose analyzer puts several words in one place");
    };
  }

  private List<TermQuery> termsOf(BooleanQuery clauses, BooleanClause.Occur occur) {
    return clauses.clauses().stream()
        .filter(clause -> clause.occur() == occur)
        .map(BooleanClause::query)
        .sorted(Comparator.comparingInt(ParsedQuery::rankOf))
        .map(this::termsOf)
        .toList();
  }

  /**
   * From 0 to 1, for a word that matches a fuzzy one: the share of the shorter that needs no edit.
   */
  float likeness(FuzzyQuery near, BytesRef word) {
    BytesRef sought = near.getTerm().bytes();
    if (word.equals(sought)) {
      return 1;
    }
    float edits =
        wordsNear(near.getTerm(), 1).match(word.bytes, word.length) == TermSet.MATCH ? 1 : 2;
    return Math.max(
        0,
        1 - edits / Math.min(UnicodeUtil.codePointCount(word), UnicodeUtil.codePointCount(sought)));
  }

  /**
   * A partition is left at the first part that it lacks, so cheap parts go first, and then rare
   * ones.
   */
  private static int rankOf(Query part) {
    return switch (part) {
      case BooleanQuery clauses ->
          clauses.clauses().stream().mapToInt(clause -> rankOf(clause.query())).max().orElse(0);
      case FuzzyQuery near -> near.getMaxEdits() - near.getTerm().bytes().length;
      case AutomatonQuery _, PatternQuery _ -> 0;
      default -> Integer.MIN_VALUE;
    };
  }

  private TermSet wordsNear(Term word, int edits) {
    environment.checkpoint();
    return fuzzy.computeIfAbsent(
        edits + word.text(),
        _ -> charged(new LevenshteinAutomata(word.text(), true).toAutomaton(edits), false));
  }

  private TermQuery fitting(String field, Automaton given, boolean readsBytes) {
    environment.checkpoint();
    return patterns.computeIfAbsent(
        given,
        _ -> {
          Automaton words =
              Operations.removeDeadStates(
                  Operations.determinize(given, Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
          return words.getNumStates() == 0
              ? TermQuery.none()
              : in(field, charged(words, readsBytes));
        });
  }

  private TermPattern charged(Automaton words, boolean readsBytes) {
    TermPattern pattern = new TermPattern(words, readsBytes);
    environment.charge(pattern.sizeBytes());
    return pattern;
  }

  private TermQuery exactly(Term term) {
    return in(term.field(), new TermSet.Exact(bytesOf(term)));
  }

  private TermQuery in(String field, TermSet words) {
    return fields.contains(field)
        ? new TermQuery.Has(fields.indexOf(field), words)
        : TermQuery.none();
  }

  private static byte[] bytesOf(Term term) {
    return BytesRef.deepCopyOf(term.bytes()).bytes;
  }
}
