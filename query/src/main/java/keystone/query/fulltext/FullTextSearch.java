package keystone.query.fulltext;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;
import keystone.cypher.function.Pace;
import keystone.model.ErrorCode;
import keystone.model.KeystoneException;
import keystone.model.VertexId;
import keystone.model.catalog.Index;
import keystone.model.search.PacedAnalyzer;
import keystone.model.search.TermQuery;
import keystone.model.search.TermSet;
import keystone.model.search.Words;
import keystone.model.value.Values;
import keystone.query.execution.Execution;
import keystone.query.execution.Memory;
import keystone.query.graph.Footprint;
import org.apache.lucene.analysis.Analyzer;

/**
 * One query of a full-text index. Its hits and their scores depend only on the data that the user
 * can see at the transaction's version, and never on how that data is stored.
 */
public final class FullTextSearch {
  private static final int HIT_BYTES = 32;
  private static final int DOCUMENT_BYTES = 96;

  private final Execution execution;
  private final Index index;
  private final List<String> fields;
  private final ParsedQuery query;
  private final List<TermQuery.Has> sought;
  private final Analyzer ofIndex;

  private final Pace pace;
  private final List<FieldWords> wordsByField;
  private final List<Corpus.Document> documents = new ArrayList<>();
  private final BitSet candidates = new BitSet();
  private final Set<Object> elements = new HashSet<>();
  private final Memory.Reservation memory;
  private long wordBytes;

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
    query = new ParsedQuery(text, fields, analyzer, execution);
    pace = new Pace(execution);
    sought = query.terms.leaves().toList();
    wordsByField = Stream.generate(() -> new FieldWords(pace)).limit(fields.size()).toList();
    memory = execution.reserve();
    ofIndex = new PacedAnalyzer(index.type().analyzer(), this::checkpoint);
  }

  public static KeystoneException failure(String reason) {
    return new KeystoneException(
        ErrorCode.PROCEDURE_CALL_FAILED, "The full-text query failed. " + reason);
  }

  /** So many of the hits, best first. Call it once. */
  public List<Hit> best(long most) {
    try (ofIndex) {
      return search(most);
    }
  }

  private List<Hit> search(long most) {
    List<Corpus.Sample> samples = new ArrayList<>();
    List<Runnable> reads = new ArrayList<>();
    for (Corpus corpus : Corpus.allOf(execution, index)) {
      reads.add(() -> corpus.forEachCandidate(query.terms, this::addCandidate));
      reads.add(() -> samples.add(corpus.sample(this::addSampled)));
    }
    execution.sideBySide(1, reads);
    Scoring.Score score =
        new Scoring(execution, query, ofIndex, documents, wordsByField, populationBy(samples))
            .of(query.query, 1);
    int scored = 0;
    Comparator<VertexId> vertices = execution.vertexOrder();
    PriorityQueue<Hit> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(Hit::score)
                .reversed()
                .thenComparing(Hit::element, (a, b) -> Values.order(a, b, vertices)));
    for (int document = candidates.nextSetBit(0);
        document >= 0;
        document = candidates.nextSetBit(document + 1)) {
      execution.checkpointAt(scored++);
      documents.get(document).values().forEach(execution::checkpointIfLarge);
      Hit hit = new Hit(documents.get(document).element(), score.of(document));
      if (!Float.isNaN(hit.score)) {
        queue.add(hit);
      }
    }
    memory.release();
    List<Hit> best = new ArrayList<>();
    while (best.size() < most && !queue.isEmpty()) {
      execution.checkpointAt(best.size());
      best.add(queue.remove());
      execution.charge(HIT_BYTES + Footprint.of(best.getLast().element));
    }
    return best;
  }

  /** Which other rows storage proposes varies, so they must not count towards any score. */
  private void addCandidate(Corpus.Document document) {
    boolean hasTerms = readWords(document);
    if (endDocument(document, hasTerms && document.isCovered())) {
      candidates.set(documents.size() - 1);
    }
  }

  /** One with the terms comes as a candidate too. Any other is no hit, so only its words stay. */
  private void addSampled(Corpus.Document document) {
    boolean hasTerms = readWords(document);
    var _ = endDocument(new Corpus.Document(document.element(), List.of()), !hasTerms);
  }

  /** Takes a document in hand. Returns whether it has the terms that a hit needs. */
  private boolean readWords(Corpus.Document document) {
    Set<TermQuery.Has> found = Collections.newSetFromMap(new IdentityHashMap<>(2));
    for (int at = 0; at < fields.size(); at++) {
      int field = at;
      if (document.has(field)) {
        Words.forEach(
            ofIndex,
            requireNonNull(document.values().get(field)),
            (term, length) -> {
              wordsByField.get(field).add(term, length);
              pace.spend((long) length * sought.size());
              for (TermQuery.Has leaf : sought) {
                if (leaf.field() == field && leaf.terms().match(term, length) == TermSet.MATCH) {
                  found.add(leaf);
                }
              }
            });
      }
    }
    return query.terms.holds(found::contains);
  }

  /** Keeps the document in hand if it counts, and is new. Returns whether it did. */
  private boolean endDocument(Corpus.Document document, boolean counts) {
    boolean kept = counts && elements.add(document.element());
    wordsByField.forEach(field -> field.endDocument(kept));
    chargeWords();
    if (kept) {
      documents.add(document);
      memory.grow(
          DOCUMENT_BYTES + Footprint.of(document.element()) + Footprint.of(document.values()));
    }
    return kept;
  }

  private void checkpoint() {
    chargeWords();
    execution.checkpoint();
  }

  private void chargeWords() {
    long bytes = 0;
    for (FieldWords field : wordsByField) {
      bytes += field.memoryBytes();
    }
    memory.grow(bytes - wordBytes);
    wordBytes = bytes;
  }

  /** About how many elements have each field. Zero if the samples hold them all. */
  private long[] populationBy(List<Corpus.Sample> samples) {
    long[] population = new long[fields.size()];
    if (samples.stream().anyMatch(sample -> sample.share() < 1)) {
      for (Corpus.Sample sample : samples) {
        Arrays.setAll(
            population,
            field ->
                population[field] + Math.round(sample.documentsByField()[field] / sample.share()));
      }
    }
    return population;
  }
}
