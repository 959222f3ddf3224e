package keystone.query.fulltext;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import keystone.model.search.TermQuery;
import keystone.model.search.TermSet;
import keystone.model.search.Words;
import keystone.query.execution.Execution;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.similarities.Similarity.SimScorer;

/**
 * Matches and scores a query's documents as Lucene would, without building an index of them, which
 * would take longer than all else.
 *
 * @param population about how many elements of the graph have each field
 */
record Scoring(
    Execution execution,
    ParsedQuery parsed,
    Analyzer analyzer,
    List<Corpus.Document> documents,
    List<FieldWords> fields,
    long[] population) {
  private static final int FOUND_WORD_BYTES = 24;
  private static final int SCORER_BYTES = 1200;

  /** Gives a document's score, or NaN if it does not match. */
  interface Score {
    float of(int document);
  }

  /** A sum in which NaN is no term. */
  static double plus(double sum, float score) {
    return Double.isNaN(sum) ? score : Float.isNaN(score) ? sum : sum + score;
  }

  Score of(Query query, float boost) {
    if (query instanceof BoostQuery boosted) {
      return of(boosted.getQuery(), boost * boosted.getBoost());
    }
    if (query instanceof BooleanQuery clauses) {
      return ofClauses(clauses, boost);
    }
    if (query instanceof PhraseQuery phrase) {
      return ofPhrase(phrase, boost);
    }
    TermQuery terms = parsed.termsOf(query);
    if (!(terms instanceof TermQuery.Has(int field, TermSet sought))) {
      float constant = terms.holds(_ -> false) ? boost : Float.NaN;
      return _ -> constant;
    }
    FieldWords words = fields.get(field);
    int[] found = words.among(sought, execution);
    execution.charge((long) FOUND_WORD_BYTES * found.length);
    if (query instanceof FuzzyQuery || sought instanceof TermSet.Exact) {
      return ofWords(query, field, found, boost);
    }
    IntSet fitting = new IntOpenHashSet(found);
    return document ->
        boost + words.sum(document, (word, _) -> fitting.contains(word) ? 0 : Float.NaN);
  }

  private Score ofWords(Query query, int field, int[] found, float boost) {
    FieldWords words = fields.get(field);
    Map<List<Number>, SimScorer> alike = new HashMap<>();
    Int2ObjectMap<SimScorer> scorers = new Int2ObjectOpenHashMap<>();
    for (int word : found) {
      float likeness =
          query instanceof FuzzyQuery near ? parsed.likeness(near, words.word(word)) : 1;
      int frequency = words.documentsWith(word);
      scorers.put(
          word,
          alike.computeIfAbsent(
              List.of(likeness, frequency),
              _ -> words.scorer(boost * likeness, population[field], frequency)));
    }
    execution.charge((long) SCORER_BYTES * alike.size());
    return document ->
        words.sum(
            document,
            (word, count) -> {
              SimScorer scorer = scorers.get(word);
              return scorer == null ? Float.NaN : scorer.score(count, words.normOf(document));
            });
  }

  private Score ofPhrase(PhraseQuery phrase, float boost) {
    List<TermQuery.Has> parts = parsed.termsOf(phrase).leaves().toList();
    int field = parts.isEmpty() ? 0 : parts.getFirst().field();
    FieldWords words = fields.get(field);
    int[] found =
        parts.stream()
            .flatMapToInt(part -> IntStream.of(words.among(part.terms(), execution)))
            .toArray();
    if (found.length < phrase.getTerms().length) {
      return _ -> Float.NaN;
    }
    IntSet needed = new IntOpenHashSet(found);
    SimScorer scorer =
        words.scorer(
            boost, population[field], IntStream.of(found).map(words::documentsWith).toArray());
    return document -> {
      boolean hasAll =
          words.sum(document, (word, _) -> needed.contains(word) ? 1 : 0) == needed.size();
      float count =
          hasAll
              ? Phrases.occurrences(
                  phrase,
                  Words.textsOf(documents.get(document).values().get(field)),
                  analyzer,
                  execution)
              : 0;
      return count > 0 ? scorer.score(count, words.normOf(document)) : Float.NaN;
    };
  }

  private Score ofClauses(BooleanQuery query, float boost) {
    Function<BooleanClause.Occur, List<Score>> scores =
        occur ->
            query.clauses().stream()
                .filter(clause -> clause.occur() == occur)
                .map(clause -> of(clause.query(), boost))
                .toList();
    List<Score> required = scores.apply(BooleanClause.Occur.MUST);
    List<Score> optional = scores.apply(BooleanClause.Occur.SHOULD);
    List<Score> forbidden = scores.apply(BooleanClause.Occur.MUST_NOT);
    return document -> {
      double sum = 0;
      for (Score part : required) {
        sum += part.of(document);
      }
      for (Score part : forbidden) {
        sum = Float.isNaN(part.of(document)) ? sum : Double.NaN;
      }
      double more = required.isEmpty() ? Double.NaN : 0;
      for (Score part : optional) {
        more = plus(more, part.of(document));
      }
      return (float) (sum + more);
    };
  }
}
