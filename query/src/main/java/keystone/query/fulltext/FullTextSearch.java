package keystone.query.fulltext;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.catalog.Index;
import keystone.model.search.TermQuery;
import keystone.model.search.TermScheme;
import keystone.model.search.TermSet;
import keystone.model.value.Values;
import keystone.query.execution.Execution;
import keystone.query.graph.Footprint;

/**
 * One query of a full-text index. Its hits and their scores depend only on the data that the user
 * can see at the transaction's version, and never on how that data is stored.
 */
public final class FullTextSearch {
  private static final int HIT_BYTES = 32;
  private static final Comparator<Hit> BEST_FIRST =
      Comparator.comparingDouble(Hit::score).reversed().thenComparing(Hit::element, Values::order);

  private final Execution execution;
  private final Index index;
  private final List<String> fields;
  private final ParsedQuery query;
  private final List<TermQuery.Has> sought;
  private final TermScheme words;

  /** A vertex or an edge that matches. */
  public record Hit(Object element, float score) {}

  /** Takes the analyzer for the query's own words. */
  public FullTextSearch(Execution execution, Index index, String text, String analyzer) {
    this.execution = execution;
    this.index = index;
    fields =
        index.properties().stream()
            .map(execution.graph().draftCatalog().properties()::name)
            .toList();
    query = ParsedQuery.of(text, fields, analyzer, execution::checkpoint);
    sought = query.terms().leaves().toList();
    words = index.type().terms();
  }

  public static KeystoneException failure(String reason) {
    return new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, "The full-text query failed. " + reason);
  }

  /** So many of the hits, best first. */
  public List<Hit> best(long most) {
    List<Hit> hits;
    try (Ranking ranking = new Ranking(execution, fields, index.type().analyzer())) {
      List<Corpus.Sample> samples = new ArrayList<>();
      List<Runnable> reads = new ArrayList<>();
      for (Corpus corpus : Corpus.allOf(execution, index)) {
        reads.add(() ->
            corpus.forEachCandidate(
                query.terms(),
                candidate -> {
                  if (hasTheTerms(candidate)) {
                    ranking.add(candidate);
                  }
                }));
        reads.add(() -> samples.add(corpus.sample()));
      }
      execution.sideBySide(1, reads);
      samples.forEach(sample -> sample.documents().forEach(ranking::add));
      hits = ranking.search(query.query(), populationBy(samples));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    PriorityQueue<Hit> queue = new PriorityQueue<>(BEST_FIRST);
    queue.addAll(hits);
    List<Hit> best = new ArrayList<>();
    while (best.size() < most && !queue.isEmpty()) {
      execution.checkpointAt(best.size());
      best.add(queue.remove());
      execution.charge(HIT_BYTES + Footprint.of(best.getLast().element));
    }
    return best;
  }

  /** Which other rows storage proposes varies, so they must not count towards any score. */
  private boolean hasTheTerms(Corpus.Document candidate) {
    Set<TermQuery.Has> found = Collections.newSetFromMap(new IdentityHashMap<>(4));
    for (int at = 0; at < fields.size(); at++) {
      int field = at;
      if (candidate.has(field)) {
        words.forEachTerm(
            requireNonNull(candidate.values().get(field)),
            (term, length) -> {
              for (TermQuery.Has leaf : sought) {
                if (leaf.field() == field && leaf.terms().match(term, length) == TermSet.MATCH) {
                  found.add(leaf);
                }
              }
            });
      }
    }
    return query.terms().holds(found::contains);
  }

  /** About how many elements have each field. Zero if the samples hold them all. */
  private long[] populationBy(List<Corpus.Sample> samples) {
    long[] population = new long[fields.size()];
    if (samples.stream().anyMatch(sample -> sample.share() < 1)) {
      for (Corpus.Sample sample : samples) {
        Arrays.setAll(
            population,
            field ->
                population[field]
                    + Math.round(
                        sample.documents().stream().filter(each -> each.has(field)).count()
                            / sample.share()));
      }
    }
    return population;
  }
}
