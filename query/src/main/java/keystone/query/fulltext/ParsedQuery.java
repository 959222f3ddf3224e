package keystone.query.fulltext;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/**
 * A query in Lucene's syntax.
 *
 * @param terms what every match has. It knows nothing of positions or of negation
 */
record ParsedQuery(Query query, TermQuery terms) {
  /** Refuses what is no query, or is past {@link BoundedQueryParser its limits}. */
  static ParsedQuery of(String text, List<String> fields, String analyzer, Runnable checkpoint) {
    try {
      Query query = new BoundedQueryParser(fields, analyzer, checkpoint).parse(text);
      return new ParsedQuery(
          query, new Translation(fields, checkpoint, new HashMap<>()).termsOf(query));
    } catch (ParseException | IllegalArgumentException e) {
      throw FullTextSearch.failure(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    } catch (TooComplexToDeterminizeException _) {
      throw BoundedQueryParser.tooLarge("a pattern that is too complex");
    }
  }

  /** The parser repeats a word for each field, and those repeats share one automaton. */
  private record Translation(List<String> fields, Runnable checkpoint, Map<String, TermSet> fuzzy) {
    TermQuery termsOf(Query query) {
      return switch (query) {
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
        case FuzzyQuery near ->
            in(
                near.getField(),
                fuzzy.computeIfAbsent(near.toString(near.getField()), _ -> wordsNear(near)));
        case AutomatonQuery pattern -> {
          checkpoint.run();
          Automaton words =
              Operations.removeDeadStates(
                  Operations.determinize(
                      pattern.getAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
          yield words.getNumStates() == 0
              ? TermQuery.none()
              : in(pattern.getField(), new TermPattern(words, pattern.isAutomatonBinary()));
        }
        case MatchNoDocsQuery _ -> TermQuery.none();
        default -> TermQuery.all();
      };
    }

    private List<TermQuery> termsOf(BooleanQuery query, BooleanClause.Occur occur) {
      return query.clauses().stream()
          .filter(clause -> clause.occur() == occur)
          .sorted(Comparator.comparingInt(clause -> rankOf(clause.query())))
          .map(clause -> termsOf(clause.query()))
          .toList();
    }

    /**
     * A partition is left at the first part that it lacks, so cheap parts go first, and then rare
     * ones.
     */
    private static int rankOf(Query query) {
      return switch (query) {
        case BooleanQuery clauses ->
            clauses.clauses().stream().mapToInt(clause -> rankOf(clause.query())).max().orElse(0);
        case FuzzyQuery near -> near.getMaxEdits() - near.getTerm().bytes().length;
        case AutomatonQuery _ -> 0;
        default -> Integer.MIN_VALUE;
      };
    }

    private TermSet wordsNear(FuzzyQuery query) {
      checkpoint.run();
      return new TermPattern(
          new LevenshteinAutomata(query.getTerm().text(), query.getTranspositions())
              .toAutomaton(query.getMaxEdits()),
          false);
    }

    private TermQuery exactly(Term term) {
      return in(term.field(), new TermSet.Exact(bytesOf(term)));
    }

    private TermQuery in(String field, TermSet terms) {
      return fields.contains(field)
          ? new TermQuery.Has(fields.indexOf(field), terms)
          : TermQuery.none();
    }

    private static byte[] bytesOf(Term term) {
      return BytesRef.deepCopyOf(term.bytes()).bytes;
    }
  }
}
